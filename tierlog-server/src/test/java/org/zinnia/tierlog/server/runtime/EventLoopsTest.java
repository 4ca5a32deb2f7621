package org.zinnia.tierlog.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class EventLoopsTest {
  @Test
  @Timeout(30)
  void closeDoesNotWaitForAVerifiersDelayedTask() {
    EventLoops loops = new EventLoops(2);
    ScheduledExecutorService verifier = loops.getVerifier(loops.getBulkLoops().getFirst());
    var _ = verifier.schedule(() -> {}, 1, TimeUnit.HOURS);

    loops.close();

    assertThat(verifier.isTerminated()).isTrue();
  }
}
