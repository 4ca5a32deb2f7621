package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/** Bug 221: the client has the boundaries of a log that a plan has discarded. */
class DiscardedBoundaryTest extends ClientTestBase {
  private static final int HOLDER = 0;
  private static final int RESUMED = 7;

  @ParameterizedTest
  @CsvSource({"0, 1, 0", "0, 1, 3", "5, 1, 0", "5, 4, 0", "5, 2, 6", "1, 9, 1"})
  void theResumedLogsBoundariesWinInEitherOrder(int keptCount, int discardedCount, int laterCount) {
    endEpochs(keptCount);
    FakeLog backup = cluster.copyLog();
    endEpochs(discardedCount);
    cluster.resumeLog(backup, 7, 1);
    endEpochs(laterCount);
    assertThat(fetchBoundaries(HOLDER)).hasSize(keptCount + discardedCount);

    assertThat(fetchBoundaries(RESUMED)).isEqualTo(cluster.getLog().getBoundaries());
    assertThat(fetchBoundaries(HOLDER)).isEqualTo(cluster.getLog().getBoundaries());
  }

  /** They may only lag, and a client that dropped the boundary would accept revoked keys again. */
  @Test
  void replicasOfTheSameTermCannotTakeABoundaryBack() {
    FakeLog backup = cluster.copyLog();
    endEpochs(1);
    cluster.restoreLog(backup, 1);
    fetchBoundaries(HOLDER);

    assertThat(fetchBoundaries(RESUMED)).hasSize(1);
  }

  /** Bug 221: only a committed nonce tells the resumed replicas from ones that lag. */
  @Test
  void theResumedLogsBoundariesWinAfterAPlanWithoutTerms() throws Exception {
    restartWithVersion(2);
    FakeLog backup = cluster.copyLog();
    endEpochs(1);
    cluster.stopLog();
    cluster.restoreLog(backup, 1);
    assertThat(fetchBoundaries(HOLDER)).hasSize(1);

    assertThat(FreshEpochFetcher.fetchCurrent(context.getEpochs())).isTrue();

    assertThat(fetchBoundaries(RESUMED)).isEqualTo(cluster.getLog().getBoundaries());
    assertThat(fetchBoundaries(HOLDER)).isEqualTo(cluster.getLog().getBoundaries());
  }

  /** Bug 1260: the resumed log's record has the number of the discarded one. */
  @Test
  void aCorrectReplicaReplacesAChainThatALiarHasJoinedFromTwoLogs() throws Exception {
    fetchJoinedChain(() -> endEpochs(1));

    assertThat(fetchBoundaries(RESUMED)).isEqualTo(cluster.getLog().getBoundaries());
    assertThat(fetchBoundaries(HOLDER)).isEqualTo(cluster.getLog().getBoundaries());
    assertThat(context.getConfiguration().getMember(1))
        .isEqualTo(cluster.getGenesis().members().get(1));
  }

  /** Bug 1140: the liar stops before the first boundary of version 5, which would expose it. */
  @Test
  void aLiarCannotReplaceARecordByADiscardedOneWithTheSameNumber() throws Exception {
    fetchJoinedChain(() -> cluster.replaceClientKey(2, FakeCluster.getClientSecret(10)));
    upgradeToBoundRecords();
    fetchFromLiar();

    assertThat(fetchBoundaries(RESUMED)).isEqualTo(cluster.getLog().getBoundaries());
    fetchFromLiar();
    assertThat(context.getConfiguration())
        .isEqualTo(cluster.getLog().getLatest().epoch.getConfiguration());
  }

  @Test
  @ExpectedToFail(
      value =
          "Bug 1140: before version 5, no certificate tells which of two records a log has kept",
      withExceptions = AssertionError.class)
  void aLiarCannotReplaceARecordBeforeVersion5() throws Exception {
    fetchJoinedChain(() -> cluster.replaceClientKey(2, FakeCluster.getClientSecret(10)));

    assertThat(fetchBoundaries(RESUMED)).isEqualTo(cluster.getLog().getBoundaries());
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1413: votes of version 5 sign the earlier proposals, but not their boundaries",
      withExceptions = AssertionError.class)
  void aLiarCannotReplaceTheBoundaryOfARepeatedProposal() throws Exception {
    fetchJoinedChain(
        () -> {
          cluster.commitBundle("1:0:0", "resumed");
          cluster.replaceClientKey(1, FakeCluster.getClientSecret(9));
        });
    upgradeToBoundRecords();
    fetchFromLiar();

    assertThat(fetchBoundaries(RESUMED).getFirst().checkpoint().logSize()).isOne();
  }

  @Test
  void aClientWithAJoinedChainGetsReceiptsWithTheResumedLogsBoundaries() throws Exception {
    fetchJoinedChain(() -> cluster.replaceClientKey(2, FakeCluster.getClientSecret(10)));
    upgradeToBoundRecords();
    fetchFromLiar();

    assertClientRecovers();
  }

  @Test
  void aClientWithALongerDiscardedChainGetsReceiptsWithTheResumedLogsBoundaries() throws Exception {
    restartWithVersion(2);
    FakeLog backup = cluster.copyLog();
    cluster.replaceClientKey(1, FakeCluster.getClientSecret(9));
    endEpochs(8);
    cluster.stopLog();
    cluster.restoreLog(backup, 1);
    upgradeToBoundRecords();
    cluster.getLog().commitEmptyBlocks(30);
    assertThat(fetchBoundaries(HOLDER)).hasSize(9);

    assertClientRecovers();
  }

  /** Bug 1140: the receipt is of the first epoch of version 5, so it has no boundary of that. */
  @Test
  void aReceiptOfVersion5IsInvalidWithADiscardedRecord() throws Exception {
    restartWithVersion(2);
    FakeLog backup = cluster.copyLog();
    cluster.replaceClientKey(1, FakeCluster.getClientSecret(9));
    OrderCertificate discarded = cluster.getLog().getBoundaries().getFirst();
    cluster.restoreLog(backup, 0);
    cluster.replaceClientKey(2, FakeCluster.getClientSecret(10));
    activateBoundRecords();
    ReceiptFile genuine = saveText(connectFifoClient(), "a").toFile();
    List<OrderCertificate> boundaries = new ArrayList<>(genuine.epochBoundaries());
    boundaries.set(0, discarded);
    ReceiptVerifier verifier = new ReceiptVerifier(cluster.getGenesis(), FakeCluster.CRYPTO);

    assertThatThrownBy(() -> verifier.verifyReceipt(genuine.withBoundaries(boundaries)))
        .hasMessageContaining("not a quorum's commit");
    assertThat(verifier.verifyReceipt(genuine).getIndex()).isZero();
  }

  /** Bug 1366: the later boundary gives the receipt's epoch its true committees. */
  @Test
  void aReceiptIsInvalidWithARecordThatAPlanWithATermHasDiscarded() throws Exception {
    FakeLog backup = cluster.copyLog();
    cluster.replaceClientKey(1, FakeCluster.getClientSecret(9));
    OrderCertificate discarded = cluster.getLog().getBoundaries().getFirst();
    cluster.resumeLog(backup, 7, 0);
    endEpochs(1);
    ReceiptFile genuine = saveText(connectFifoClient(), "a").toFile();
    List<OrderCertificate> boundaries = new ArrayList<>(genuine.epochBoundaries());
    boundaries.set(0, discarded);
    ReceiptVerifier verifier = new ReceiptVerifier(cluster.getGenesis(), FakeCluster.CRYPTO);

    assertThatThrownBy(() -> verifier.verifyReceipt(genuine.withBoundaries(boundaries)))
        .hasMessageContaining("discarded an epoch boundary");
    assertThat(verifier.verifyReceipt(genuine).getIndex()).isZero();
  }

  /** Bug 1365: all vote keys are rotated, and a thief of the old ones repeats the last boundary. */
  @Test
  void aThiefOfRetiredKeysCannotContinueTheLatestBoundary() throws Exception {
    restartWithVersion(2);
    FakeLog forged = cluster.copyLog();
    cluster.rotateVoteKeys();
    Epoch rotated = cluster.getLog().getLatest().epoch;
    Checkpoint latest =
        new Checkpoint(1, 9, 9, 0, Hash.ZERO, 0, Hash.ZERO, new NextEpoch(Hash.ZERO));
    context.getEpochs().addBoundary(cluster.getLog().getBoundaries().getFirst());
    // The test holds no new key, and the client compares only the checkpoint.
    context.getEpochs().addVerifiedBoundaries(List.of(FakeLog.signOrder(rotated, latest, 6)));
    forged.endEpoch();
    forged.commitBoundary(latest);
    forged.endEpoch();
    cluster.getReplica(HOLDER).log = forged;

    fetchFromLiar();
    cluster.getReplica(HOLDER).readCount.set(0);
    fetchBoundaries(HOLDER);

    assertThat(context.getConfiguration()).isEqualTo(rotated.getConfiguration());
    assertThat(cluster.getReplica(HOLDER).readCount)
        .as("calls of a complete download, which gets one forged boundary in each")
        .hasValueGreaterThan(forged.getBoundaries().size());
  }

  private void assertClientRecovers() throws Exception {
    TierlogClient client = newClient().setStreams(0, 1).setReadTimeoutMs(20_000).connect().join();

    assertThat(saveText(client, "a").getBoundaries()).isEqualTo(cluster.getLog().getBoundaries());
  }

  private void activateBoundRecords() {
    while (cluster.getLog().getLatest().epoch.getConfiguration().version()
        < ProtocolVersion.BOUND_RECORDS) {
      cluster.activateNextVersion();
    }
  }

  /** Replicas end the first epoch of that version after a few blocks. */
  private void upgradeToBoundRecords() {
    activateBoundRecords();
    endEpochs(1);
  }

  /** The download may end with an invalid boundary, or time out on a loaded machine. */
  private void fetchFromLiar() {
    for (int attempt = 0; attempt < 5; attempt++) {
      BoundaryFetcher.fetchBoundaries(
          context.getEpochs(), cluster.getGenesis().members().get(HOLDER).clientAddress());
    }
  }

  /** A plan without a term discards the record that ends epoch 0, which the liar still serves. */
  private void fetchJoinedChain(Runnable endFirstResumedEpoch) throws Exception {
    restartWithVersion(2);
    FakeLog backup = cluster.copyLog();
    cluster.replaceClientKey(1, FakeCluster.getClientSecret(9));
    OrderCertificate discarded = cluster.getLog().getBoundaries().getFirst();
    cluster.restoreLog(backup, 0);
    endFirstResumedEpoch.run();
    endEpochs(2);
    cluster.activateNextVersion();
    cluster.getReplica(HOLDER).firstBoundary = discarded;
    while (context.getEpochs().getLatestEpoch().getNumber() < 3) {
      assertThat(Thread.interrupted()).isFalse();
      BoundaryFetcher.fetchBoundaries(
          context.getEpochs(), cluster.getGenesis().members().get(HOLDER).clientAddress());
    }
  }

  @Test
  void aLaterPlanWinsThatHasKeptWhatAnEarlierOneDiscarded() {
    FakeLog earlyBackup = cluster.copyLog();
    endEpochs(3);
    FakeLog lateBackup = cluster.copyLog();
    cluster.resumeLog(earlyBackup, 7, 0);
    fetchBoundaries(HOLDER);

    cluster.resumeLog(lateBackup, 8, 1);

    assertThat(fetchBoundaries(RESUMED)).isEqualTo(cluster.getLog().getBoundaries());
  }

  @Test
  void aRunningClientGetsReceiptsWithTheResumedLogsBoundaries() throws Exception {
    cluster.commitBundle("1:0:0", "kept");
    FakeLog backup = cluster.copyLog();
    cluster.replaceClientKey(1, FakeCluster.getClientSecret(9));
    endEpochs(2);
    TierlogClient client = newClient().setStreams(0, 1).setReadTimeoutMs(20_000).connect().join();

    cluster.resumeLog(backup, 7, 0);
    client.refreshFloor().join();

    assertThat(context.getConfiguration().number()).isZero();
    assertThat(saveText(client, "a").getBoundaries()).isEqualTo(cluster.getLog().getBoundaries());
    assertThat(client.findBlock(0).join().endIndex()).isOne();
  }

  @Test
  void aLaggingReplicaCostsFewCalls() {
    endEpochs(20);
    cluster.getReplica(HOLDER).log = cluster.copyLog();
    endEpochs(10);
    fetchBoundaries(RESUMED);

    assertThat(fetchBoundaries(HOLDER)).hasSize(30);
    assertThat(cluster.getReplica(HOLDER).readCount).hasValueLessThan(9);
  }

  private void endEpochs(int count) {
    for (int index = 0; index < count; index++) {
      cluster.endEpoch();
    }
  }

  private List<OrderCertificate> fetchBoundaries(int replica) {
    EpochChain epochs = context.getEpochs();
    // A call may time out on a loaded machine.
    while (!BoundaryFetcher.fetchBoundaries(
        epochs, cluster.getGenesis().members().get(replica).clientAddress())) {
      assertThat(Thread.interrupted()).isFalse();
      cluster.getReplica(replica).readCount.set(0);
    }
    return epochs.getBoundaries(epochs.getLatestEpoch().getNumber());
  }
}
