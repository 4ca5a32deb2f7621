package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.Receipt;
import org.zinnia.tierlog.client.ReceiptFile;
import org.zinnia.tierlog.client.ReceiptVerifier;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.lab.cluster.FileTrees;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.RetroactiveUpgrade;
import org.zinnia.tierlog.replica.DiscardedEpochException;
import org.zinnia.tierlog.server.ReplicaFailureException;
import org.zinnia.tierlog.server.ReplicaServer;
import org.zinnia.tierlog.server.config.DataDirectory;
import org.zinnia.tierlog.server.config.ReplicaKeyring;

/** Bug 1048: all data directories are lost after a member's client key has been revoked. */
@Timeout(180)
@Execution(ExecutionMode.CONCURRENT)
class CarriedChangesTest {
  private static final List<Integer> MEMBERS = List.of(0, 1, 2, 3);

  @TempDir Path directory;
  private GovernanceCluster cluster;
  private Signer stolenKey;
  private int fileCount;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void aPlanCarriesTheChangesThatReplicasHaveRetained() throws Exception {
    revokeKey(ProtocolVersion.LATEST);
    cluster.generateKeys(4);
    cluster.applyChanges("--add-member " + cluster.getKeyDirectory(4) + "/member.json");
    loseDataDirectories(/* keepsBoundaries= */ true);

    Path plan = proposePlan("");
    assertThat(runRecovery("show", 1, "client", plan.toString()).out())
        .contains("configuration 1 (proposal", "configuration 2 (proposal");
    carryOutPlan(plan);

    try (ClientContext context =
        new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1)) {
      TierlogClient client = context.newClient(3, cluster.readClientKey(3)).connect().join();
      Receipt receipt =
          client
              .submit(
                  new Transfer(new AccountId(3, 0), new AccountId(4, 0), 1, Bytes.EMPTY).toBytes())
              .receipt()
              .join();
      ReceiptFile file = client.proveOutcome(receipt).join().toFile();

      assertThat(
              new ReceiptVerifier(cluster.getGenesis(), GovernanceCluster.CRYPTO)
                  .verifyReceipt(file)
                  .getOutcome())
          .contains(Outcome.SETTLED);
      assertThat(file.epochBoundaries().getFirst().checkpoint().listProposals()).hasSize(2);
      assertThatThrownBy(() -> context.newClient(3, stolenKey).connect().join())
          .hasMessageContaining("key");
    }
    CommandResult.runCommand(
            "audit --replica 0 --genesis %s --member 0 --key %s/client.key",
            cluster.getGenesisFile(), cluster.getKeyDirectory(0))
        .assertSuccess();
  }

  @Test
  void aProposerCannotOmitAChangeInTheNameOfTheSigners() throws Exception {
    revokeKey(ProtocolVersion.LATEST);
    loseDataDirectories(/* keepsBoundaries= */ true);

    Path plan = proposePlan("--give-up-changes 1");

    assertThat(signPlan(plan, "").err())
        .contains("carries the changes [], expected [configuration 1");
    signPlan(plan, "--give-up-changes 1").assertSuccess();
  }

  @Test
  void aSignerThatKnowsOfAChangeRefusesAPlanWithoutIt() throws Exception {
    revokeKey(ProtocolVersion.LATEST);
    loseDataDirectories(/* keepsBoundaries= */ false);
    String record = formatRecordOption(directory.resolve("proposal-0"));
    String boundaries = "--boundaries " + directory.resolve("copy-0.chain");
    Path incomplete = proposePlan("");

    for (String option : List.of(record, boundaries)) {
      assertThat(signPlan(incomplete, option).err()).contains("expected [configuration 1");
    }
    assertThat(signPlan(proposePlan(boundaries), "").out()).contains("configuration 1 (proposal");
    assertThat(signPlan(proposePlan(record), record).out()).contains("configuration 1 (proposal");
  }

  /** Bugs 1187 and 1188: the proposer's record had been voided, or had expired, unused. */
  @Test
  void aRecordThatNoBoundaryProvesNeedsTheConsentOfEachSigner() throws Exception {
    cluster = new GovernanceCluster(directory, ProtocolVersion.LATEST);
    Path voided = cluster.propose("--parameter bundle_linger_ms=51");
    cluster.sign(voided, MEMBERS);
    cluster.updateMember(3, "--rotate client --retire-client-keys");
    loseDataDirectories(/* keepsBoundaries= */ false);
    String revocation = formatRecordOption(directory.resolve("proposal-1"));

    Path plan = proposePlan(formatRecordOption(voided));

    assertThat(signPlan(plan, revocation).err()).contains("expected [configuration 1");
    assertThat(signPlan(plan, "").err()).contains("expected []");
    assertThat(signPlan(plan, formatRecordOption(voided) + " " + revocation).err())
        .contains("cannot follow");
  }

  /** Bug 1189: it executed the last kept blocks again, whose outcomes clients had read. */
  @Test
  void aCarriedUpgradeIsNeverRetroactive() throws Exception {
    cluster = new GovernanceCluster(directory, ProtocolVersion.LATEST);
    waitUntilStateIsCertified();
    cluster.applyChanges("--retroactive --application " + RecordingApplication.writeJar(directory));
    loseDataDirectories(/* keepsBoundaries= */ true);

    carryOutPlan(proposePlan(""));

    try (ClientContext context =
        new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1)) {
      context.newClient(0, cluster.readClientKey(0)).connect().join().close();
      List<OrderCertificate> boundaries = context.getEpochs().getBoundaries(1);

      assertThat(boundaries.getFirst().checkpoint().listApplications()).hasSize(1);
      assertThat(RetroactiveUpgrade.listUpgrades(boundaries)).isEmpty();
    }
  }

  /** Bug 1200: it adopted a boundary above the backups too, and then ignored the plan. */
  @Test
  void anEmptiedVoterWithRotatedKeysThatStartsFirstFollowsThePlan() throws Exception {
    cluster = new GovernanceCluster(directory, ProtocolVersion.LATEST);
    cluster.updateMember(3, "--rotate replica");
    for (int member : List.of(0, 1)) {
      cluster.waitUntilActive(member);
      cluster.stopReplica(member);
      copyTree(cluster.getDataDirectory(member), directory.resolve("backup-" + member));
      cluster.startReplica(member);
      cluster.waitUntilActive(member);
    }
    cluster.applyChanges("--parameter bundle_linger_ms=51");
    for (int member : MEMBERS) {
      cluster.waitUntilActive(member);
    }
    for (int member : MEMBERS) {
      cluster.stopReplica(member);
    }
    FileTrees.deleteTree(cluster.getDataDirectory(3));
    cluster.startReplica(3);
    for (int member : List.of(0, 1)) {
      FileTrees.deleteTree(cluster.getDataDirectory(member));
      Files.move(directory.resolve("backup-" + member), cluster.getDataDirectory(member));
      cluster.startReplica(member);
    }

    submitPlan(proposePlan("--ignore-member 2"), "--ignore-member 2 ").assertSuccess();
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  /** Bug 1201: the plan drops the payments that have settled the member's accounts. */
  @Test
  void aCarriedRemovalNeedsConsentThatNamesTheMember() throws Exception {
    cluster = new GovernanceCluster(directory, ProtocolVersion.LATEST);
    cluster.generateKeys(4);
    cluster.applyChanges("--add-member " + cluster.getKeyDirectory(4) + "/member.json");
    cluster.applyChanges("--remove-member 4");
    cluster.applyChanges("--parameter bundle_linger_ms=51");
    loseDataDirectories(/* keepsBoundaries= */ true);

    assertThat(runRecovery("propose", 0, "client", "--out " + createPath()).err())
        .contains("--give-up-changes 2", "--close-accounts-of 4");
    Path plan = proposePlan("--close-accounts-of 4");
    for (String options : List.of("", "--close-accounts-of 3")) {
      assertThat(signPlan(plan, options).err()).contains("--close-accounts-of 4");
    }
    signPlan(plan, "--close-accounts-of 4").assertSuccess();
    signPlan(proposePlan("--give-up-changes 2"), "--give-up-changes 2").assertSuccess();
  }

  /** Bug 1202. */
  @Test
  @Timeout(400)
  void onePlanResumesALogWhoseQuorumNeedsACarriedPromotion() throws Exception {
    cluster = new GovernanceCluster(directory, ProtocolVersion.LATEST);
    cluster.generateKeys(4);
    cluster.applyChanges("--add-member " + cluster.getKeyDirectory(4) + "/member.json");
    cluster.startReplica(4);
    cluster.waitUntilActive(4);
    cluster.stopReplica(4);
    loseDataDirectories(/* keepsBoundaries= */ true);
    cluster.stopReplica(3);
    FileTrees.deleteTree(cluster.getDataDirectory(4));
    cluster.startReplica(4);

    CommandResult result = submitPlan(proposePlan("--ignore-member 3"), "--ignore-member 3 ");

    result.assertSuccess();
  }

  /** Bug 1234: two hosts are restored with the keys that they had before their rotations. */
  @Test
  void aPlanIsRefusedIfItsCarriedRotationsLeaveNoQuorumWithKeys() throws Exception {
    cluster = new GovernanceCluster(directory, ProtocolVersion.LATEST);
    List<Integer> rotatedMembers = List.of(2, 3);
    for (int member : rotatedMembers) {
      copyTree(cluster.getKeyDirectory(member), directory.resolve("old-keys-" + member));
      cluster.updateMember(member, "--rotate replica");
      cluster.waitUntilActive(member);
    }
    for (int member : rotatedMembers) {
      Files.move(cluster.getKeyDirectory(member), directory.resolve("new-keys-" + member));
      Files.move(directory.resolve("old-keys-" + member), cluster.getKeyDirectory(member));
    }
    loseDataDirectories(/* keepsBoundaries= */ true);
    Path plan = proposePlan("");

    assertThat(submitPlan(plan, "").err()).contains("members [2, 3] lack", "--give-up-changes");

    Files.move(
        directory.resolve("new-keys-2"),
        ReplicaKeyring.resolveNextDirectory(cluster.getKeyDirectory(2)));
    carryOutPlan(plan);
  }

  /** Bug 1234: one host is gone, and another is restored with the keys before its rotation. */
  @Test
  void anIgnoredMemberDoesNotCountTowardTheQuorumWithKeys() throws Exception {
    cluster = new GovernanceCluster(directory, ProtocolVersion.LATEST);
    copyTree(cluster.getKeyDirectory(2), directory.resolve("old-keys"));
    cluster.updateMember(2, "--rotate replica");
    cluster.waitUntilActive(2);
    Files.move(cluster.getKeyDirectory(2), directory.resolve("new-keys"));
    Files.move(directory.resolve("old-keys"), cluster.getKeyDirectory(2));
    loseDataDirectories(/* keepsBoundaries= */ true);
    cluster.stopReplica(3);
    Path plan = proposePlan("--ignore-member 3");

    assertThat(submitPlan(plan, "--ignore-member 3 ").err())
        .contains("members [2] lack", "members [3] do not answer");

    Files.move(
        directory.resolve("new-keys"),
        ReplicaKeyring.resolveNextDirectory(cluster.getKeyDirectory(2)));
    submitPlan(plan, "--ignore-member 3 ").assertSuccess();
  }

  /** Bug 1407: the host of a carried promotion is gone. */
  @Test
  void anAbsentPromotedSiteDoesNotCountTowardTheQuorumWithKeys() throws Exception {
    cluster = new GovernanceCluster(directory, ProtocolVersion.LATEST);
    copyTree(cluster.getKeyDirectory(2), directory.resolve("old-keys"));
    cluster.updateMember(2, "--rotate replica");
    cluster.waitUntilActive(2);
    cluster.generateKeys(4);
    cluster.applyChanges("--add-member " + cluster.getKeyDirectory(4) + "/member.json");
    cluster.startReplica(4);
    cluster.waitUntilActive(4);
    cluster.stopReplica(4);
    Files.move(cluster.getKeyDirectory(2), directory.resolve("new-keys"));
    Files.move(directory.resolve("old-keys"), cluster.getKeyDirectory(2));
    loseDataDirectories(/* keepsBoundaries= */ true);

    assertThat(submitPlan(proposePlan(""), "").err())
        .contains("members [2] lack", "names no running process of members [4]");

    FileTrees.deleteTree(cluster.getDataDirectory(4));
    cluster.startReplica(4);
    carryOutPlan(proposePlan(""));
  }

  /** Bug 1407: the restarted voter has its keys, but the plan does not let it vote. */
  @Test
  void aRestartedVoterDoesNotCountTowardTheQuorumWithKeys() throws Exception {
    cluster = new GovernanceCluster(directory, ProtocolVersion.LATEST);
    copyTree(cluster.getKeyDirectory(2), directory.resolve("old-keys"));
    cluster.updateMember(2, "--rotate replica");
    cluster.waitUntilActive(2);
    Files.move(cluster.getKeyDirectory(2), directory.resolve("new-keys"));
    Files.move(directory.resolve("old-keys"), cluster.getKeyDirectory(2));
    loseDataDirectories(/* keepsBoundaries= */ true);
    Path plan = proposePlan("");
    cluster.stopReplica(3);
    cluster.startReplica(3);

    assertThat(submitPlan(plan, "").err())
        .contains("members [2] lack", "names no running process of members [3]");
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1407: submit does not ask a site that only the carried changes list",
      withExceptions = AssertionError.class)
  void aPromotedSiteThatStopsAfterTheDraftDoesNotCountTowardTheQuorumWithKeys() throws Exception {
    cluster = new GovernanceCluster(directory, ProtocolVersion.LATEST);
    rotateReplicaKeys(2, "");
    cluster.generateKeys(4);
    cluster.applyChanges("--add-member " + cluster.getKeyDirectory(4) + "/member.json");
    cluster.startReplica(4);
    cluster.waitUntilActive(4);
    cluster.stopReplica(4);
    restoreOldKeys(2);
    loseDataDirectories(/* keepsBoundaries= */ true);
    FileTrees.deleteTree(cluster.getDataDirectory(4));
    cluster.startReplica(4);
    String files = collectSignatures(proposePlan(""), "");
    cluster.stopReplica(4);

    assertThat(submitUntilChecked(files))
        .contains("members [2] lack", "members [4] do not answer", "leaves no quorum");
  }

  /** Bug 1420. */
  @Test
  void theOldHostOfAMovedMemberDoesNotCountTowardTheQuorumWithKeys() throws Exception {
    cluster = new GovernanceCluster(directory, ProtocolVersion.LATEST);
    rotateReplicaKeys(2, "");
    rotateReplicaKeys(
        1,
        "--peer-address %s --client-address %s"
            .formatted(cluster.findFreeAddress(), cluster.findFreeAddress()));
    restoreOldKeys(1);
    restoreOldKeys(2);
    loseDataDirectories(/* keepsBoundaries= */ true);

    // A refusal for a timeout of member 0 or 3 must not make the test pass.
    assertThat(submitUntilChecked(collectSignatures(proposePlan(""), "")))
        .contains("leaves no quorum", "members [1")
        .doesNotContain("do not answer");
  }

  @Test
  @Timeout(400)
  @ExpectedToFail(
      value = "Bug 1421: the voter keeps the TLS certificate of a rotation that a plan gave up",
      withExceptions = AssertionError.class)
  void anEmptiedVoterJoinsALogThatHasGivenUpTheRotationOfItsKeys() throws Exception {
    cluster = new GovernanceCluster(directory, ProtocolVersion.LATEST);
    rotateReplicaKeys(3, "");
    for (int member : MEMBERS) {
      cluster.waitUntilActive(member);
    }
    List.of(1, 2, 3).forEach(cluster::stopReplica);
    FileTrees.deleteTree(cluster.getDataDirectory(3));

    // With only its new keys, voter 3 cannot start without the boundary. Its client API is down
    // until the log resumes.
    AtomicBoolean isReachable = new AtomicBoolean();
    cluster.setInterceptor(createOutageInterceptor(isReachable));
    cluster.startReplica(3, cluster.getGenesis().members().getFirst().clientAddress());
    cluster.setInterceptor(createOutageInterceptor(new AtomicBoolean(true)));
    restoreOldKeys(3);
    Files.move(
        directory.resolve("new-keys-3"),
        ReplicaKeyring.resolveNextDirectory(cluster.getKeyDirectory(3)));
    cluster.stopReplica(0);
    for (int member : List.of(0, 1, 2)) {
      FileTrees.deleteTree(cluster.getDataDirectory(member));
      DataDirectory.format(cluster.getDataDirectory(member), cluster.getGenesis(), member);
      cluster.startReplica(member);
    }
    String options = "--ignore-member 3 --give-up-changes 1 ";
    submitPlan(proposePlan(options), options).assertSuccess();
    isReachable.set(true);

    ReplicaServer voter = cluster.getServer(3);
    AtomicBoolean needsRestart = new AtomicBoolean();
    Thread.startVirtualThread(
        () ->
            needsRestart.set(
                catchThrowable(voter::awaitTermination) instanceof ReplicaFailureException failure
                    && failure.getCause() instanceof DiscardedEpochException));
    assertThat(
            Polling.waitUntil(
                Duration.ofSeconds(10), () -> voter.getStatus().isActive() || needsRestart.get()))
        .as("voter 3 joins the resumed log, or stops to drop the discarded boundary")
        .isTrue();
  }

  private static ServerInterceptor createOutageInterceptor(AtomicBoolean isReachable) {
    return new ServerInterceptor() {
      @Override
      public <Q, R> ServerCall.Listener<Q> interceptCall(
          ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        if (isReachable.get()) {
          return next.startCall(call, headers);
        }
        call.close(Status.UNAVAILABLE, new Metadata());
        return new ServerCall.Listener<>() {};
      }
    };
  }

  /** Keeps a copy of the replaced keys for {@link #restoreOldKeys}. */
  private void rotateReplicaKeys(int member, String keygenOptions) throws Exception {
    copyTree(cluster.getKeyDirectory(member), directory.resolve("old-keys-" + member));
    cluster.updateMember(member, "--rotate replica " + keygenOptions);
    cluster.waitUntilActive(member);
  }

  private void restoreOldKeys(int member) throws IOException {
    Files.move(cluster.getKeyDirectory(member), directory.resolve("new-keys-" + member));
    Files.move(directory.resolve("old-keys-" + member), cluster.getKeyDirectory(member));
  }

  /**
   * Returns the output of {@code recovery submit}, which is interrupted once it has accepted the
   * plan and waits for the term.
   */
  private String submitUntilChecked(String files) throws Exception {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    String[] arguments = formatRecoveryCommand("submit", 0, "client", files).split(" +");
    Thread command =
        Thread.startVirtualThread(
            () -> Tierlog.createCommandLine().setOut(writer).setErr(writer).execute(arguments));
    try {
      Polling.waitUntil(
          Duration.ofSeconds(60),
          () -> !command.isAlive() || output.toString().contains("the replicas wait"));
      return output.toString();
    } finally {
      command.interrupt();
      command.join();
    }
  }

  /** Bug 1235: the discarded log has never let the second jar apply its record. */
  @Test
  void anUpgradeThatARetroactiveOneHasReplacedIsNotCarried() throws Exception {
    cluster = new GovernanceCluster(directory, ProtocolVersion.LATEST);
    cluster.applyChanges("--application " + RecordingApplication.writeJar(directory));
    try (ClientContext context =
        new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1)) {
      TierlogClient client = context.newClient(0, cluster.readClientKey(0)).connect().join();
      client.getSchema().join();
      client.submit(Bytes.wrap(new byte[] {RecordingApplication.STOPPING_BYTE})).receipt().join();
    }
    cluster.applyChanges("--application " + RecordingApplication.writeJar(directory, "second"));
    cluster.applyChanges(
        "--retroactive --application " + RecordingApplication.writeJar(directory, "third"));
    loseDataDirectories(/* keepsBoundaries= */ true);

    assertThat(runRecovery("propose", 0, "client", "--out " + createPath()).err())
        .contains("cannot carry configuration 2", "--give-up-changes 2");
    signPlan(proposePlan("--give-up-changes 2"), "--give-up-changes 2").assertSuccess();
  }

  /** Bug 1238: {@code submit} writes a receipt's boundaries to a chain file beside it. */
  @Test
  void aSignerLearnsOfAChangeFromAReceiptWithoutBoundaries() throws Exception {
    revokeKey(ProtocolVersion.LATEST);
    Path receipts = directory.resolve("receipts");
    CommandResult.runCommand(
            "submit --genesis %s --member 0 --key %s/client.key --from 0:0 --to 1:0 --amount 1 --receipts %s",
            cluster.getGenesisFile(), cluster.getKeyDirectory(0), receipts)
        .assertSuccess();
    loseDataDirectories(/* keepsBoundaries= */ false);

    try (Stream<Path> files = Files.list(receipts)) {
      Path receipt =
          files.filter(file -> file.toString().endsWith(".json")).findAny().orElseThrow();
      assertThat(signPlan(proposePlan(""), "--boundaries " + receipt).err())
          .contains("expected [configuration 1");
    }
  }

  /** Bug 1236: a first plan gave up configuration 1, and its log has another configuration 1. */
  @Test
  void aKnownRevocationThatCannotFollowTheBackupsNeedsConsent() throws Exception {
    cluster = new GovernanceCluster(directory, ProtocolVersion.LATEST);
    cluster.applyChanges("--parameter bundle_linger_ms=51");
    MEMBERS.forEach(cluster::stopReplica);
    for (int member : MEMBERS) {
      copyTree(cluster.getDataDirectory(member), directory.resolve("backup-" + member));
    }
    for (int member : MEMBERS) {
      cluster.startReplica(member);
    }
    loseDataDirectories(/* keepsBoundaries= */ true);
    submitPlan(proposePlan("--give-up-changes 1"), "--give-up-changes 1 ").assertSuccess();
    cluster.updateMember(3, "--rotate client --retire-client-keys");
    MEMBERS.forEach(cluster::stopReplica);
    for (int member : MEMBERS) {
      FileTrees.deleteTree(cluster.getDataDirectory(member));
      Files.move(directory.resolve("backup-" + member), cluster.getDataDirectory(member));
      cluster.startReplica(member);
    }

    assertThat(runRecovery("propose", 0, "client", "--out " + createPath()).err())
        .contains("cannot follow", "--give-up-changes 1");
    signPlan(proposePlan("--give-up-changes 1"), "--give-up-changes 1").assertSuccess();
  }

  private void waitUntilStateIsCertified() throws IOException {
    try (ClientContext context =
        new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1)) {
      context
          .newClient(0, cluster.readClientKey(0))
          .connect()
          .join()
          .getBalance(new AccountId(0, 0))
          .join();
    }
  }

  private static String formatRecordOption(Path proposal) {
    return "--record %1$s,%1$s-signature-0,%1$s-signature-1,%1$s-signature-2".formatted(proposal);
  }

  @Test
  void aPlanOfVersionFourIsRefusedUnlessItsMembersGiveTheChangesUp() throws Exception {
    revokeKey(4);
    loseDataDirectories(/* keepsBoundaries= */ true);

    assertThat(runRecovery("propose", 0, "client", "--out " + createPath()).err())
        .contains("needs protocol version 5", "--give-up-changes 1");
    signPlan(proposePlan("--give-up-changes 1"), "--give-up-changes 1").assertSuccess();
  }

  private void revokeKey(int protocolVersion) throws IOException {
    cluster = new GovernanceCluster(directory, protocolVersion);
    stolenKey = cluster.readClientKey(3);
    cluster.updateMember(3, "--rotate client --retire-client-keys");
  }

  private void loseDataDirectories(boolean keepsBoundaries) throws Exception {
    for (int member : MEMBERS) {
      cluster.waitUntilActive(member);
    }
    MEMBERS.forEach(cluster::stopReplica);
    for (int member : MEMBERS) {
      FileTrees.deleteTree(cluster.getDataDirectory(member));
      DataDirectory.format(cluster.getDataDirectory(member), cluster.getGenesis(), member);
      if (!keepsBoundaries) {
        Files.move(
            directory.resolve(
                "boundaries-" + member + "-" + cluster.getGenesis().computeClusterId().toHex()),
            directory.resolve("copy-" + member + ".chain"));
      }
    }
    for (int member : MEMBERS) {
      cluster.startReplica(member);
    }
  }

  private void carryOutPlan(Path plan) {
    submitPlan(plan, "").assertSuccess();
  }

  private CommandResult submitPlan(Path plan, String options) {
    return runRecovery("submit", 0, "client", options + collectSignatures(plan, options));
  }

  /** Returns the names of the plan file and of a quorum's signature files, separated by spaces. */
  private String collectSignatures(Path plan, String options) {
    String files = plan.toString();
    for (int member = 0; member < 3; member++) {
      Path signature = createPath();
      runRecovery("sign", member, "vote", options + "--out " + signature + " " + plan)
          .assertSuccess();
      files += " " + signature;
    }
    return files;
  }

  private Path proposePlan(String options) {
    Path plan = createPath();
    runRecovery("propose", 0, "client", (options + " --out " + plan).strip()).assertSuccess();
    return plan;
  }

  private CommandResult signPlan(Path plan, String options) {
    return runRecovery(
        "sign", 1, "vote", (options + " --out " + createPath() + " " + plan).strip());
  }

  private Path createPath() {
    return directory.resolve("file-" + fileCount++);
  }

  private CommandResult runRecovery(String command, int member, String keyKind, String arguments) {
    return CommandResult.runCommand(
        "%s", formatRecoveryCommand(command, member, keyKind, arguments));
  }

  private String formatRecoveryCommand(
      String command, int member, String keyKind, String arguments) {
    return "recovery %s --genesis %s --member %d --key %s/%s.key --give-up-from-index 0 %s"
        .formatted(
            command,
            cluster.getGenesisFile(),
            member,
            cluster.getKeyDirectory(member),
            keyKind,
            arguments);
  }
}
