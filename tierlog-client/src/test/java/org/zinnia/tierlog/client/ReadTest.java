package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.tierlog.client.FakeReplica.Behavior;
import org.zinnia.tierlog.client.failover.ReplicaRanking;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.BlockOutcomes;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.proof.BlockBounds;
import org.zinnia.tierlog.protocol.proof.WireBytes;

class ReadTest extends ClientTestBase {
  private static final List<String> TEXTS = List.of("a", "b", "c", "d", "e", "f", "g");

  /** Commits {@link #TEXTS} in two blocks; one run skips a duplicate. */
  private TierlogClient connectReader() {
    cluster.commitBundle("1:0:0", "a", "b");
    cluster
        .getLog()
        .commitBlock(
            List.of(
                cluster.createBundle(FakeCluster.createToken("1:0:1"), "duplicate", "c", "d"),
                cluster.createBundle(FakeCluster.createToken("2:5:0"), "e"),
                cluster.createBundle(FakeCluster.createToken("3:0:0"), "f", "g")));
    return newClient().setStreams(0, 0).connect().join();
  }

  @Test
  void everyRangeReturnsExactlyItsEntries() throws Exception {
    TierlogClient client = connectReader();

    for (int first = 0; first <= TEXTS.size(); first++) {
      for (int count = 1; count <= TEXTS.size(); count++) {
        LogPage page = client.readRange(first, count).get();
        assertThat(getTexts(page.entries()))
            .isEqualTo(TEXTS.subList(first, Math.min(first + count, TEXTS.size())));
        assertThat(page.checkpoint().logSize()).isEqualTo(TEXTS.size());
      }
    }
    assertThat(client.readRange(2, 1).get().entries())
        .containsExactly(new LogEntry(2, new InstructionId(1, 0, 2), Bytes.encodeUtf8("c")));
  }

  @ParameterizedTest
  @EnumSource(names = {"WRONG_INDEX", "ALTERED_PAYLOAD", "OMITTED_ENTRIES", "STALE", "NOT_ACTIVE"})
  void falseRangeIsReadAgainFromAnotherReplica(Behavior lie) throws Exception {
    TierlogClient client = connectReader();
    assertThat(client.readRange(0, 1).get().replica()).isZero();
    getOwnReplica().behavior = lie;

    LogPage page = client.readRange(0, 100).get();

    assertThat(getTexts(page.entries())).isEqualTo(TEXTS);
    assertThat(page.replica()).isNotZero();
  }

  @Test
  void newReaderDoesNotAcceptTheOldStateOfItsOwnReplica() throws Exception {
    getOwnReplica().behavior = Behavior.STALE;
    TierlogClient client = connectReader();

    assertThat(client.getBalance(new AccountId(0, 0)).get().logSize()).isEqualTo(TEXTS.size());
    assertThat(getTexts(client.readRange(0, 100).get().entries())).isEqualTo(TEXTS);
  }

  @Test
  void receiptRaisesTheFloorOfLaterReads() throws Exception {
    TierlogClient client = newClient().setReadTimeoutMs(3000).connect().get();
    saveText(client, "a");
    cluster.setBehaviorOfAll(Behavior.STALE);

    assertThat(client.getFloor()).isEqualTo(1);
    assertThatThrownBy(() -> client.readRange(0, 1).get())
        .hasMessageContaining("stale: its log size is 0, expected at least 1");
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "CORRECT",
        "WRONG_INDEX",
        "ALTERED_PAYLOAD",
        "WRONG_SUBJECT",
        "TOO_FEW_REPLIES",
        "STALE"
      })
  void lookUpReturnsTheTrueReceipt(Behavior behavior) throws Exception {
    TierlogClient client = connectReader();
    getOwnReplica().behavior = behavior;
    InstructionId id = new InstructionId(1, 0, 2);

    Receipt receipt = client.lookUp(id).get().orElseThrow();

    assertThat(context.getVerifier().verifyReceipt(receipt.toFile()).getEntry())
        .isEqualTo(new LogEntry(2, id, Bytes.encodeUtf8("c")));
  }

  @ParameterizedTest
  @EnumSource(names = {"STALE", "DENYING", "FALSE_COUNTERS"})
  void newClientSeesAllThatWasSavedWhileOnlyOneReplicaIsCorrect(Behavior lie) throws Exception {
    cluster.commitBundle("0:0:0", "a", "b");
    cluster.setBehaviorOfAll(lie);
    int lastChoice = new ReplicaRanking(0, context.getEpochs()).rankReplicas(0).getLast();
    cluster.getReplica(lastChoice).behavior = Behavior.CORRECT;

    TierlogClient client = connectFifoClient();

    assertThat(client.getFloor()).isEqualTo(2);
    assertThat(client.getNextSequences(List.of(0)).get()).containsExactly(2L);
    assertThat(client.lookUp(new InstructionId(0, 0, 1)).get()).isPresent();
    assertThat(client.lookUp(new InstructionId(0, 0, 2)).get()).isEmpty();
    assertThat(client.getBalance(new AccountId(0, 0)).get().logSize()).isEqualTo(2);
  }

  /** Bug 117: each attempt drew a new nonce, so none could use an earlier attempt's commit. */
  @Test
  void attemptsOfOneRefreshShareANonceThatNoOtherRefreshHas() throws Exception {
    TierlogClient client = newClient().connect().get();
    getOwnReplica().behavior = Behavior.REFUSING;

    client.refreshFloor().get();

    List<Hash> leaves =
        new ReplicaRanking(0, context.getEpochs())
            .rankReplicas(0).stream()
                .flatMap(member -> cluster.getReplica(member).nonceLeaves.stream())
                .toList();
    assertThat(leaves).hasSizeGreaterThan(2);
    assertThat(leaves.stream().distinct()).hasSize(2);
  }

  @Test
  void refreshedFloorCoversWhatOtherClientsHaveSaved() throws Exception {
    TierlogClient client = newClient().connect().get();
    cluster.commitBundle("1:0:0", "a");
    getOwnReplica().behavior = Behavior.STALE;

    assertThat(client.refreshFloor().get().logSize()).isEqualTo(1);
    assertThat(getTexts(client.readRange(0, 1).get().entries())).containsExactly("a");
  }

  @ParameterizedTest
  @EnumSource(names = {"CORRECT", "ALTERED_STATE", "STALE"})
  void outcomesAndBalancesAreTheCertifiedOnes(Behavior behavior) throws Exception {
    TierlogClient first = connectReader();
    TierlogClient second = newClient().connect().get();
    getOwnReplica().behavior = behavior;
    AccountId account = new AccountId(0, 0);

    assertThat(first.getOutcome(3).get()).isEqualTo(Outcome.SETTLED);
    assertThat(second.getBalance(account).get())
        .isEqualTo(new Balance(account, TEXTS.size(), TEXTS.size()));
  }

  /** Bug 48. With {@code WRONG_INDEX}, the replica repeats its first page without end. */
  @Test
  void readsOutcomesThatExceedOneMessage() throws Exception {
    String[] texts = new String[Limits.MAX_BUNDLE_INSTRUCTIONS];
    Arrays.fill(texts, "");
    int bundleCount = WireBytes.MAX_MESSAGE_BYTES / texts.length + 1;
    cluster
        .getLog()
        .commitBlock(
            IntStream.range(0, bundleCount)
                .parallel()
                .mapToObj(
                    number ->
                        cluster.createBundle(
                            FakeCluster.createToken("1:0:" + number * texts.length), texts))
                .toList());

    for (Behavior behavior :
        List.of(Behavior.CORRECT, Behavior.ALTERED_STATE, Behavior.WRONG_INDEX)) {
      TierlogClient client = newClient().setStreams(0, 0).connect().get();
      getOwnReplica().behavior = behavior;

      BlockOutcomes outcomes = client.getBlockOutcomes(3).get();

      assertThat(outcomes.getEndIndex()).isEqualTo((long) bundleCount * texts.length);
      assertThat(outcomes.getOutcome(outcomes.getEndIndex() - 1)).isEqualTo(Outcome.SETTLED);
    }
  }

  @ParameterizedTest
  @EnumSource(
      names = {"CORRECT", "WRONG_INDEX", "ALTERED_PAYLOAD", "OMITTED_ENTRIES", "STALE", "PAUSED"})
  void followerContinuesWithoutGapOrRepeat(Behavior behavior) throws Exception {
    restartWithShortTimeouts();
    LogFollower follower = connectReader().follow(1);
    assertThat(getTexts(readEntries(follower, 6))).isEqualTo(TEXTS.subList(1, 7));

    getOwnReplica().behavior = behavior;
    cluster.commitBundle("3:0:2", "h");
    cluster.getLog().endEpoch();
    cluster.commitBundle("3:0:3", "i", "j");

    assertThat(getTexts(readEntries(follower, 3))).containsExactly("h", "i", "j");
  }

  @ParameterizedTest
  @EnumSource(names = {"WRONG_SUBJECT", "OMITTED_ENTRIES"})
  void aBlockHasItsCertifiedIndexesAndTimestamp(Behavior lie) throws Exception {
    TierlogClient first = connectReader();
    TierlogClient second = newClient().connect().get();
    getOwnReplica().behavior = lie;
    // A timestamp of the fake log is its block's height.
    BlockBounds expected = new BlockBounds(2, TEXTS.size(), 2, 3);

    assertThat(first.findBlock(4).get()).isEqualTo(expected);
    assertThat(second.findBlockAfter(2).get()).isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource(names = {"CORRECT", "DENYING"})
  void bulkReadsNeedFewCallsAndKeepTheOrderOfTheRequest(Behavior behavior) throws Exception {
    cluster.commitBundle("1:0:0", Collections.nCopies(600, "a").toArray(String[]::new));
    cluster.commitBundle("1:1:0", "other stream");
    cluster.commitBundle("1:0:600", Collections.nCopies(400, "b").toArray(String[]::new));
    TierlogClient client = newClient().connect().get();
    getOwnReplica().behavior = behavior;
    List<InstructionId> ids = new ArrayList<>(List.of(new InstructionId(1, 1, 0)));
    List<OptionalLong> expected = new ArrayList<>(List.of(OptionalLong.of(600)));
    for (int sequence = 1100; sequence >= 0; sequence--) {
      ids.add(new InstructionId(1, 0, sequence));
      expected.add(
          sequence >= 1000 ? OptionalLong.empty() : OptionalLong.of(sequence + sequence / 600L));
    }

    assertThat(client.findIndexes(ids).get()).isEqualTo(expected);
    assertThat(client.getOutcomes(LongStream.range(0, 1000).boxed().toList()).get())
        .hasSize(1000)
        .containsOnly(Outcome.SETTLED);
    assertThat(getOwnReplica().readCount).hasValueLessThan(ids.size() / 10);
  }

  @Test
  void followerMovesToTheReplicaThatItIsToldToUse() throws Exception {
    TierlogClient client = connectReader();
    LogFollower follower = client.follow(0);
    assertThat(follower.readNextPage().get().replica()).isZero();
    cluster.commitBundle("3:0:2", "h");

    client.changeReadReplica();
    LogPage page = follower.readNextPage().get();

    assertThat(page.replica()).isNotZero();
    assertThat(getTexts(page.entries())).containsExactly("h");
  }

  @Test
  void entriesOfACancelledRequestGoToTheNextOne() throws Exception {
    LogFollower follower = connectReader().follow(0);
    readEntries(follower, TEXTS.size());
    follower.readNextPage().cancel(false);
    cluster.commitBundle("3:0:2", "h");

    assertThat(getTexts(readEntries(follower, 1))).containsExactly("h");
  }

  private static List<LogEntry> readEntries(LogFollower follower, int count) throws Exception {
    List<LogEntry> entries = new ArrayList<>();
    while (entries.size() < count) {
      entries.addAll(follower.readNextPage().get().entries());
    }
    return entries;
  }

  /** Bug 27. */
  @Test
  void followerKeepsItsCheckpointAtAReplicaThatIsCutOff() throws Exception {
    TierlogClient client = connectReader();
    cluster.getReplica(1).lastSnapshot = cluster.getLog().getLatest();
    cluster.getLog().commitBlock(List.of());
    getOwnReplica().maxFollowedCount = 1;
    LogFollower follower = client.follow(0);
    LogPage first = follower.readNextPage().get();

    client.setReadReplica(1);
    LogPage second = follower.readNextPage().get();

    assertThat(second.replica()).isOne();
    assertThat(getTexts(second.entries())).isEqualTo(TEXTS.subList(2, 7));
    assertThat(second.checkpoint()).isEqualTo(first.checkpoint());
  }
}
