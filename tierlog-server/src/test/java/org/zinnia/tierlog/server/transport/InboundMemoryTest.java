package org.zinnia.tierlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InboundMemoryTest {
  private final InboundMemory frames = new InboundMemory(100);
  private final List<String> evictedNames = new ArrayList<>();

  @Test
  void oldSmallFramesAreEvictedBeforeANewLargeOne() {
    frames.setByteCount(() -> evictedNames.add("oldest"), 30, 0);
    frames.setByteCount(() -> evictedNames.add("old"), 30, 500);
    InboundMemory.Holder growing = () -> evictedNames.add("new");
    frames.setByteCount(growing, 10, 990);
    frames.setByteCount(growing, 60, 1000);

    assertThat(evictedNames).containsExactly("oldest");
  }

  @Test
  void aFinishedFrameFreesItsBytes() {
    InboundMemory.Holder finished = () -> evictedNames.add("finished");
    frames.setByteCount(finished, 100, 0);
    frames.setByteCount(finished, 0, 1);
    frames.setByteCount(() -> evictedNames.add("next"), 100, 2);

    assertThat(evictedNames).isEmpty();
  }
}
