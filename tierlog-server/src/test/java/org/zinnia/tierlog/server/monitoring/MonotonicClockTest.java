package org.zinnia.tierlog.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MonotonicClockTest {
  private static final long SUSPENDED_S = 1_000_000;

  /** Bug 114. A time namespace gives a process the clocks of a host that has been suspended. */
  @Test
  void countsTheTimeForWhichTheHostWasSuspended() throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of("unshare", "--map-root-user", "--time", "--fork", "--boottime=" + SUSPENDED_S));
    assumeThat(
            new ProcessBuilder(Stream.concat(command.stream(), Stream.of("true")).toList())
                .start()
                .waitFor())
        .as("the kernel allows time namespaces")
        .isZero();
    command.addAll(
        List.of(
            ProcessHandle.current().info().command().orElseThrow(),
            "--enable-native-access=ALL-UNNAMED",
            "--class-path",
            System.getProperty("java.class.path"),
            getClass().getName()));
    long beforeMs = HealthChecks.getMonotonicMs();

    String output = new ProcessBuilder(command).start().inputReader().readLine();

    assertThat(Long.parseLong(output)).isGreaterThanOrEqualTo(beforeMs + 1000 * SUSPENDED_S);
  }

  static void main() {
    System.out.println(HealthChecks.getMonotonicMs());
  }
}
