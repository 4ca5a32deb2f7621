package org.zinnia.tierlog.lab.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.server.runtime.JvmSizing;

class ResourceCheckTest {
  @Test
  void aLabThatExceedsAContainersLimitIsToldWhatItNeeds() throws IOException {
    long availableMib = ResourceCheck.readAvailableMib(new JvmSizing(2, 230L << 20, 1000));

    ResourceCheck.checkMemory(2, availableMib);
    assertThatThrownBy(() -> ResourceCheck.checkMemory(1000, availableMib))
        .hasMessageContainingAll("at least 110000 MiB", "230 MiB are available", "enough for 2;");
  }

  @Test
  void aLabThatExceedsTheProcessIdsIsToldWhatItNeeds() throws IOException {
    ResourceCheck.checkThreads(2, ResourceCheck.readAvailableThreads());

    assertThatThrownBy(() -> ResourceCheck.checkThreads(1000, 29_999))
        .hasMessageContainingAll("at least 30000 threads", "only 29999", "kernel.pid_max");
  }

  @Test
  void aStartThatExhaustsTheMemoryIsAborted() throws IOException {
    ResourceCheck.checkReserve(1000, 5000);

    assertThatThrownBy(() -> ResourceCheck.checkReserve(1000, 4999))
        .isInstanceOf(ResourceCheck.MemoryExhaustedException.class)
        .hasMessageContainingAll("1000 replicas", "only 4999 MiB");
  }
}
