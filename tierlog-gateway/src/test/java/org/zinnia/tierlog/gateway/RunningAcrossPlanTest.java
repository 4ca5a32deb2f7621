package org.zinnia.tierlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Bug 1151: after a plan that gave up blocks, a gateway stalled until it was restarted. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RunningAcrossPlanTest {
  @Test
  void aWriterAndItsStandbyPayADroppedKeyAgain(@TempDir Path directory) throws Exception {
    try (GatewayFixture fixture =
            new GatewayFixture(directory.resolve("writer"), Duration.ofSeconds(10), null);
        Gateway standby = fixture.startGateway(0, directory.resolve("standby"))) {
      HttpCaller first = new HttpCaller(fixture.gateway);
      HttpCaller second = new HttpCaller(standby);
      assertThat(first.postPayment("kept", 1).join().statusCode()).isEqualTo(201);
      var backup = fixture.cluster.copyLog();
      for (int i = 0; i < 30; i++) {
        assertThat(second.postPayment("dropped" + i, 1).join().statusCode()).isEqualTo(201);
      }

      fixture.cluster.resumeLog(backup, 7, 0);

      for (HttpCaller caller : new HttpCaller[] {first, second}) {
        GatewayFixture.waitUntil(() -> caller.sendGet("/v1/payments/dropped0").statusCode() == 404);
      }
      GatewayFixture.waitUntil(() -> first.postPayment("dropped0", 1).join().statusCode() < 300);
      assertThat(second.postPayment("dropped0", 1).join().statusCode()).isEqualTo(200);
      assertThat(second.postPayment("kept", 1).join().statusCode()).isEqualTo(200);
    }
  }
}
