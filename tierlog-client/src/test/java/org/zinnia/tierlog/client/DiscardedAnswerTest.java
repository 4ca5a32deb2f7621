package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client runs through a recovery plan that discards its receipt. */
class DiscardedAnswerTest extends ClientTestBase {
  private final AtomicLong clockMs = new AtomicLong();
  private FakeLog backup;
  private TierlogClient client;
  private Receipt receipt;

  @BeforeEach
  void saveAfterBackup() throws Exception {
    backup = cluster.copyLog();
    client = newClient().setStreams(0, 1).setLeaseClock(clockMs::get).connect().join();
    receipt = saveText(client, "discarded");
  }

  /** Bug 136. */
  @ParameterizedTest
  @ValueSource(strings = {"lookUp", "getOutcome", "follow", "retry", "submitBundle"})
  void noAnswerIsTakenFromALogThatCommitsNoNonce(String method) throws Exception {
    cluster.getLog().isStopped = true;
    clockMs.addAndGet(FreshnessLease.DURATION_MS);
    int initialCount = countNonces();

    CompletableFuture<?> answer = callMethod(method);

    while (!answer.isDone() && countNonces() < initialCount + 3) {
      Thread.sleep(5);
    }
    assertThat(answer).isNotDone();
    cluster.getLog().isStopped = false;
    answer.get();
  }

  /** Bug 320: a call that had started within the lease stayed covered for ever. */
  @ParameterizedTest
  @ValueSource(strings = {"lookUp", "follow", "retry", "submitBundle", "submit"})
  void aPendingCallTakesNoAnswerAfterTheLeaseHasEnded(String method) throws Exception {
    // Ends the open Submit call, which an inactive FakeReplica would still serve.
    client.close();
    client = newClient().setStreams(0, 1).setLeaseClock(clockMs::get).connect().join();
    List<FakeReplica> replicas =
        IntStream.range(0, FakeCluster.MEMBER_COUNT).mapToObj(cluster::getReplica).toList();
    replicas.forEach(replica -> replica.behavior = FakeReplica.Behavior.NOT_ACTIVE);
    replicas.forEach(replica -> replica.statusCount.set(0));
    CompletableFuture<?> answer = callMethod(method);
    while (replicas.stream().allMatch(replica -> replica.statusCount.get() == 0)) {
      Thread.sleep(5);
    }
    cluster.getLog().isStopped = true;
    clockMs.addAndGet(FreshnessLease.DURATION_MS);
    int initialCount = countNonces();

    replicas.forEach(replica -> replica.behavior = FakeReplica.Behavior.CORRECT);

    while (!answer.isDone() && countNonces() < initialCount + 3) {
      Thread.sleep(5);
    }
    assertThat(answer).isNotDone();
    cluster.getLog().isStopped = false;
    answer.get();
  }

  /** Bug 136. */
  @Test
  void aClientLeavesItsOwnReplicaForTheResumedLog() {
    cluster.getLog().isStopped = true;
    cluster.resumeLog(backup, 7, 1);
    cluster.commitBundle("1:0:0", "resumed");
    clockMs.addAndGet(FreshnessLease.DURATION_MS);

    assertThat(getTexts(client.readRange(0, 1).join().entries())).containsExactly("resumed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"lookUp", "getOutcome", "follow", "refreshFloor"})
  void aReadNamesThePlanThatHasLeftTheLogBelowTheFloor(String method) {
    cluster.resumeLog(backup, 7, 0);
    clockMs.addAndGet(FreshnessLease.DURATION_MS);

    assertThatThrownBy(callMethod(method)::get).hasCauseInstanceOf(DiscardedFloorException.class);
  }

  @Test
  void concurrentReadsShareOneRenewal() {
    clockMs.addAndGet(FreshnessLease.DURATION_MS);
    int initialCount = countNonces();

    IntStream.range(0, 20)
        .mapToObj(_ -> client.readRange(0, 1))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(countNonces()).isEqualTo(initialCount + 1);
  }

  /** Bug 136: until then, a discarded log that a quorum still extends looks like the only log. */
  @Test
  void aClientThatHasSeenThePlansBoundaryRefusesEvenACommittingQuorumOfHolders() {
    cluster.resumeLog(backup, 7, FakeCluster.MEMBER_COUNT);
    TierlogClient reader = newClient().setReadTimeoutMs(2000).createStatusClient();

    assertThat(reader.lookUp(receipt.getId()).join()).as("before the boundary").isPresent();

    backup.getBoundaries().forEach(context.getEpochs()::addBoundary);

    assertThatThrownBy(() -> reader.lookUp(receipt.getId()).join())
        .hasCauseInstanceOf(TierlogException.class);
  }

  /** Bug 261. */
  @Test
  void aFollowerDoesNotSkipTheEntriesThatReplaceDiscardedOnes() {
    LogFollower follower = client.follow(0);
    assertThat(getTexts(follower.readNextPage().join().entries())).containsExactly("discarded");
    resumeAtOtherReplica(backup);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> follower.readNextPage().join())
          .hasMessageContaining("entries below index 1 may have changed");
    }
  }

  @Test
  void aFollowerContinuesAfterAPlanThatKeptItsEntries() {
    LogFollower follower = client.follow(0);
    follower.readNextPage().join();
    resumeAtOtherReplica(cluster.copyLog());

    assertThat(getTexts(follower.readNextPage().join().entries())).containsExactly("a", "b");
  }

  private void resumeAtOtherReplica(FakeLog kept) {
    cluster.resumeLog(kept, 7, 0);
    cluster.commitBundle("1:0:0", "a", "b");
    client.setReadReplica(1);
  }

  private CompletableFuture<?> callMethod(String method) {
    return switch (method) {
      case "lookUp" -> client.lookUp(receipt.getId());
      case "refreshFloor" -> client.refreshFloor();
      case "getOutcome" -> client.getOutcome(receipt.getIndex());
      case "follow" -> client.follow(0).readNextPage();
      case "submit" -> client.prepare(receipt.getInstruction()).send();
      case "retry" -> client.retry(receipt.getRetryToken(), receipt.getInstruction());
      default ->
          client
              .submitBundle(receipt.getRetryToken(), List.of(receipt.getInstruction()))
              .getFirst();
    };
  }

  private int countNonces() {
    return IntStream.range(0, FakeCluster.MEMBER_COUNT)
        .map(member -> cluster.getReplica(member).nonceLeaves.size())
        .sum();
  }
}
