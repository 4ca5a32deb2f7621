package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.server.monitoring.DurationHistograms;
import org.zinnia.tierlog.server.monitoring.Stage;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog latency}. */
@Command(name = "latency", description = "Show where running replicas spend a receipt's time.")
final class LatencyCommand implements Callable<Integer> {
  private static final int MAX_DURATION_S = 3600;
  private static final int SCRAPE_TIMEOUT_S = 10;
  private static final int MAX_PAGE_BYTES = 4 << 20;

  @ArgGroup(multiplicity = "1")
  Targets targets = new Targets();

  @Option(
      names = "--duration-s",
      paramLabel = "T",
      description =
          "How long to measure; 0 covers each process's life (default: ${DEFAULT-VALUE}).")
  int durationS = 10;

  @Mixin Output output = new Output();

  static final class Targets {
    @Option(
        names = "--address",
        split = ",",
        paramLabel = "HOST:PORT",
        description = "The monitoring addresses of the replicas.")
    List<Address> addresses = new ArrayList<>();

    @ArgGroup(exclusive = false)
    @Nullable LabTargets lab;
  }

  static final class LabTargets {
    @Option(names = "--lab", required = true, paramLabel = "DIR", description = "A lab's replicas.")
    Path directory = Path.of("");

    @Option(
        names = "--monitoring-port",
        required = true,
        paramLabel = "P",
        description = "The value that 'lab up' was given.")
    int port;
  }

  record Result(
      int replicaCount,
      List<HistogramTotals.Summary> stages,
      List<HistogramTotals.Summary> roundTrips) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    Checks.checkRange("--duration-s", durationS, 0, MAX_DURATION_S);
    Map<Address, String> firstPages;
    Map<Address, String> lastPages;
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      firstPages = scrapePages(client, listAddresses());
      Thread.sleep(Duration.ofSeconds(firstPages.isEmpty() ? 0 : durationS));
      lastPages = durationS == 0 ? firstPages : scrapePages(client, firstPages.keySet());
      client.shutdownNow();
    }
    if (lastPages.isEmpty()) {
      throw new IOException("no replica has served its metrics");
    }
    HistogramTotals stages = new HistogramTotals(DurationHistograms.STAGE_METRIC);
    HistogramTotals roundTrips = new HistogramTotals(DurationHistograms.ROUND_TRIP_METRIC);
    lastPages.forEach(
        (address, page) -> {
          String firstPage = firstPages.getOrDefault(address, "");
          boolean isSameProcess = findStartTime(firstPage).equals(findStartTime(page));
          for (HistogramTotals totals : List.of(stages, roundTrips)) {
            totals.addPage(page, 1);
            if (durationS > 0 && isSameProcess) {
              totals.addPage(firstPage, -1);
            }
          }
        });
    Result result =
        new Result(
            lastPages.size(),
            Stream.of(Stage.values())
                .flatMap(stage -> stages.findSummary(stage.getLabel()).stream())
                .toList(),
            roundTrips.listSummaries());
    output.printResult(result, () -> formatResult(result));
    return ExitCodes.SUCCESS;
  }

  private List<Address> listAddresses() throws IOException {
    LabTargets lab = targets.lab;
    if (lab == null) {
      return targets.addresses;
    }
    List<Member> members = GenesisFile.read(lab.directory.resolve("genesis.json")).members();
    return IntStream.range(0, members.size())
        .mapToObj(id -> new Address(members.get(id).clientAddress().host(), lab.port + id))
        .toList();
  }

  /** Omits the replicas that do not answer, and names them on standard error. */
  private Map<Address, String> scrapePages(HttpClient client, Collection<Address> addresses)
      throws InterruptedException {
    Map<Address, CompletableFuture<HttpResponse<String>>> responses = new LinkedHashMap<>();
    for (Address address : addresses) {
      responses.put(
          address,
          client
              .sendAsync(
                  HttpRequest.newBuilder(URI.create("http://" + address + "/metrics")).build(),
                  HttpResponse.BodyHandlers.limiting(
                      HttpResponse.BodyHandlers.ofString(), MAX_PAGE_BYTES))
              .orTimeout(SCRAPE_TIMEOUT_S, TimeUnit.SECONDS));
    }
    Map<Address, String> pages = new LinkedHashMap<>();
    for (var response : responses.entrySet()) {
      try {
        String page = response.getValue().get().body();
        if (page.contains(DurationHistograms.STAGE_METRIC)) {
          pages.put(response.getKey(), page);
        } else {
          output.printProgress(response.getKey() + " serves no " + DurationHistograms.STAGE_METRIC);
        }
      } catch (ExecutionException e) {
        output.printProgress(
            "cannot read the metrics of " + response.getKey() + ": " + e.getCause());
      }
    }
    return pages;
  }

  private static Optional<String> findStartTime(String page) {
    return page.lines().filter(line -> line.startsWith("process_start_time_seconds")).findAny();
  }

  private static String formatResult(Result result) {
    StringBuilder text = new StringBuilder(result.replicaCount() + " replicas\n\n");
    text.append("stage                       count  mean_ms  p50_ms  p99_ms\n");
    for (HistogramTotals.Summary stage : result.stages()) {
      text.append(formatRow(stage)).append("  ");
      text.append(Stage.valueOf(stage.name().toUpperCase(Locale.ROOT)).getDescription())
          .append('\n');
    }
    text.append("\nround trip to region        count  mean_ms  p50_ms  p99_ms\n");
    result.roundTrips().forEach(region -> text.append(formatRow(region)).append('\n'));
    return text.toString();
  }

  private static String formatRow(HistogramTotals.Summary summary) {
    return "%-23s %,9d %,8.2f %7s %7s"
        .formatted(
            summary.name(),
            summary.count(),
            summary.meanMs(),
            formatBound(summary.p50Ms()),
            formatBound(summary.p99Ms()));
  }

  private static String formatBound(@Nullable Double boundMs) {
    return boundMs == null
        ? "more"
        : String.format(Locale.ROOT, boundMs < 1 ? "<%.2f" : "<%.0f", boundMs);
  }
}
