package org.zinnia.tierlog.lab.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.server.runtime.JvmSizing;

class MemoryCheckTest {
  @Test
  void aLabThatExceedsAContainersLimitIsToldWhatItNeeds() throws IOException {
    long availableMib = MemoryCheck.readAvailableMib(new JvmSizing(2, 230L << 20, 1000));

    MemoryCheck.checkFits(2, availableMib);
    assertThatThrownBy(() -> MemoryCheck.checkFits(1000, availableMib))
        .hasMessageContainingAll("at least 110000 MiB", "230 MiB are available", "enough for 2;");
  }
}
