package org.zinnia.tierlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.server.Conditions.waitUntil;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.server.config.ClockReferencePaths;
import org.zinnia.tierlog.server.config.DataDirectory;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.server.runtime.BootClock;

/** Bugs 6 and 1144: no restart confirms a step of the clock, but an operator's file does. */
@Timeout(180)
class ClockReferenceTest {
  /** Covers several rounds of clock queries. */
  private static final Duration CLOCK_QUERY_TIME = Duration.ofSeconds(4);

  private final List<ReplicaServer> servers = new ArrayList<>();
  private final AtomicLong clockStepMs = new AtomicLong();
  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    for (int member = 0; member < TestCluster.MEMBER_COUNT; member++) {
      DataDirectory.formatWithMark(
          cluster.getConfig(member),
          cluster.getEpoch().getGenesis(),
          /* allowsAbsentFounders= */ false);
    }
    startServers();
    for (int member = 0; member < TestCluster.MEMBER_COUNT; member++) {
      Path file = getReferenceFile(member);
      waitUntil("the reference is stored", () -> Files.exists(file) && Files.size(file) > 0);
    }
    clockStepMs.set(Duration.ofHours(1).toMillis());
  }

  @AfterEach
  void closeServers() {
    servers.forEach(ReplicaServer::close);
    servers.clear();
  }

  @Test
  void aRestartAfterAFailureDoesNotConfirmAStep() throws Exception {
    failServers();
    startServers();

    for (ReplicaServer server : servers) {
      assertThat(server.getStatus().clockFault()).contains("the clock has stepped");
    }
    clockStepMs.set(0);
    long correctedAtMs = System.currentTimeMillis();
    waitUntil("the log commits", () -> getLogTimeMs() >= correctedAtMs);
    assertThat(getLogTimeMs()).isLessThanOrEqualTo(System.currentTimeMillis());
  }

  /** Bug 1144. */
  @Test
  void anOrderlyRestartDoesNotConfirmAStep() throws Exception {
    closeServers();
    startServers();

    assertStepStaysUnconfirmed();
    clockStepMs.set(0);
    long correctedAtMs = System.currentTimeMillis();
    waitUntil("the log commits", () -> getLogTimeMs() >= correctedAtMs);
    assertThat(getLogTimeMs()).isLessThanOrEqualTo(System.currentTimeMillis());
  }

  /** Bug 114. */
  @Test
  void moreThanFConfirmedTimesConfirmAStep() throws Exception {
    closeServers();
    startServers();

    writeConfirmation(0, getSteppedTime().truncatedTo(ChronoUnit.MINUTES) + "\r\n");
    writeConfirmation(1, getSteppedTime().atOffset(ZoneOffset.ofHours(2)).toString());

    waitUntilStepIsInLog();
  }

  @Test
  void neitherADateNorAnotherTimeConfirmsAStep() throws Exception {
    writeConfirmation(0, LocalDate.ofInstant(getSteppedTime(), ZoneOffset.UTC).toString());
    writeConfirmation(1, Instant.now().toString());
    writeConfirmation(2, getSteppedTime().atOffset(ZoneOffset.UTC).toLocalDateTime().toString());
    writeConfirmation(3, "+999999999-01-01T00:00Z");

    assertStepStaysUnconfirmed();
  }

  @Test
  void aTimeFromBeforeTheStartConfirmsNothingUntilItIsWrittenAgain() throws Exception {
    String time = getSteppedTime().toString();
    closeServers();
    writeConfirmation(0, time);
    writeConfirmation(1, time);
    startServers();
    assertStepStaysUnconfirmed();

    writeConfirmation(0, time);
    writeConfirmation(1, time);

    waitUntilStepIsInLog();
  }

  /** Bug 1352. */
  @Test
  void aDeletedTimeConfirmsNothing() throws Exception {
    waitUntil("the step is noticed", this::isDateRequested);
    Path file = writeConfirmation(0, getSteppedTime().toString());
    waitUntil("the time is confirmed", () -> !isDateRequested());
    Thread.sleep(CLOCK_QUERY_TIME);

    Files.delete(file);

    waitUntil("the time is unconfirmed again", this::isDateRequested);
    Thread.sleep(CLOCK_QUERY_TIME);
    writeConfirmation(1, getSteppedTime().toString());
    Thread.sleep(CLOCK_QUERY_TIME.multipliedBy(2));
    assertThat(getLogTimeMs()).isLessThanOrEqualTo(System.currentTimeMillis());
  }

  @Test
  void aReferenceOfAnotherBootIsIgnored() throws Exception {
    failServers();
    simulateReboot();
    startServers();

    waitUntilStepIsInLog();
  }

  /** Bug 1144. */
  @Test
  void onlyAConfirmedDateResumesTheLogAfterAMonth() throws Exception {
    closeServers();
    simulateReboot();
    clockStepMs.set(Duration.ofDays(30).toMillis());
    startServers();
    for (ReplicaServer server : servers) {
      assertThat(server.getStatus().clockFault()).contains(ConfirmedDateFile.NAME);
    }

    for (int member = 0; member < 2; member++) {
      Files.writeString(
          cluster.getConfig(member).dataDirectory().resolve(ConfirmedDateFile.NAME),
          "\uFEFF" + LocalDate.now(ZoneOffset.UTC).plusDays(30) + "\r\n");
    }

    waitUntilStepIsInLog();
  }

  /** Bug 1352. */
  @Test
  void aDeletedDateConfirmsNothing() throws Exception {
    closeServers();
    simulateReboot();
    clockStepMs.set(Duration.ofDays(30).toMillis());
    startServers();
    Path file = cluster.getConfig(0).dataDirectory().resolve(ConfirmedDateFile.NAME);
    Files.writeString(file, LocalDate.now(ZoneOffset.UTC).plusDays(30).toString());
    waitUntil("the date is confirmed", () -> !isDateRequested());
    Thread.sleep(CLOCK_QUERY_TIME);

    Files.delete(file);

    waitUntil("the date is unconfirmed again", this::isDateRequested);
    Thread.sleep(CLOCK_QUERY_TIME);
    Files.writeString(
        cluster.getConfig(1).dataDirectory().resolve(ConfirmedDateFile.NAME),
        LocalDate.now(ZoneOffset.UTC).plusDays(30).toString());
    Thread.sleep(CLOCK_QUERY_TIME.multipliedBy(2));
    assertThat(getLogTimeMs()).isLessThan(System.currentTimeMillis() + clockStepMs.get() / 2);
  }

  /** Bug 1371. */
  @Test
  void oneRebootAndOneReplacedDiskDoNotConfirmAStep(@TempDir Path oldDisks) throws Exception {
    closeServers();
    simulateReboot(2);
    Files.move(cluster.getConfig(3).dataDirectory(), oldDisks.resolve("data"));
    startServers();

    Thread.sleep(CLOCK_QUERY_TIME.multipliedBy(3));
    assertThat(getLogTimeMs()).isLessThanOrEqualTo(System.currentTimeMillis());
    assertThat(servers.get(3).getStatus().clockFault()).contains("the clock has stepped");
    clockStepMs.set(0);
    waitUntil(
        "the replica has recovered",
        () ->
            servers.get(3).getStatus().checkpoint().timestampMs()
                > System.currentTimeMillis() - CLOCK_QUERY_TIME.toMillis());
  }

  /** Bug 1372. */
  @Test
  void restoredBackupsDoNotUndoAConfirmedStep(@TempDir Path backups) throws Exception {
    closeServers();
    for (int member = 0; member < TestCluster.MEMBER_COUNT; member++) {
      copyFiles(cluster.getConfig(member).dataDirectory(), backups.resolve("old-" + member));
    }
    confirmStepAndWaitForReferences();
    closeServers();
    for (int member = 0; member < TestCluster.MEMBER_COUNT; member++) {
      Path dataDirectory = cluster.getConfig(member).dataDirectory();
      Files.move(dataDirectory, backups.resolve("new-" + member));
      Files.move(backups.resolve("old-" + member), dataDirectory);
    }
    startServers();

    for (ReplicaServer server : servers) {
      assertThat(server.getStatus().clockFault()).isNull();
    }
  }

  /** Bug 1374. The hard link shows any write to the previous file, which a crash could tear. */
  @Test
  void aReferenceIsNeverOverwrittenInPlace(@TempDir Path links) throws Exception {
    closeServers();
    Path link = Files.createLink(links.resolve("reference"), getReferenceFile(0));
    String content = Files.readString(link);

    confirmStepAndWaitForReferences();

    assertThat(link).hasContent(content);
  }

  @Test
  void aReferenceOfRelease040IsReadUntilThereIsANewOne() throws Exception {
    closeServers();
    for (int member = 0; member < TestCluster.MEMBER_COUNT; member++) {
      Files.move(
          getReferenceFile(member),
          cluster.getConfig(member).dataDirectory().resolve("clock-reference"));
    }
    startServers();
    assertStepStaysUnconfirmed();
    closeServers();
    confirmStepAndWaitForReferences();
    closeServers();
    startServers();

    for (ReplicaServer server : servers) {
      assertThat(server.getStatus().clockFault()).isNull();
    }
  }

  /** The links make both directories differ from their parents in the file system, as mounts do. */
  @Test
  @ExpectedToFail(
      value = "Bug 1373: the reference is lost with a data directory that also holds the mark",
      withExceptions = AssertionError.class)
  void aReferenceIsOutsideTheDataDirectoryIfBothDirectoriesAreMounts(@TempDir Path directory)
      throws IOException {
    Path mount = Path.of("/proc");
    ReplicaConfig config =
        new ReplicaConfig(
            0,
            cluster.getConfig(0).genesisFile(),
            Files.createSymbolicLink(directory.resolve("keys"), mount),
            Files.createSymbolicLink(directory.resolve("data"), mount));

    Path file = ClockReferencePaths.resolveFile(config, cluster.getEpoch().getClusterId());

    assertThat(file.getParent()).isNotEqualTo(config.dataDirectory());
  }

  /** Bug 1386. The mark's directory changes if the earlier one becomes writable or read-only. */
  @Test
  void aReferenceInAnotherDirectoryOfTheMarkIsUsed() throws Exception {
    closeServers();
    for (int member = 0; member < TestCluster.MEMBER_COUNT; member++) {
      Path file = getReferenceFile(member);
      Files.move(file, cluster.getConfig(member).dataDirectory().resolve(file.getFileName()));
    }
    startServers();

    assertStepStaysUnconfirmed();
  }

  /** Bug 1387. */
  @Test
  void formatDeletesTheReference() throws Exception {
    closeServers();
    ReplicaConfig config = cluster.getConfig(0);
    Path file = getReferenceFile(0);
    MoreFiles.deleteRecursively(config.dataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    try (DirectoryStream<Path> traces =
        Files.newDirectoryStream(file.getParent(), "{mark,formatted,boundaries}-0-*")) {
      for (Path trace : traces) {
        Files.delete(trace);
      }
    }

    DataDirectory.formatWithMark(
        config, cluster.getEpoch().getGenesis(), /* allowsAbsentFounders= */ false);

    assertThat(file).doesNotExist();
  }

  /** Starts the stopped servers first. */
  private void confirmStepAndWaitForReferences() throws Exception {
    startServers();
    writeConfirmation(0, getSteppedTime().toString());
    writeConfirmation(1, getSteppedTime().toString());
    long minOffsetMs = System.currentTimeMillis() - BootClock.getTimeMs() + clockStepMs.get() / 2;
    for (int member = 0; member < TestCluster.MEMBER_COUNT; member++) {
      ClockReferenceFile file =
          new ClockReferenceFile(cluster.getConfig(member), cluster.getEpoch().getClusterId());
      waitUntil("the step is stored", () -> file.readOffsetMs().orElse(0) > minOffsetMs);
    }
  }

  private void assertStepStaysUnconfirmed() throws InterruptedException {
    Thread.sleep(CLOCK_QUERY_TIME);
    assertThat(getLogTimeMs()).isLessThanOrEqualTo(System.currentTimeMillis());
    for (ReplicaServer server : servers) {
      assertThat(server.getStatus().clockFault())
          .contains("the clock has stepped", ConfirmedDateFile.NAME);
    }
  }

  private Instant getSteppedTime() {
    return Instant.now().plusMillis(clockStepMs.get());
  }

  private Path writeConfirmation(int member, String content) throws IOException {
    return Files.writeString(
        cluster.getConfig(member).dataDirectory().resolve(ConfirmedDateFile.NAME), content);
  }

  private void simulateReboot() throws IOException {
    for (int member = 0; member < TestCluster.MEMBER_COUNT; member++) {
      simulateReboot(member);
    }
  }

  private void simulateReboot(int member) throws IOException {
    Path file = getReferenceFile(member);
    Files.writeString(
        file, Files.readString(file).replaceFirst("^[^ ]+", new UUID(0, 0).toString()));
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file)));
      }
    }
  }

  private boolean isDateRequested() {
    String fault = servers.getFirst().getStatus().clockFault();
    return fault != null && fault.contains(ConfirmedDateFile.NAME);
  }

  private void waitUntilStepIsInLog() throws Exception {
    waitUntil(
        "the log has the new time",
        () -> getLogTimeMs() > System.currentTimeMillis() + clockStepMs.get() / 2);
  }

  private long getLogTimeMs() {
    return servers.getFirst().getStatus().checkpoint().timestampMs();
  }

  private Path getReferenceFile(int member) throws IOException {
    return ClockReferencePaths.resolveFile(
        cluster.getConfig(member), cluster.getEpoch().getClusterId());
  }

  private void failServers() {
    servers.forEach(
        server -> server.getHandle().reportFailure(new IllegalStateException("injected")));
    closeServers();
  }

  private void startServers() throws IOException {
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public long getWallClockMs() {
            return System.currentTimeMillis() + clockStepMs.get();
          }
        };
    for (int member = 0; member < TestCluster.MEMBER_COUNT; member++) {
      servers.add(ReplicaServer.start(cluster.getConfig(member), hooks));
    }
  }
}
