package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class LatencyCommandTest {
  @Test
  void reportsOnlyWhatHappenedBetweenItsTwoScrapes() throws IOException {
    CommandResult result = runLatency(createPage(1, 100, 100, 0.1), createPage(1, 109, 110, 6.1));

    assertThat(result.assertSuccess().out()).containsPattern("sync_log +10 +600.00 +<2 +more");
  }

  @Test
  void subtractsNothingFromAReplicaThatHasRestarted() throws IOException {
    CommandResult result = runLatency(createPage(1, 100, 100, 0.1), createPage(2, 4, 4, 0.006));

    assertThat(result.assertSuccess().out()).containsPattern("sync_log +4 +1.50 +<2 +<2");
  }

  @Test
  void failsIfNoAddressServesTheHistograms() throws IOException {
    CommandResult result = runLatency("another_metric 1");

    assertThat(result.exitCode()).isNotEqualTo(ExitCodes.SUCCESS);
    assertThat(result.err()).contains("serves no tierlog_stage_seconds");
  }

  private static String createPage(int startTimeS, int fastCount, int totalCount, double sumS) {
    return """
        process_start_time_seconds %d
        tierlog_stage_seconds_bucket{stage="sync_log",le="0.002"} %d
        tierlog_stage_seconds_bucket{stage="sync_log",le="+Inf"} %d
        tierlog_stage_seconds_sum{stage="sync_log"} %s
        """
        .formatted(startTimeS, fastCount, totalCount, sumS);
  }

  private static CommandResult runLatency(String... pages) throws IOException {
    Iterator<String> remainingPages = List.of(pages).iterator();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/metrics",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange
                .getResponseBody()
                .write(remainingPages.next().getBytes(StandardCharsets.UTF_8));
          }
        });
    server.start();
    try {
      return CommandResult.runCommand(
          "latency --address localhost:%d --duration-s 1", server.getAddress().getPort());
    } finally {
      server.stop(0);
    }
  }
}
