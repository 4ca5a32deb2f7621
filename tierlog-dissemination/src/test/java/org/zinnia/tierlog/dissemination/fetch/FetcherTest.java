package org.zinnia.tierlog.dissemination.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.ReplyMessage;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

class FetcherTest {
  private final LaneFixture fixture =
      new LaneFixture(new SigningCluster(8, 2), RecoveryMarker.NONE);
  private final Epoch epoch = fixture.start.epoch();
  private final int timeoutMs = epoch.getTiming().requestTimeoutMs();

  private final Fetcher fetcher =
      new Fetcher(
          fixture.clock, fixture.outbox, fixture.random, epoch, epoch.getCommittees().getFirst());

  @Test
  void aSilentPeerCostsOneTimeoutAndIsThenAvoided() {
    sendRequest();
    assertThat(isReadyAt(timeoutMs - 1)).isFalse();
    assertThat(isReadyAt(timeoutMs)).isTrue();

    sendRequest();
    assertThat(fetcher.isExpected(2)).isTrue();
    assertThat(fetcher.isAvoided(1)).isTrue();
  }

  @Test
  void likelyHoldersThatAnswerAtOnceWithNothingDoNotGetEveryRequest() {
    List<Integer> asked = new ArrayList<>();
    for (int nowMs = 0; asked.size() < 100; nowMs++) {
      if (isReadyAt(nowMs)) {
        sendRequest();
        asked.add(IntStream.range(0, 8).filter(fetcher::isExpected).findAny().orElseThrow());
        fetcher.onAnswerEnd(asked.getLast(), false);
      }
    }

    assertThat(asked.subList(50, 100)).filteredOn(peer -> peer > 2).hasSizeGreaterThan(20);
  }

  @Test
  void furtherSilentPeersOfTheRegionCostAThirdOfATimeoutAndAreReported() {
    List<Integer> silentPeers = new ArrayList<>();
    fetcher.setSilenceListener(silentPeers::add);
    sendRequest();
    assertThat(isReadyAt(timeoutMs)).isTrue();

    sendRequest();

    assertThat(isReadyAt(timeoutMs + timeoutMs / 3)).isTrue();
    assertThat(silentPeers).containsExactly(1, 2);
  }

  /** Bug 699: a replica that was short of CPU asked several peers for the same batches. */
  @Test
  void aReplayAwaitsEachPeerForAWholeTimeout() {
    fetcher.setReplaying(true);
    sendRequest();
    assertThat(isReadyAt(timeoutMs)).isTrue();

    sendRequest();

    assertThat(isReadyAt(2L * timeoutMs - 1)).isFalse();
    assertThat(isReadyAt(2L * timeoutMs)).isTrue();
  }

  @Test
  void aLostConnectionEndsTheRequestAtOnce() {
    sendRequest();
    fetcher.onConnectionLost(2);
    assertThat(isReadyAt(1)).isFalse();

    fetcher.onConnectionLost(1);
    assertThat(isReadyAt(1)).isTrue();
    assertThat(fetcher.isAvoided(1)).isTrue();
  }

  @Test
  void aPeerThatTricklesTimesOut() {
    sendRequest();
    for (int nowMs = 0; nowMs < timeoutMs; nowMs++) {
      assertThat(isReadyAt(nowMs)).isFalse();
      fetcher.onAnswerPart(1, 100);
    }

    assertThat(isReadyAt(timeoutMs)).isTrue();
  }

  @Test
  void oneRequestAdmitsABoundedAnswerFromOnePeer() {
    sendRequest();
    assertThat(fetcher.isExpected(1)).isTrue();
    assertThat(fetcher.isExpected(2)).isFalse();

    IntStream.range(0, 3).forEach(_ -> fetcher.onAnswerPart(1, Limits.MAX_BATCH_BYTES));
    assertThat(fetcher.isExpected(1)).isFalse();
  }

  @Test
  void answersThatArriveAfterTheirTimeoutStopCausingASecondRequest() {
    for (int factor : List.of(1, 2, 4)) {
      sendRequest();
      int peer = fixture.listener.outgoing.getLast().recipient();
      assertThat(isReadyAt(fixture.clock.getNowMs() + (long) factor * timeoutMs)).isTrue();
      fetcher.onAnswerPart(peer, 100);
    }

    sendRequest();

    assertThat(isReadyAt(fixture.clock.getNowMs() + 4L * timeoutMs)).isFalse();
  }

  @Test
  void anAnswerWhoseChunksKeepArrivingDoesNotTimeOut() {
    sendRequest();
    for (int nowMs = 0; nowMs < 10 * timeoutMs; nowMs += 100) {
      assertThat(isReadyAt(nowMs)).isFalse();
      fetcher.onAnswerPart(1, Limits.CHUNK_BYTES);
    }
  }

  @Test
  void aCommitteeThatAlwaysAnswersIsNotTheOnlyOneAsked() {
    ValidatorSet committee = epoch.getCommittees().getFirst();
    List<Integer> asked = new ArrayList<>();
    for (int nowMs = 0; asked.size() < 20; nowMs += 10) {
      fetcher.sendRequest(List.of(), -1, new ReplyMessage.ReplyRequest(1));
      asked.add(IntStream.range(0, 8).filter(fetcher::isExpected).findAny().orElseThrow());
      assertThat(isReadyAt(nowMs)).isFalse();
      if (committee.contains(asked.getLast())) {
        fetcher.onProgress(asked.getLast());
      }
      fetcher.onAnswerEnd(asked.getLast(), false);
    }

    assertThat(asked).filteredOn(peer -> !committee.contains(peer)).hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  void aDeadPeerIsNotAskedTwiceInARowWhileTheLiveOnesHaveNothing() {
    Epoch smallEpoch = new SigningCluster(4, 1).getEpoch();
    Fetcher smallFetcher =
        new Fetcher(
            fixture.clock, fixture.outbox, fixture.random, smallEpoch, smallEpoch.getValidators());
    int deadPeer = 3;
    int previousPeer = -1;
    for (int nowMs = 0; nowMs < 100 * timeoutMs; nowMs += timeoutMs / 2) {
      fixture.clock.setTime(nowMs, 0);
      if (previousPeer > 0 && previousPeer != deadPeer) {
        smallFetcher.onAnswerEnd(previousPeer, false);
      }
      if (smallFetcher.pollReady()) {
        smallFetcher.sendRequest(List.of(), /* leader= */ 1, new ReplyMessage.ReplyRequest(1));
        int peer = fixture.listener.outgoing.getLast().recipient();
        assertThat(List.of(previousPeer, peer)).isNotEqualTo(List.of(deadPeer, deadPeer));
        previousPeer = peer;
      }
    }
  }

  @Test
  void theLastHelpfulPeerIsNotAskedAfterItsConnectionIsLost() {
    sendRequest();
    fetcher.onProgress(1);
    fetcher.onAnswerEnd(1, true);
    fetcher.onConnectionLost(1);

    fetcher.sendRequest(List.of(), -1, new ReplyMessage.ReplyRequest(1));

    assertThat(fetcher.isExpected(1)).isFalse();
  }

  @Test
  void aUsefulAnswerClosesEarlierRequests() {
    sendRequest();
    assertThat(isReadyAt(timeoutMs)).isTrue();
    sendRequest();
    assertThat(fetcher.isExpected(1)).isTrue();

    fetcher.onAnswerEnd(2, true);

    assertThat(fetcher.isExpected(1)).isFalse();
  }

  @Test
  void oneLateAnswerDoublesTheTimeoutOnlyOnce() {
    for (int i = 0; i < 4; i++) {
      fetcher.sendRequest(List.of(i + 1), -1, new ReplyMessage.ReplyRequest(1));
      assertThat(isReadyAt(fixture.clock.getNowMs() + 2L * timeoutMs)).isTrue();
      fetcher.onAnswerPart(1, 100);
    }
  }

  @Test
  void aQuickTruncatedAnswerRestoresTheAnswerSizeAndIsNoFailure() {
    sendRequest();
    assertThat(isReadyAt(timeoutMs)).isTrue();
    assertThat(fetcher.getMaxAnswerBytes()).isLessThan(Fetcher.LONG_ANSWER_BYTES);
    sendRequest();

    fetcher.onProgress(2);
    fetcher.onAnswerEnd(2, false);

    assertThat(fetcher.getMaxAnswerBytes()).isEqualTo(Fetcher.LONG_ANSWER_BYTES);
    assertThat(fetcher.isAvoided(2)).isFalse();
  }

  private void sendRequest() {
    ProposalRef root = fixture.cluster.getLaneGenesis(0);
    fetcher.sendRequest(
        List.of(1, 2),
        /* leader= */ 3,
        new DisseminationMessage.BatchRequest(new EngineId(0, 0), 0, root, root, 1, null));
  }

  private boolean isReadyAt(long nowMs) {
    fixture.clock.setTime(nowMs, 0);
    return fetcher.pollReady();
  }
}
