package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** Bugs 170 and 332: a bundle from before a recovery plan stayed valid. */
class RevokedBundleTest extends ClientTestBase {
  private static final long TERM = 7;

  @ParameterizedTest
  @CsvSource({
    "256, 0, false",
    "511, 6, false",
    "256, 7, true",
    "256, 8, true",
    "256, -1, true",
    "255, 0, true",
    "512, 0, true"
  })
  void underVersion3APlanRevokesOnlyTheEarlierBundlesOfGateways(
      int stream, long writerId, boolean isValid) throws Exception {
    restartWithVersion(3);
    RetryToken token = new RetryToken(new InstructionId(0, stream, 0), writerId);
    VerifiedBundle bundle =
        VerifiedBundle.verify(cluster.createBundle(token, "a"), cluster.getLog().getLatest().epoch);

    cluster.startTerm(TERM);

    Epoch resumed = cluster.getLog().getLatest().epoch;
    assertThat(bundle.isAuthorized(resumed)).isEqualTo(isValid);
    assertThat(bundle.getSummary().findFault(resumed) == null).isEqualTo(isValid);
  }

  @Test
  void aRevokedBundleFailsAndTheClientLearnsTheTerm() throws Exception {
    TierlogClient client = newClient().setStreams(0, 0).connect().join();
    cluster.startTerm(TERM);

    assertThatThrownBy(() -> saveInTerm(client, 0)).hasMessageContaining("revoked");

    assertThat(context.getVerifier().getLatestTerm()).isEqualTo(TERM);
    assertThat(saveInTerm(client, TERM).getIndex()).isZero();
    assertThat(getOwnReplica().arrivals).hasSize(2);
  }

  @Test
  void aLiarCannotRevokeABundle() throws Exception {
    TierlogClient client = newClient().setStreams(0, 0).connect().join();
    getOwnReplica().behavior = FakeReplica.Behavior.FALSE_INVALID;

    assertThat(saveInTerm(client, 0).getIndex()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 255, 256, 511, 512, 1023})
  void aPlanRevokesEarlierBundlesOnEveryStream(int stream) {
    VerifiedBundle bundle =
        VerifiedBundle.verify(
            cluster.createBundle(FakeCluster.createToken("0:" + stream + ":0"), "a"),
            cluster.getLog().getLatest().epoch);

    cluster.startTerm(TERM);

    Epoch resumed = cluster.getLog().getLatest().epoch;
    assertThat(bundle.isAuthorized(resumed)).isFalse();
    assertThat(bundle.getSummary().findFault(resumed)).contains("revoked");
  }

  @Test
  void aPlainSubmissionIsSignedAgainForTheNewTerm() throws Exception {
    TierlogClient client = connectFifoClient();
    cluster.startTerm(TERM);

    assertThat(saveText(client, "a").getIndex()).isZero();
    assertThat(getOwnReplica().arrivals)
        .extracting(arrival -> arrival.header().term())
        .containsExactly(0L, TERM);
  }

  @Test
  void aRecordedTokenIsSignedForTheNewTermOnlyByALaterRetry() throws Exception {
    TierlogClient client = connectFifoClient();
    Bytes instruction = Bytes.encodeUtf8("a");
    PreparedSubmission prepared = client.prepare(instruction);
    cluster.startTerm(TERM);
    client.refreshFloor().get();

    assertThatThrownBy(prepared.send()::get).hasCauseInstanceOf(RevokedException.class);
    assertThat(cluster.getLog().getLogSize()).isZero();
    assertThat(client.retry(prepared.getRetryToken(), instruction).get().getIndex()).isZero();
  }

  @Test
  void aRetryFromBeforeThePlanIsNotSignedAgain() {
    TierlogClient client = connectFifoClient();
    cluster.setRefusingBundles(true);
    CompletableFuture<Receipt> retry =
        client.retry(FakeCluster.createToken("0:0:0"), Bytes.encodeUtf8("a"));
    cluster.startTerm(TERM);
    cluster.setRefusingBundles(false);

    assertThatThrownBy(retry::get).hasCauseInstanceOf(RevokedException.class);
    assertThat(cluster.getLog().getLogSize()).isZero();
  }

  @Test
  void aSubmissionWhoseRetryHasLostAConflictIsNotSignedAgain() {
    TierlogClient client = connectFifoClient();
    FakeLog backup = cluster.copyLog();
    getOwnReplica().remainingRefusals.set(Integer.MAX_VALUE);
    Submission original = client.submit(Bytes.encodeUtf8("loser"));
    cluster.commitBundle("0:0:0", "winner");
    // A retry with equal bytes would be attached, and the original would have its conflict too.
    assertThatThrownBy(client.retry(original.retryToken(), Bytes.encodeUtf8("other"))::get)
        .hasCauseInstanceOf(ConflictException.class);

    cluster.resumeLog(backup, TERM, 0);
    getOwnReplica().remainingRefusals.set(0);

    assertThatThrownBy(original.receipt()::get).hasCauseInstanceOf(RevokedException.class);
    assertThat(cluster.getLog().getLogSize()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBundleInFlightAtTheActivationOfVersion4IsOrderedOnce(boolean isOrderedBefore)
      throws Exception {
    restartWithVersion(3);
    TierlogClient client = connectFifoClient();
    PreparedSubmission prepared = client.prepare(Bytes.encodeUtf8("a"));
    Bundle oldBundle = cluster.createBundle(prepared.getRetryToken(), "a");
    if (isOrderedBefore) {
      cluster.getLog().commitBlock(List.of(oldBundle));
    }
    cluster.activateNextVersion();

    Receipt receipt = prepared.send().get();

    assertThat(receipt.getRetryToken()).isEqualTo(prepared.getRetryToken());
    assertThat(cluster.getLog().getLogSize()).isOne();
    assertThat(getOwnReplica().arrivals)
        .extracting(arrival -> arrival.header().term())
        .containsExactly(BundleHeader.NO_TERM, 0L);
    assertThatThrownBy(() -> VerifiedBundle.verify(oldBundle, cluster.getLog().getLatest().epoch))
        .hasMessageContaining("format of protocol version 4");
  }

  @Test
  void aSubmissionSurvivesAPlanThatDiscardsTheActivation() throws Exception {
    restartWithVersion(3);
    FakeLog backup = cluster.copyLog();
    cluster.activateNextVersion();
    TierlogClient client = connectFifoClient();

    cluster.resumeLog(backup, TERM, 0);

    assertThat(saveText(client, "a").getIndex()).isZero();
  }

  /** Bug 1136. */
  @Test
  void aSubmissionNamesThePlanThatHasShortenedItsStreamUntilTheGapIsRepeated() throws Exception {
    TierlogClient client = connectFifoClient();
    FakeLog backup = cluster.copyLog();
    Receipt dropped = saveText(client, "dropped");
    cluster.resumeLog(backup, TERM, 0);
    Bytes next = Bytes.encodeUtf8("next");

    Submission pending = client.submit(next);

    assertThatThrownBy(() -> pending.receipt().get(20, TimeUnit.SECONDS))
        .hasCauseInstanceOf(RevokedException.class);
    assertThatThrownBy(() -> client.submit(next)).hasMessageContaining("0:0:0");
    var repeated = client.retry(dropped.getRetryToken(), dropped.getInstruction());
    var _ = client.retry(pending.retryToken(), next);
    assertThat(saveText(client, "last").getIndex()).isEqualTo(2);
    assertThat(repeated.get().getIndex()).isZero();
  }

  /** Bug 1212. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSubmissionNamesASecondPlanThatHasDroppedTheRepeatedInstruction(boolean isRepetitionSaved)
      throws Exception {
    TierlogClient client = connectFifoClient();
    FakeLog backup = cluster.copyLog();
    Receipt dropped = saveText(client, "dropped");
    cluster.resumeLog(backup, TERM, 0);
    Bytes next = Bytes.encodeUtf8("next");
    assertThatThrownBy(client.retry(dropped.getRetryToken(), dropped.getInstruction())::get)
        .hasCauseInstanceOf(RevokedException.class);
    FakeLog secondBackup = cluster.copyLog();
    cluster.setRefusingBundles(!isRepetitionSaved);
    var repeated = client.retry(dropped.getRetryToken(), dropped.getInstruction());
    if (isRepetitionSaved) {
      repeated.get();
    }

    cluster.resumeLog(secondBackup, TERM + 1, 0);
    cluster.setRefusingBundles(false);

    assertThatThrownBy(() -> client.submit(next).receipt().get(20, TimeUnit.SECONDS))
        .hasMessageContaining("recovery plan of term " + (TERM + 1));
    assertThatThrownBy(() -> client.submit(next)).hasMessageContaining("0:0:0");
  }

  /** Bug 1137. */
  @Test
  void aSubmissionFailsOnceItsKeyIsRetired() throws Exception {
    TierlogClient client = connectFifoClient();
    saveText(client, "a");
    cluster.replaceClientKey(0, FakeCluster.createHash("next key").toBytes());

    assertThatThrownBy(
            () -> client.submit(Bytes.encodeUtf8("b")).receipt().get(20, TimeUnit.SECONDS))
        .hasMessageContaining("no longer a client key");
  }

  /** Bug 1213. */
  @Test
  void aSubmissionNamesTheGapThatARetiredKeyHasLeftUntilItIsRepeated() throws Exception {
    TierlogClient client = connectFifoClient();
    saveText(client, "a");
    cluster.replaceClientKey(0, FakeCluster.createHash("next key").toBytes());
    Bytes instruction = Bytes.encodeUtf8("b");
    Submission failed = client.submit(instruction);
    assertThatThrownBy(() -> failed.receipt().get(20, TimeUnit.SECONDS))
        .hasMessageContaining("no longer a client key");

    cluster.replaceClientKey(0, FakeCluster.getClientSecret(0));

    assertThatThrownBy(() -> client.submit(instruction)).hasMessageContaining("0:0:1");
    var repeated = client.retry(failed.retryToken(), instruction);
    assertThat(saveText(client, "c").getIndex()).isEqualTo(2);
    assertThat(repeated.get().getIndex()).isOne();
  }

  /** Bug 1268. No caller has a token of the instructions that were closed unsent. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRetryAlsoRepeatsTheEmptyInstructionsBesideIt(boolean isKeyRetired) throws Exception {
    TierlogClient client = connectFifoClient();
    saveText(client, "kept");
    FakeLog backup = cluster.copyLog();
    if (isKeyRetired) {
      cluster.replaceClientKey(0, FakeCluster.createHash("next key").toBytes());
    }
    Bytes instruction = Bytes.encodeUtf8("a");
    List<Submission> submissions = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      client.prepare(instruction).close();
      submissions.add(client.submit(instruction));
    }
    client.prepare(instruction).close();
    submissions.forEach(submission -> submission.receipt().exceptionally(_ -> null).join());
    if (isKeyRetired) {
      cluster.replaceClientKey(0, FakeCluster.getClientSecret(0));
    } else {
      while (client.lookUp(new InstructionId(0, 0, 5)).join().isEmpty()) {
        Thread.sleep(10);
      }
      cluster.resumeLog(backup, TERM, 0);
      cluster.commitBundle("1:0:0", "a", "b", "c", "d", "e");
    }
    client.refreshFloor().join();

    for (Submission submission : submissions) {
      client.retry(submission.retryToken(), instruction).get(20, TimeUnit.SECONDS);
    }

    assertThat(client.submit(instruction).receipt().get(20, TimeUnit.SECONDS).getId().sequence())
        .isEqualTo(6);
  }

  @Test
  void aClientCannotAssignIdentifiersOnAGatewaysStreams() {
    assertThatThrownBy(() -> newClient().setStreams(255, 2))
        .hasMessageContaining("reserved for gateways");
  }

  private static Receipt saveInTerm(TierlogClient client, long term) throws Exception {
    RetryToken token = new RetryToken(new InstructionId(0, 256, 0), 0);
    return client.submitBundle(token, List.of(Bytes.encodeUtf8("a")), term).getFirst().get();
  }
}
