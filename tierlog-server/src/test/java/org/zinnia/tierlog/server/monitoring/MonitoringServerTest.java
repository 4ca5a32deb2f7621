package org.zinnia.tierlog.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.lang.reflect.RecordComponent;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.replica.ReplicaStatus;
import org.zinnia.tierlog.server.Conditions;
import org.zinnia.tierlog.server.ReplicaServer;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.server.TestCluster;
import org.zinnia.tierlog.server.config.ArchiveConfig;
import org.zinnia.tierlog.server.config.DataDirectory;
import org.zinnia.tierlog.server.config.ReplicaConfig;

class MonitoringServerTest {
  private static final Pattern METRIC_NAME = Pattern.compile("tierlog_[a-z_]+");

  @TempDir Path directory;
  private Address address;
  private int monitoredMember;
  private MonitoringServer monitoring;

  @BeforeEach
  void startServer() throws IOException {
    address = TestCluster.findFreeAddresses(1).getFirst();
    monitoring = new MonitoringServer(address, 2, directory);
  }

  @AfterEach
  void stopServer() {
    monitoring.close();
  }

  @Test
  void aProcessWithoutAnOpenStoreIsLiveButNotReady() {
    assertThat(fetchPage("/livez")).isEqualTo("200 ok\n");
    assertThat(fetchPage("/readyz")).isEqualTo("503 the store is not open\n");
    assertThat(fetchPage("/metrics"))
        .contains("tierlog_ready 0.0", "member=\"2\"")
        .doesNotContain("tierlog_committed_height");
    assertThat(fetchPage("/other")).startsWith("404");
  }

  @Test
  void checksAndMetricsFollowAReplica() throws Exception {
    TestCluster cluster = new TestCluster(directory);
    int leader = cluster.getEpoch().getValidators().getLeader(View.FIRST);
    monitoredMember = (leader + 1) % TestCluster.MEMBER_COUNT;
    try (ReplicaServer replica = startReplica(cluster, monitoredMember)) {
      monitoring.setReplica(replica);
      assertThat(fetchPage("/livez")).startsWith("200");
      assertThat(fetchPage("/readyz")).startsWith("503 recovering in tier 2");

      try (ReplicaServer _ = startReplica(cluster, leader);
          ReplicaServer _ = startReplica(cluster, (leader + 2) % TestCluster.MEMBER_COUNT)) {
        Conditions.waitUntil("readiness", () -> fetchPage("/readyz").startsWith("200"));
        for (String series :
            List.of(
                "stage_seconds_count\\{stage=\"block_voter_sync\"",
                "round_trip_seconds_count\\{.*")) {
          Pattern observed = Pattern.compile(series + "} [1-9]");
          Conditions.waitUntil(series, () -> observed.matcher(fetchPage("/metrics")).find());
        }
        String metrics = fetchPage("/metrics");
        assertThat(metrics)
            .contains(
                "tierlog_ready 1.0",
                "tierlog_unsaved_seconds 0.0",
                "tierlog_lane_stalled{lane=\"0\"} 0.0")
            .containsPattern("tierlog_committed_height [1-9]");
        assertThat(findMetricNames(metrics))
            .isEqualTo(readMetricNames("docs/reference/monitoring.md"))
            .containsAll(readMetricNames("deploy/alerts.yml"))
            .containsAll(readMetricNames("deploy/grafana-dashboard.json"));
        assertCommitTimeoutFollowsBlockInterval(replica);
        assertLostBlockDoesNotHideLostArchive(replica);
      }
      // Bug 310: its last commit is recent, but it cannot know what has happened since.
      assertThat(fetchPage("/readyz")).startsWith("503");
      assertThat(
              HealthChecks.checkReadiness(
                  replica, HealthChecks.getMonotonicMs() + 2 * HealthChecks.MAX_COMMIT_AGE_MS))
          .get()
          .asString()
          .contains("no recent block has been committed");
    }
    assertThat(fetchPage("/livez")).startsWith("503 the protocol thread has not responded");
  }

  @Test
  void aReplicaThatLacksHistoryServesButIsNotReady() throws Exception {
    TestCluster cluster = new TestCluster(directory);
    AtomicBoolean isBackfillBlocked = new AtomicBoolean(true);
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public boolean acceptMessage(int sender, InboundMessage message) {
            return !(isBackfillBlocked.get() && message.getMessage() instanceof PeerMessage.Sync);
          }
        };
    ReplicaConfig config = cluster.getConfig(2);
    try (ReplicaServer _ = startReplica(cluster, 0);
        ReplicaServer _ = startReplica(cluster, 1)) {
      try (ReplicaServer replica = startReplica(cluster, 2)) {
        Conditions.waitUntil(
            "execution", () -> replica.getStatus().checkpoint().executedHeight() >= 12);
      }
      Files.write(
          config.dataDirectory().resolve("00000000.log"), new byte[8192], StandardOpenOption.WRITE);

      try (ReplicaServer replica = ReplicaServer.start(config, hooks)) {
        monitoring.setReplica(replica);
        Conditions.waitUntil("backfill", () -> fetchPage("/readyz").startsWith("503 backfilling"));
        assertThat(fetchPage("/servingz")).startsWith("200");
        assertThat(fetchPage("/readyz?exclude=history")).startsWith("200");
        assertThat(fetchPage("/metrics")).contains("tierlog_ready 0.0", "tierlog_serving 1.0");

        isBackfillBlocked.set(false);
        Conditions.waitUntil("readiness", () -> fetchPage("/readyz").startsWith("200"));
      }
    }
  }

  /** Bug 1085. The proxy of the ready {@code replica} has a block interval of 6 s. */
  private void assertCommitTimeoutFollowsBlockInterval(MonitoredReplica replica) throws Exception {
    Parameters parameters =
        new Parameters(100, 50, 6000, 1000, 13_000, 13_000, 5, 8 << 20, 86_400_000, "", null);
    List<Duration> timeouts = new ArrayList<>();
    AtomicReference<Duration> commitDelay = new AtomicReference<>(Duration.ZERO);
    AtomicBoolean isDiskHung = new AtomicBoolean();
    MonitoredReplica proxy =
        (MonitoredReplica)
            Proxy.newProxyInstance(
                MonitoredReplica.class.getClassLoader(),
                new Class<?>[] {MonitoredReplica.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "getParameters" -> parameters;
                      case "probeDisk" ->
                          isDiskHung.get() ? new CompletableFuture<Void>() : replica.probeDisk();
                      case "commitFreshNonce" -> {
                        Thread.sleep(commitDelay.get());
                        yield timeouts.add((Duration) arguments[0]);
                      }
                      default -> method.invoke(replica, arguments);
                    });

    Conditions.waitUntil(
        "readiness",
        () -> HealthChecks.confirmReadiness(proxy, /* needsHistory= */ true).isEmpty());

    assertThat(timeouts.getLast()).isGreaterThan(Duration.ofSeconds(4 * 6));

    // Bug 1125: the HTTP server closed the connection after 10 s.
    commitDelay.set(Duration.ofSeconds(2 * 6));
    monitoring.setReplica(proxy);
    assertThat(fetchPage("/readyz")).isEqualTo("200 ok\n");
    monitoring.setReplica(replica);

    // Bug 1050: the replica's own status reports a hung disk only after 8 s.
    isDiskHung.set(true);
    assertThat(HealthChecks.confirmReadiness(proxy, /* needsHistory= */ false)).isPresent();
  }

  /** Bug 1220: "no member has more of them" permits discarding another member's disk. */
  private static void assertLostBlockDoesNotHideLostArchive(MonitoredReplica replica)
      throws ReflectiveOperationException {
    ReplicaStatus current = replica.getStatus();
    List<Object> fields = new ArrayList<>();
    for (RecordComponent field : ReplicaStatus.class.getRecordComponents()) {
      fields.add(
          field.getName().equals("missingBlockCount") ? 1 : field.getAccessor().invoke(current));
    }
    Object status = ReplicaStatus.class.getConstructors()[0].newInstance(fields.toArray());
    MonitoredReplica proxy =
        (MonitoredReplica)
            Proxy.newProxyInstance(
                MonitoredReplica.class.getClassLoader(),
                new Class<?>[] {MonitoredReplica.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "getStatus" -> status;
                      case "findArchiveFailure" -> Optional.of("the archive is lost");
                      default -> method.invoke(replica, arguments);
                    });

    assertThat(HealthChecks.checkReadiness(proxy, current.caughtUpAtMs()).orElseThrow())
        .contains("the archive is lost")
        .doesNotContain("more of them");
    PrometheusRegistry registry = new PrometheusRegistry();
    ReplicaMetrics.registerMetrics(registry, () -> proxy, 0, Path.of("."));
    GaugeSnapshot sources =
        (GaugeSnapshot) registry.scrape("tierlog_backfill_sources"::equals).get(0);
    assertThat(sources.getDataPoints().getFirst().getValue())
        .isEqualTo(TestCluster.MEMBER_COUNT - 1);
  }

  private ReplicaServer startReplica(TestCluster cluster, int member) throws IOException {
    Path archiveDirectory = Files.createDirectory(directory.resolve("archive-" + member));
    ReplicaConfig config =
        cluster.getConfig(member).withArchive(new ArchiveConfig(archiveDirectory, 2));
    DataDirectory.format(config.dataDirectory(), cluster.getEpoch().getGenesis(), member);
    // Every clock but that of the monitored replica is slow, and so is that of the leader.
    long skewMs = member == monitoredMember ? 0 : -3 * HealthChecks.MAX_COMMIT_AGE_MS;
    return ReplicaServer.start(
        config,
        new ServerHooks() {
          @Override
          public long getWallClockMs() {
            return System.currentTimeMillis() + skewMs;
          }
        });
  }

  private static Set<String> readMetricNames(String file) throws IOException {
    // The gateway and the command status have metrics of their own.
    return findMetricNames(
        Files.readString(Path.of("..", file)).replaceAll("tierlog_(gateway|cluster)_", ""));
  }

  private static Set<String> findMetricNames(String text) {
    return METRIC_NAME
        .matcher(text)
        .results()
        .map(name -> name.group().replaceFirst("_seconds_(bucket|count|sum)$", "_seconds"))
        .collect(Collectors.toSet());
  }

  /** Returns the status code, a space and the body. */
  private String fetchPage(String path) {
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpResponse<String> response =
          client
              .sendAsync(
                  HttpRequest.newBuilder(URI.create("http://" + address + path)).build(),
                  HttpResponse.BodyHandlers.ofString())
              .join();
      return response.statusCode() + " " + response.body();
    }
  }
}
