package org.zinnia.tierlog.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuMeterTest {
  @Test
  void stolenTimeIsLoadAndWaitingForTheDiskIsNot(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("stat");
    CpuMeter meter = new CpuMeter(file);
    assertThat(meter.measureLoadPercent()).isEmpty();

    Files.writeString(file, "cpu  100 0 0 900 0 0 0 0 0 0\ncpu0 1 1 1 1 1 1 1 1 1 1\n");
    assertThat(meter.measureLoadPercent()).hasValue(10);
    assertThat(meter.measureLoadPercent()).isEmpty();

    Files.writeString(file, "cpu  140 0 10 920 10 0 0 20 5 0\n");
    assertThat(meter.measureLoadPercent()).hasValue(70);
  }

  @Test
  void readsTheKernelsFile() {
    assertThat(new CpuMeter(Path.of("/proc/stat")).measureLoadPercent()).isPresent();
  }
}
