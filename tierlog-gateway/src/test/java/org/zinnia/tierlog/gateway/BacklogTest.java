package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.protocol.Checks;

/** It times real processes on an idle machine, so it runs only with {@code -Dgateway.backlog}. */
@EnabledIfSystemProperty(named = "gateway.backlog", matches = "true")
@Timeout(value = 20, unit = TimeUnit.MINUTES)
class BacklogTest {
  /** The pause of 2.5 s, and the 5.3 s that queueing explains on a core that is 68% busy. */
  private static final int MAX_SLOW_SECONDS = 8;

  private static final int SLOW_LATENCY_MS = 1500;
  private static final int WARM_UP_S = 15;

  @Test
  @ExpectedToFail(
      value = "Bug 610: a backlog lowers a gateway's capacity",
      withExceptions = AssertionError.class)
  void oneCoreClearsAPauseAsFastAsItsSpareCapacityAllows() throws Exception {
    ProcessBuilder benchmark =
        new ProcessBuilder("./benchmark.sh", "grpc").redirectError(ProcessBuilder.Redirect.INHERIT);
    benchmark.environment().putAll(Map.of("PAYMENTS_PER_S", "18000", "PAUSE_S", "2.5"));
    benchmark.environment().putIfAbsent("GATEWAY_CPUS", "0");
    benchmark.environment().put("JAVA_HOME", System.getProperty("java.home"));

    Process process = benchmark.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    Matcher latencies = Pattern.compile("with the warm-up: \\[(.*)]").matcher(output);
    Checks.checkState(process.waitFor() == 0 && latencies.find(), "the run failed: %s", output);
    assertThat(Splitter.on(", ").splitToStream(latencies.group(1)).skip(WARM_UP_S))
        .filteredOn(latencyMs -> Long.parseLong(latencyMs) > SLOW_LATENCY_MS)
        .hasSizeLessThanOrEqualTo(MAX_SLOW_SECONDS);
  }
}
