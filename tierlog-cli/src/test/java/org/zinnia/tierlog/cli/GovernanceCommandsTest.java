package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.Receipt;
import org.zinnia.tierlog.client.ReceiptVerifier;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.lab.cluster.FileTrees;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.replica.DiscardedLogException;
import org.zinnia.tierlog.server.ClockReferenceFile;
import org.zinnia.tierlog.server.ReplicaServer;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.server.config.DataDirectory;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.server.config.ReplicaKeyring;
import org.zinnia.tierlog.server.config.StagedBuild;

/**
 * Runs the procedures of docs/reference/governance.md on replicas with real sockets, keys and
 * disks.
 */
@Timeout(180)
@Execution(ExecutionMode.CONCURRENT)
class GovernanceCommandsTest {
  @TempDir Path directory;
  private GovernanceCluster cluster;
  private ClientContext context;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new GovernanceCluster(directory);
    context = createContext();
  }

  @AfterEach
  void stopCluster() {
    context.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "--ignore-member 2 "})
  void aQuorumResumesTheLogAfterHalfOfTheDisksAreLost(String lossOptions) throws Exception {
    TierlogClient client = connect(context, 0);
    Receipt first = pay(client, 0, 1).join();
    Path plan = directory.resolve("plan.json");
    assertThat(runRecovery("propose", 0, "client", "--out " + plan).err())
        .contains("needs no recovery plan");
    List.of(1, 2).forEach(cluster::stopReplica);
    for (int member : List.of(1, 2)) {
      FileTrees.deleteTree(cluster.getDataDirectory(member));
      // This is the oldest possible copy: one from before the first start.
      DataDirectory.format(cluster.getDataDirectory(member), cluster.getGenesis(), member);
      cluster.startReplica(member);
    }

    runRecovery("propose", 0, "client", lossOptions + "--out " + plan).assertSuccess();
    assertThat(runRecovery("show", 1, "client", lossOptions + plan).out())
        .contains(
            "intact disk: members [0, 3]",
            lossOptions.isEmpty() ? "old disk: members [1, 2]" : "old disk: members [1]",
            "at most 0 of");
    String files = plan.toString();
    for (int member = 0; member < 3; member++) {
      if (member == 2) {
        assertThat(runRecovery("submit", 0, "client", lossOptions + files).err())
            .contains("has 2 signatures, expected at least 3");
      }
      Path signature = directory.resolve("signature-" + member);
      runRecovery("sign", member, "vote", lossOptions + "--out " + signature + " " + plan)
          .assertSuccess();
      files += " " + signature;
    }
    // Bug 181: each step disregards exactly the answers that the draft did.
    assertThat(runRecovery("show", 0, "client", "--ignore-member 3 " + plan).err())
        .contains("but this command has --ignore-member 3");
    runRecovery("submit", 0, "client", lossOptions + files).assertSuccess();
    cluster.applyChanges("--parameter bundle_linger_ms=51");

    Receipt last = pay(client, 0, 1).join();
    assertThat(last.getIndex()).isEqualTo(first.getIndex() + 1);
    verifyOffline(first, last);
  }

  /** Bug 1021: the only intact disk was down during the second payment. */
  @Test
  void everyStepOfAPlanThatMayLoseAReceiptNamesItsIndexAndNeedsConsent() throws Exception {
    TierlogClient client = connect(context, 0);
    pay(client, 0, 1).join();
    waitForHeight(3, cluster.getServer(0).getStatus().checkpoint().height() + 4);
    cluster.stopReplica(3);
    long lostIndex = pay(client, 0, 1).join().getIndex();
    for (int member = 0; member < 3; member++) {
      cluster.stopReplica(member);
      FileTrees.deleteTree(cluster.getDataDirectory(member));
    }
    for (int member = 0; member < 4; member++) {
      cluster.startReplica(member);
    }
    Path plan = directory.resolve("plan.json");
    String refusal = "may lose saved instructions from index " + lostIndex;
    String consent = "--give-up-from-index " + lostIndex + " ";

    assertThat(runRecovery("propose", 0, "client", "--out " + plan).err()).contains(refusal);
    assertThat(plan).doesNotExist();
    runRecovery("propose", 0, "client", consent + "--out " + plan).assertSuccess();

    Path signature = directory.resolve("signature");
    for (String options : List.of("", "--give-up-from-index " + (lostIndex + 1) + " ")) {
      assertThat(runRecovery("show", 1, "client", options + plan).err()).contains(refusal);
      assertThat(runRecovery("sign", 1, "vote", options + "--out " + signature + " " + plan).err())
          .contains(refusal);
      assertThat(runRecovery("submit", 1, "client", options + plan + " " + signature).err())
          .contains(refusal);
    }
    assertThat(runRecovery("sign", 1, "vote", consent + "--out " + signature + " " + plan).out())
        .contains("At risk are saved instructions from index " + lostIndex, "the log of term 0");
  }

  /** Bug 1020: no founder's disk lists the replica that has the log. */
  @Test
  void aPlanFindsALaterMemberAfterAllFoundersHaveLostTheirDisks() throws Exception {
    cluster.generateKeys(4);
    cluster.applyChanges("--add-member " + cluster.getKeyDirectory(4) + "/member.json");
    cluster.startReplica(4);
    cluster.waitUntilActive(4);
    long index = pay(connect(context, 0), 0, 1).join().getIndex();
    waitForHeight(4, cluster.getServer(0).getStatus().checkpoint().height() + 4);
    List.of(0, 1, 2, 3).forEach(cluster::stopReplica);
    for (int member = 0; member < 4; member++) {
      FileTrees.deleteTree(cluster.getDataDirectory(member));
      cluster.startReplica(member);
    }
    Path plan = directory.resolve("plan.json");

    assertThat(
            Polling.waitUntil(
                Duration.ofSeconds(60),
                () ->
                    runRecovery("propose", 0, "client", "--give-up-height 1000000 --out " + plan)
                        .err()
                        .contains("may lose saved instructions from index " + (index + 1))))
        .isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1110: a plan needs a quorum of the keys of its backup's epoch",
      withExceptions = AssertionError.class)
  void aPlanResumesFromABackupThatPrecedesTwoRotations() throws Exception {
    waitForHeight(3, 8);
    cluster.stopReplica(3);
    cluster.updateMember(0, "--rotate replica");
    cluster.waitUntilActive(0);
    cluster.updateMember(1, "--rotate replica");
    List.of(0, 1, 2).forEach(cluster::stopReplica);
    for (int member = 0; member < 3; member++) {
      FileTrees.deleteTree(cluster.getDataDirectory(member));
    }

    for (int member : List.of(3, 2, 1, 0)) {
      assertThatNoException().isThrownBy(() -> cluster.startReplica(member));
    }

    runRecovery(
            "propose",
            3,
            "client",
            "--give-up-from-index 0 --out " + directory.resolve("plan.json"))
        .assertSuccess();
  }

  /** Bug 1110: the members destroy their old keys only once they have a later backup. */
  @Test
  void aPlanResumesFromABackupThatPrecedesTwoUnfinishedRotations() throws Exception {
    Receipt first = pay(connect(context, 0), 0, 1).join();
    waitForHeight(3, first.getCheckpoint().height() + 8);
    cluster.stopReplica(3);
    cluster.applyChanges(prepareRotation(0));
    cluster.waitUntilActive(0);
    Path proposal = cluster.propose(prepareRotation(1));
    Path approval = directory.resolve("approval");
    cluster
        .runGovernance(
            "sign",
            "--member 0 --key %s.next/vote.key --out %s %s"
                .formatted(cluster.getKeyDirectory(0), approval, proposal))
        .assertSuccess();
    cluster
        .submit(2, proposal, approval + " " + cluster.sign(proposal, List.of(1, 2)))
        .assertSuccess();
    List.of(0, 1, 2).forEach(cluster::stopReplica);
    for (int member = 0; member < 3; member++) {
      FileTrees.deleteTree(cluster.getDataDirectory(member));
    }
    for (int member : List.of(3, 2, 1, 0)) {
      cluster.startReplica(member);
    }

    Path plan = directory.resolve("plan.json");
    String consent = "--give-up-from-index 0 ";
    runRecovery("propose", 3, "client", consent + "--out " + plan).assertSuccess();
    String files = plan.toString();
    for (int member = 0; member < 3; member++) {
      Path signature = directory.resolve("signature-" + member);
      runRecovery("sign", member, "vote", consent + "--out " + signature + " " + plan)
          .assertSuccess();
      files += " " + signature;
    }
    runRecovery("submit", 3, "client", consent + files).assertSuccess();

    Receipt last = pay(connect(context, 0), 0, 1).join();
    assertThat(last.getIndex()).isEqualTo(first.getIndex() + 1);
    assertThat(context.getEpochs().getLatestEpoch().getConfiguration().number()).isEqualTo(2);
    verifyOffline(first, last);
  }

  /** Bug 1121. */
  @Test
  void anEmptiedFounderWithRotatedKeysStartsWhileOnlyALaterMemberHasTheLog() throws Exception {
    cluster.generateKeys(4);
    cluster.applyChanges("--add-member " + cluster.getKeyDirectory(4) + "/member.json");
    cluster.startReplica(4);
    cluster.waitUntilActive(4);
    cluster.updateMember(0, "--rotate replica");
    cluster.waitUntilActive(0);
    waitForHeight(4, cluster.getServer(0).getStatus().checkpoint().height() + 4);
    List.of(0, 1, 2, 3).forEach(cluster::stopReplica);
    for (int member = 0; member < 4; member++) {
      FileTrees.deleteTree(cluster.getDataDirectory(member));
    }
    for (int member = 1; member < 4; member++) {
      cluster.startReplica(member);
    }

    assertThatNoException().isThrownBy(() -> cluster.startReplica(0));
  }

  /** Bug 6: every proposal with the default validity had already expired. */
  @Test
  void aRecordIsOrderedAfterAQuorumHasStartedWithAWrongTime() throws Exception {
    List<Integer> members = List.of(0, 1, 2, 3);
    Duration timeout = Duration.ofSeconds(60);
    // An epoch's first 16 blocks never end it.
    assertThat(
            Polling.waitUntil(
                timeout, () -> cluster.getServer(0).getStatus().checkpoint().height() > 16))
        .isTrue();
    stopHosts(members);
    cluster.setClockOffsetMs(Duration.ofDays(8).toMillis());
    for (int member : members) {
      cluster.startReplica(member);
    }
    for (int member : members) {
      assertThat(
              Polling.waitUntil(
                  timeout,
                  () ->
                      cluster.getServer(member).getStatus().epoch() > 0
                          && cluster.getServer(member).getStatus().checkpoint().timestampMs()
                              > System.currentTimeMillis() + Duration.ofDays(7).toMillis()))
          .isTrue();
    }
    stopHosts(members);
    cluster.setClockOffsetMs(0);
    for (int member : members) {
      cluster.startReplica(member);
    }

    cluster.applyChanges("--parameter bundle_linger_ms=51");
  }

  /** Bug 212: its peers refuse its certificate, so none can tell it of the plan. */
  @Test
  void aReplicaStopsIfAPlanHasDiscardedTheRotationOfItsKeys() throws Exception {
    List<Integer> others = List.of(1, 2, 3);
    cluster.updateMember(0, "--rotate replica");
    cluster.waitUntilActive(0);
    cluster.stopReplica(0);
    long discardedHeight = cluster.getServer(1).getStatus().checkpoint().height() + 4;
    waitForHeight(1, discardedHeight + 2);
    swapDataDirectories(others);
    Path plan = directory.resolve("plan.json");
    String loss = "--ignore-member 0 --give-up-from-index 0 --give-up-changes 1 ";
    runRecovery("propose", 1, "client", loss + "--out " + plan).assertSuccess();
    String files = plan.toString();
    for (int member : others) {
      Path signature = directory.resolve("plan-signature-" + member);
      runRecovery("sign", member, "vote", loss + "--out " + signature + " " + plan).assertSuccess();
      files += " " + signature;
    }
    runRecovery("submit", 1, "client", loss + files).assertSuccess();
    // Its process commits discarded blocks first, like one that was only paused.
    swapDataDirectories(others);
    cluster.startReplica(0);
    waitForHeight(0, discardedHeight);

    swapDataDirectories(others);

    assertThatThrownBy(
            () ->
                assertTimeoutPreemptively(
                    Duration.ofSeconds(60), cluster.getServer(0)::awaitTermination))
        .hasCauseInstanceOf(DiscardedLogException.class);
  }

  /**
   * Restarts each replica on its other data directory, which is empty at first. Each keeps its
   * mark, and so stays trusted.
   */
  private void swapDataDirectories(List<Integer> members) throws IOException {
    members.forEach(cluster::stopReplica);
    for (int member : members) {
      Path other = Files.createDirectories(directory.resolve("other-data-" + member));
      Path moved = Files.move(cluster.getDataDirectory(member), directory.resolve("moved-data"));
      Files.move(other, cluster.getDataDirectory(member));
      Files.move(moved, other);
      swapMarks(member);
      cluster.startReplica(member);
    }
  }

  private void swapMarks(int member) throws IOException {
    Path current = Objects.requireNonNull(cluster.getKeyDirectory(member).getParent());
    Path other = Files.createDirectories(directory.resolve("other-mark-" + member));
    List<Path> returning = FileTrees.listEntries(other);
    Path staged = Files.createTempDirectory(directory, "staged-mark");
    for (Path file : FileTrees.listEntries(current)) {
      if (file.getFileName().toString().startsWith("mark-" + member + "-")) {
        assumeFalse(
            file.toString().contains(".anchor-"), "without creation times, a moved mark is a copy");
        Files.move(file, staged.resolve(file.getFileName()));
      }
    }
    for (Path file : returning) {
      Files.move(file, current.resolve(file.getFileName()));
    }
    Files.move(staged, other, StandardCopyOption.REPLACE_EXISTING);
  }

  private void waitForHeight(int member, long height) throws Exception {
    assertThat(
            Polling.waitUntil(
                Duration.ofSeconds(60),
                () -> cluster.getServer(member).getStatus().checkpoint().height() >= height))
        .isTrue();
  }

  private CommandResult runRecovery(String command, int member, String keyKind, String arguments) {
    return CommandResult.runCommand(
        "recovery %s --genesis %s --member %d --key %s/%s.key %s",
        command,
        cluster.getGenesisFile(),
        member,
        cluster.getKeyDirectory(member),
        keyKind,
        arguments);
  }

  @Test
  void aMemberJoinsAndAnotherIsRemoved() throws Exception {
    TierlogClient founder = connect(context, 0);
    Receipt first = pay(founder, 0, 1).join();
    Signer removedKey = cluster.readClientKey(1);

    cluster.generateKeys(4);
    assertThatThrownBy(() -> cluster.startReplica(4))
        .hasMessage(
            "configuration 0 has no member 4; a new member starts once the record that adds it is in effect");
    cluster.applyChanges("--add-member " + cluster.getKeyDirectory(4) + "/member.json");
    cluster.startReplica(4);
    cluster.waitUntilActive(4);

    assertThat(founder.getBalance(new AccountId(4, 0)).join().amount())
        .isEqualTo(GovernanceCluster.OPENING_BALANCE);
    assertThatThrownBy(() -> founder.getBalance(new AccountId(5, 0)).join())
        .hasRootCauseMessage("member is 5, expected 0 to 4");
    cluster.applyChanges("--remove-member 1 --parameter resend_timeout_ms=1200");
    // The quorum now needs the new member's votes.
    cluster.stopReplica(2);

    try (ClientContext fresh = createContext()) {
      TierlogClient joined = connect(fresh, 4);
      Receipt last = pay(joined, 4, 0).join();
      assertThat(joined.getOutcome(last.getIndex()).join()).isEqualTo(Outcome.SETTLED);
      assertThat(joined.getOutcome(pay(joined, 4, 1).join().getIndex()).join())
          .isEqualTo(Outcome.UNKNOWN_ACCOUNT);
      assertThat(fresh.getEpochs().getLatestEpoch().getParameters().resendTimeoutMs())
          .isEqualTo(1200);
      assertThatThrownBy(() -> fresh.newClient(1, removedKey))
          .hasMessage("member 1 has been removed");
      verifyOffline(first, last);
    }
    try (ClientContext stale = createContext()) {
      TierlogClient removed = stale.newClient(1, removedKey).createStatusClient();
      assertThatThrownBy(() -> removed.fetchReplicaStatus(0, 30_000).join())
          .hasMessageContaining("UNAUTHENTICATED");
    }

    cluster.stopReplica(1);
    assertThatThrownBy(() -> cluster.startReplica(1)).hasMessage("member 1 has been removed");
    assertThat(
            cluster
                .runGovernance("show", "--json")
                .parseJson()
                .at("/members/1/state")
                .stringValue())
        .isEqualTo("removed");
  }

  @Test
  void aMemberIsAddedWhileAnotherIsDownAndCountsOnceItHasCaughtUp() throws Exception {
    cluster.waitUntilActive(0);
    cluster.generateKeys(4);
    Path proposal = cluster.propose("--add-member " + cluster.getKeyDirectory(4) + "/member.json");
    String signatures = cluster.sign(proposal, List.of(0, 1, 2));
    cluster.stopReplica(3);
    TierlogClient client = connect(context, 0);
    pay(client, 0, 1).join();

    cluster.submit(0, proposal, signatures).assertSuccess();

    assertThat(pay(client, 0, 1).join().getIndex()).isOne();
    assertThat(fetchMemberState(4)).isEqualTo("learner");
    cluster.startReplica(4);
    cluster.waitUntilActive(4);
    assertThat(fetchMemberState(4)).isEqualTo("active");
    Receipt receipt = pay(client, 0, 1).join();
    assertThat(receipt.getIndex()).isEqualTo(2);
    verifyOffline(receipt);
  }

  /** Bug 1185. */
  @Test
  void aProposalThatAPromotionWouldVoidIsRefusedBeforeItIsSigned() throws Exception {
    cluster.generateKeys(4);
    cluster.applyChanges("--add-member " + cluster.getKeyDirectory(4) + "/member.json");
    String learnerRotation = prepareRotation(4);
    String rotations = learnerRotation + " " + prepareRotation(0);

    assertThat(
            cluster
                .runGovernance("propose", "--out " + directory.resolve("both") + " " + rotations)
                .err())
        .contains("expected 4, a quorum after the promotion of learners [4]: split the proposal");

    Path proposal = cluster.propose(learnerRotation);
    String signatures = cluster.sign(proposal, List.of(0, 1, 2, 3));
    cluster.startReplica(4);
    cluster.waitUntilActive(4);
    cluster.submit(0, proposal, signatures).assertSuccess();
  }

  /** Creates the next replica keys of {@code member}, and returns the option that proposes them. */
  private String prepareRotation(int member) {
    Path keys = cluster.getKeyDirectory(member);
    Path next = ReplicaKeyring.resolveNextDirectory(keys);
    CommandResult.runCommand("keygen --plain --from %s --dir %s --rotate replica", keys, next)
        .assertSuccess();
    return "--update-member %d=%s/member.json".formatted(member, next);
  }

  private String fetchMemberState(int member) {
    return cluster
        .runGovernance("show", "--json")
        .parseJson()
        .at("/members/" + member + "/state")
        .stringValue();
  }

  /** Bug 61. */
  @Test
  void aNewMemberThatRunsBeforeItsRecordReplacesOneThatFailsAfterTheCheck() throws Exception {
    cluster.generateKeys(4);
    DataDirectory.format(cluster.getDataDirectory(4), cluster.getGenesis(), 4);
    ReplicaConfig config =
        new ReplicaConfig(
            4, cluster.getGenesisFile(), cluster.getKeyDirectory(4), cluster.getDataDirectory(4));
    FutureTask<ReplicaServer> start =
        new FutureTask<>(() -> ReplicaServer.startOnceListed(config, ServerHooks.NONE));
    Thread.startVirtualThread(start);
    assertThatThrownBy(() -> start.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

    cluster.applyChanges("--add-member " + cluster.getKeyDirectory(4) + "/member.json");
    cluster.stopReplica(3);

    try (var _ = start.get()) {
      assertThat(pay(connect(context, 0), 0, 1).join().getIndex()).isZero();
    }
  }

  @Test
  void theLogContinuesFromABoundaryThatOnlyTheRemovedReplicaHolds() throws Exception {
    cluster.generateKeys(4);
    cluster.applyChanges("--add-member " + cluster.getKeyDirectory(4) + "/member.json");
    cluster.startReplica(4);
    cluster.waitUntilActive(4);
    // The removed leader commits its removal, and no peer accepts the certificate.
    int leader = cluster.getServer(4).getStatus().topLayerLeader();
    List<Integer> others =
        IntStream.range(0, 5).filter(member -> member != leader).boxed().toList();
    Path proposal = cluster.propose("--remove-member " + leader);
    String signatures = cluster.sign(proposal, others);
    cluster.setMessageFilter(new BoundaryCommitFilter());
    CompletableFuture<CommandResult> submission =
        CompletableFuture.supplyAsync(
            () -> cluster.submit(others.getFirst(), proposal, signatures));
    assertThat(
            Polling.waitUntil(
                Duration.ofSeconds(60), () -> cluster.getServer(leader).getStatus().epoch() == 3))
        .isTrue();
    cluster.stopReplica(leader);
    cluster.stopReplica(others.getLast());
    cluster.setMessageFilter(_ -> true);

    cluster.startReplica(leader);

    submission.join().assertSuccess();
    assertThat(
            pay(connect(context, others.getFirst()), others.getFirst(), others.get(1))
                .join()
                .getIndex())
        .isZero();
  }

  @Test
  void clientsAndAnEmptyDiskFollowTheRotationOfEveryReplicaKey() throws Exception {
    TierlogClient client = connect(context, 0);
    Receipt first = pay(client, 0, 1).join();
    for (int member = 0; member < 4; member++) {
      CompletableFuture<Receipt> concurrent = pay(client, 0, 1);
      cluster.updateMember(member, "--rotate replica");
      assertThat(concurrent.join().getIndex()).isEqualTo(1 + member);
      cluster.waitUntilActive(member);
    }

    cluster.stopReplica(3);
    FileTrees.deleteTree(cluster.getDataDirectory(3));
    cluster.startReplica(3);
    cluster.waitUntilActive(3);
    cluster.stopReplica(0);

    try (ClientContext fresh = createContext()) {
      verifyOffline(first, pay(connect(fresh, 1), 1, 0).join());
    }
  }

  @Test
  void onceEveryAddressHasChangedABootstrapAddressLeadsToTheCluster() throws Exception {
    TierlogClient client = connect(context, 0);
    Address last = null;
    for (int member = 0; member < 4; member++) {
      last = cluster.findFreeAddress();
      cluster.updateMember(
          member, "--peer-address " + cluster.findFreeAddress() + " --client-address " + last);
      assertThat(pay(client, 0, 1).join().getIndex()).isEqualTo(member);
    }
    cluster.stopReplica(1);
    FileTrees.deleteTree(cluster.getDataDirectory(1));

    cluster.startReplica(1, last);

    cluster.waitUntilActive(1);
    assertThat(cluster.runGovernance("show", "").err()).contains("pass --bootstrap");
    assertThat(cluster.runGovernance("show", "--bootstrap " + last).assertSuccess().out())
        .contains("configuration 4");
  }

  @Test
  void aRotationWaitsForTheNewKeysIfTheQuorumNeedsTheirReplica() throws Exception {
    Path otherKeys = directory.resolve("other-keys");
    CommandResult.runCommand(
            "keygen --plain --from %s --dir %s --rotate replica",
            cluster.getKeyDirectory(0), otherKeys)
        .assertSuccess();
    cluster.stopReplica(3);
    Path proposal = cluster.propose("--update-member 0=" + otherKeys + "/member.json");
    String signatures = cluster.sign(proposal, List.of(0, 1, 2));

    assertThat(cluster.submit(1, proposal, signatures + " --timeout-s 5").err())
        .contains("members [0, 3]", "lack their new keys");

    Files.move(otherKeys, ReplicaKeyring.resolveNextDirectory(cluster.getKeyDirectory(0)));
    cluster.submit(1, proposal, signatures).assertSuccess();
  }

  @Test
  void aReplicaWhoseKeysWereReplacedSaysSoWhenItStopsAndWhenItStarts() throws Exception {
    Path otherKeys = directory.resolve("other-keys");
    CommandResult.runCommand(
            "keygen --plain --from %s --dir %s --rotate replica",
            cluster.getKeyDirectory(0), otherKeys)
        .assertSuccess();

    cluster.applyChanges("--update-member 0=" + otherKeys + "/member.json");

    String expected = "governance has replaced the replica keys of member 0";
    assertThatThrownBy(cluster.getServer(0)::awaitTermination).hasMessageContaining(expected);
    cluster.stopReplica(0);
    assertThatThrownBy(() -> cluster.startReplica(0)).hasMessageStartingWith(expected);
  }

  /** Bug 51. */
  @Test
  void aReplicaThatMissedTheChangeOfItsAddressStartsOnTheNewOne() throws Exception {
    Address former = cluster.getGenesis().members().get(3).peerAddress();
    cluster.stopReplica(3);
    cluster.updateMember(3, "--peer-address " + cluster.findFreeAddress());

    try (var _ = occupyAddress(former)) {
      cluster.startReplica(3);
      cluster.waitUntilActive(3);
    }
  }

  /** Bug 51. */
  @Test
  void aNewPeerAddressIsBoundOnceItIsFree() throws Exception {
    Address peerAddress = cluster.findFreeAddress();
    Address clientAddress = cluster.findFreeAddress();

    try (var _ = occupyAddress(peerAddress)) {
      cluster.updateMember(
          0, "--peer-address " + peerAddress + " --client-address " + clientAddress);
      waitUntilListening(clientAddress);
    }

    waitUntilListening(peerAddress);
  }

  /**
   * Bug 51: an {@link IllegalArgumentException} gives exit code 2, which systemd never restarts.
   */
  @Test
  void aReplicaThatMissedRotationsGivesUpOnlyIfAQuorumKnowsNoLaterOne() throws Exception {
    cluster.stopReplica(3);
    cluster.updateMember(3, "--rotate replica");
    cluster.updateMember(3, "--rotate replica");
    List.of(0, 1, 2).forEach(cluster::stopReplica);

    assertThatThrownBy(() -> cluster.startReplica(3))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("too few peers answer");

    for (int member = 0; member < 4; member++) {
      cluster.startReplica(member);
    }
    cluster.waitUntilActive(3);
  }

  @Test
  void anUpgradeNeedsAQuorumOfStagedBuildsAndEndsThisBuildsLogAtItsBoundary() throws Exception {
    Path proposal = cluster.propose("--protocol-version " + StagedBuild.PROTOCOL_VERSION);
    String signatures = cluster.sign(proposal, List.of(0, 1, 2));
    cluster.waitUntilActive(0);
    assertThat(cluster.submit(0, proposal, signatures + " --timeout-s 3").err())
        .contains("members [0, 1, 2, 3]", "have staged no build");

    // The key directories have one parent, so all replicas share this build.
    Path launcher =
        Files.createDirectories(
                directory.resolve("builds/" + StagedBuild.PROTOCOL_VERSION + "/bin"))
            .resolve("tierlog");
    Files.writeString(
        launcher,
        "#!/bin/sh\necho '"
            + StagedBuild.formatProtocolVersion(StagedBuild.PROTOCOL_VERSION)
            + "'");
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    cluster.stopReplica(3);
    cluster.submit(0, proposal, signatures).assertSuccess();
    cluster.startReplica(3);

    for (int member = 0; member < 4; member++) {
      cluster.getServer(member).awaitTermination();
      assertThat(cluster.getServer(member).isUpgradeDue()).isTrue();
      assertThat(cluster.getServer(member).getStatus().checkpoint().epoch()).isZero();
    }
  }

  @Test
  void aClientKeyKeepsWorkingWhileItsPredecessorIsRevoked() throws Exception {
    TierlogClient revoked = context.newClient(0, cluster.readClientKey(0)).createStatusClient();
    cluster.updateMember(0, "--rotate client");
    TierlogClient client = connect(context, 0);
    pay(client, 0, 1).join();

    cluster.updateMember(0, "--retire-client-keys");

    assertThat(pay(client, 0, 1).join().getIndex()).isOne();
    cluster.waitUntilActive(0);
    assertThatThrownBy(() -> revoked.fetchReplicaStatus(0, 30_000).join())
        .hasMessageContaining("UNAUTHENTICATED");
  }

  @Test
  void onlyAQuorumOfSignaturesOfTheNextConfigurationIsSubmitted() {
    Path proposal = cluster.propose("--parameter bundle_linger_ms=60");
    Path rival = cluster.propose("--parameter bundle_linger_ms=70");
    String rivalSignatures = cluster.sign(rival, List.of(0, 1, 2));
    String twoSignatures = cluster.sign(proposal, List.of(0, 1));

    cluster
        .submit(0, proposal, twoSignatures + " " + twoSignatures)
        .assertInvalidInput("has 2 signatures, expected at least 3");
    cluster
        .submit(0, proposal, rivalSignatures)
        .assertInvalidInput("is not member 0's signature of this proposal");
    cluster
        .runGovernance("propose", "--out %s/p --remove-member 0".formatted(directory))
        .assertInvalidInput("member count is 3");
    cluster
        .runGovernance("propose", "--out %s/p --parameter speed=1".formatted(directory))
        .assertInvalidInput("unknown parameter speed");
    cluster
        .runGovernance("propose", "--out %s/p --parameter round_trip_ms=0".formatted(directory))
        .assertInvalidInput("roundTripMs is 0");
    assertThat(cluster.runGovernance("show", proposal.toString()).assertSuccess().out())
        .contains("bundle_linger_ms: 50 -> 60");

    String signatures = twoSignatures + " " + cluster.sign(proposal, List.of(3));
    String result = cluster.submit(0, proposal, signatures).assertSuccess().out();

    assertThat(cluster.submit(1, proposal, signatures).assertSuccess().out())
        .isEqualTo(result)
        .contains("configuration 1 is in effect");
    cluster.submit(0, rival, rivalSignatures).assertInvalidInput("the next one is 2");
  }

  /** Rejects every message from the first one on that shows the commit of a boundary. */
  private static final class BoundaryCommitFilter implements Predicate<PeerMessage> {
    private long boundaryHeight = Long.MAX_VALUE;
    private boolean isCommitted;

    @Override
    public synchronized boolean test(PeerMessage message) {
      if (message instanceof PeerMessage.Agreement agreement && agreement.engine().isTopLayer()) {
        switch (agreement.message()) {
          case EngineMessage.Propose(Proposal proposal, _) -> {
            if (proposal.getBlock().checkpoint().isBoundary()) {
              boundaryHeight = Math.min(boundaryHeight, proposal.getHeight());
            }
            checkCertificate(proposal.getJustify());
          }
          case EngineMessage.Heartbeat heartbeat -> checkCertificate(heartbeat.highest());
          default -> {}
        }
      }
      return !isCommitted;
    }

    private void checkCertificate(QuorumCertificate certificate) {
      isCommitted |=
          certificate.isCommit() && certificate.getCommitted().height() >= boundaryHeight;
    }
  }

  private static ServerSocket occupyAddress(Address address) throws IOException {
    return new ServerSocket(address.port(), 1, InetAddress.getByName(address.host()));
  }

  private static void waitUntilListening(Address address) throws IOException, InterruptedException {
    assertThat(Polling.waitUntil(Duration.ofSeconds(60), () -> isListening(address))).isTrue();
  }

  private static boolean isListening(Address address) {
    try (var _ = new Socket(address.host(), address.port())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private ClientContext createContext() {
    return new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1);
  }

  private TierlogClient connect(ClientContext owner, int member) throws IOException {
    return owner.newClient(member, cluster.readClientKey(member)).connect().join();
  }

  private static CompletableFuture<Receipt> pay(TierlogClient client, int payer, int payee) {
    return client
        .submit(
            new Transfer(new AccountId(payer, 0), new AccountId(payee, 0), 1, Bytes.EMPTY)
                .toBytes())
        .receipt();
  }

  private void verifyOffline(Receipt... receipts) {
    ReceiptVerifier verifier = new ReceiptVerifier(cluster.getGenesis(), GovernanceCluster.CRYPTO);
    for (Receipt receipt : List.of(receipts).reversed()) {
      assertThat(verifier.verifyReceipt(receipt.toFile()).getIndex()).isEqualTo(receipt.getIndex());
    }
  }

  /** Stops the replicas, and voids their clock references as a reboot does. */
  private void stopHosts(List<Integer> members) throws IOException {
    for (int member : members) {
      cluster.stopReplica(member);
      ClockReferenceFile.deleteFiles(
          new ReplicaConfig(
              member,
              cluster.getGenesisFile(),
              cluster.getKeyDirectory(member),
              cluster.getDataDirectory(member)));
    }
  }
}
