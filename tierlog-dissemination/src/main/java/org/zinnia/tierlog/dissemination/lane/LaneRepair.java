package org.zinnia.tierlog.dissemination.lane;

import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchRequest;
import org.zinnia.tierlog.core.port.BatchStore;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.dissemination.chunk.ChunkAssembler;
import org.zinnia.tierlog.dissemination.fetch.Fetcher;
import org.zinnia.tierlog.dissemination.relay.ParentSelector;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Fetches the batches of one lane that no push will bring: those of a replay, those below a push,
 * and those that a block, a proposal or a certificate names and that no neighbour has offered.
 */
final class LaneRepair {
  private static final int CONTINUATION_BYTES = 512 << 10;

  /** While pushes keep arriving, a batch may be missing for this many fetch delays. */
  private static final int MAX_LAG_FACTOR = 3;

  /** An offered batch will be pushed, unless all who offer it withhold it. */
  private static final int OFFERED_DELAY_FACTOR = 3;

  private final StepClock clock;

  private final BatchStore store;
  private final Timing timing;

  private final Lane lane;
  private final LaneChain chain;
  private final OrphanBuffer orphans;
  private final Fetcher fetcher;
  private final ParentSelector parents;
  private final ChunkAssembler assembler;

  /** The last pushed batch whose chunks were missing. */
  private @Nullable ProposalRef incompleteBatch;

  private int incompleteSender;

  /** Of the last header that the leader has sent this validator without its body. */
  private Rank announcedRank = new Rank(View.FIRST, 0);

  private int announcedBytes;

  // One such batch at a time measures by how much a push follows its header.
  private @Nullable ProposalRef timedBatch;
  private long timedHeaderMs;
  private long bodyLagMs;

  /** The batch that has been missing the longest. */
  private @Nullable ProposalRef oldestMissing;

  private long missingSinceMs;

  private long orderedMs;

  /** Until when the next chunk of a pushed bundle is awaited. */
  private long chunkDeadlineMs;

  /** Whether fetches have overtaken the relay, so that waiting for it is useless. */
  private boolean isRelayBehind;

  private @Nullable BatchRequest request;

  private @Nullable ProposalRef lastFetched;

  /** The size of the batches of the current answer so far. */
  private int answerBytes;

  private int newBatchCount;
  private @Nullable AnswerStart answerStart;
  private @Nullable BatchRequest continuation;

  /** The batch up to which a replay now needs the chain. */
  private @Nullable ProposalRef replayTarget;

  /** Whether the newest held batch has turned out not to lead to the requested one. */
  private boolean isOnOtherBranch;

  /** What this replica had when the first batch of an answer arrived. */
  private record AnswerStart(long blockHeight, ProposalRef parent) {}

  LaneRepair(
      StepClock clock,
      Outbox outbox,
      RandomGenerator random,
      BatchStore store,
      Epoch epoch,
      Lane lane,
      OrphanBuffer orphans,
      ChunkAssembler assembler,
      ParentSelector parents) {
    this.parents = parents;
    this.assembler = assembler;
    this.clock = clock;
    this.store = store;

    this.timing = epoch.getTiming();

    this.lane = lane;
    this.chain = lane.getChain();
    this.orphans = orphans;
    this.fetcher = new Fetcher(clock, outbox, random, epoch, lane.getCommittee());
    this.orderedMs = clock.getNowMs();
    lane.addOrderListener(_ -> orderedMs = clock.getNowMs());
  }

  Fetcher getFetcher() {
    return fetcher;
  }

  boolean isExpected(int peer) {
    return fetcher.isExpected(peer);
  }

  /** Reports a batch of an expected answer, before it is stored. */
  void onPulledBatch(int sender, BatchDelivery delivery) {
    fetcher.onAnswerPart(sender, delivery.body().getLength());
    onFetched(sender, delivery.proposal());
    if (fetcher.isSource(sender)) {
      requestContinuation(sender, delivery.proposal());
    }
  }

  /** Reports a valid push, before it is stored. */
  void onPushedBatch(ProposalRef batch, boolean isNew) {
    chunkDeadlineMs = 0;
    // After a change of parent, the lag would be that of the repair.
    if (batch.equals(timedBatch) && parents.getSubscribedMs() < timedHeaderMs) {
      bodyLagMs = Math.min(clock.getNowMs() - timedHeaderMs, timing.laneTimeoutMs());
      timedBatch = null;
    }
    isRelayBehind &= !isNew && !batch.equals(chain.getNewest());
  }

  void onLargeHeader(Proposal batch) {
    announcedRank = new Rank(batch.getView(), batch.getHeight());
    announcedBytes = batch.getBatch().byteCount();
    if (timedBatch == null || chain.hasReached(timedBatch)) {
      timedBatch = batch.getRef();
      timedHeaderMs = clock.getNowMs();
    }
  }

  void onIncompletePush(int sender, ProposalRef batch) {
    incompleteBatch = batch;
    incompleteSender = sender;
  }

  long getChunkDeadlineMs() {
    return chunkDeadlineMs;
  }

  /**
   * Asks for what follows the current answer once that is well under way. Otherwise the link would
   * idle for a round trip, and TCP would then send a whole window in one burst.
   */
  private void requestContinuation(int sender, Proposal batch) {
    if (answerBytes == 0
        && batch.getRef().equals(lastFetched)
        && !chain.hasReached(batch.getRef())) {
      answerStart = new AnswerStart(store.getCommittedHeight(), batch.getParent());
    }
    // An empty batch must count too, so that only the first one passes the check above.
    answerBytes += 1 + batch.getBatch().byteCount();
    // Buffered pushes follow such a target, and would be fetched again.
    if (request == null
        || answerStart == null
        || !orphans.listHolders(request.target()).isEmpty()) {
      return;
    }
    long targetHeight = request.target().height();
    boolean isHalfDone = 2 * batch.getHeight() > answerStart.parent().height() + targetHeight;
    if ((isHalfDone || answerBytes >= CONTINUATION_BYTES)
        && replayTarget != null
        && replayTarget.height() >= targetHeight
        && fetcher.isContinuationDue(sender)) {
      continuation =
          new BatchRequest(
              request.engine(),
              answerStart.blockHeight(),
              answerStart.parent(),
              replayTarget,
              request.maxAnswerBytes(),
              null,
              targetHeight);
      fetcher.sendContinuation(continuation);
    }
  }

  private void resetAnswer() {
    answerBytes = newBatchCount = 0;
    answerStart = null;
    continuation = null;
  }

  /** A fetch would not be faster than the chunks of a leader that keeps the minimum speed. */
  void onPushedChunk() {
    if (lane.isBodyArriving()) {
      chunkDeadlineMs = clock.getNowMs() + timing.laneTimeoutMs();
    }
  }

  void onPulledChunk(int sender, DisseminationMessage.PulledChunk chunk) {
    if (fetcher.isExpected(sender)
        && assembler.addPulledChunk(sender, chunk, /* isLate= */ !fetcher.isSource(sender))) {
      fetcher.onAnswerPart(sender, chunk.bytes().getLength());
    }
  }

  /**
   * A long chain takes several answers, and only the last proves the others. While the log keeps
   * growing, they cannot be of a branch that leads nowhere. On a narrow link an answer takes long,
   * so its source is kept if it has sent batches faster than the lane makes them.
   */
  void onAnswerEnd(int sender) {
    long earnedMs = (long) newBatchCount * timing.laneIntervalMs() / 2;
    boolean isSource = fetcher.isSource(sender);
    fetcher.onAnswerEnd(
        sender,
        request == null
            || chain.hasReached(request.target())
            || (fetcher.hasTimelyProgress(earnedMs)
                && clock.getNowMs() - orderedMs < timing.targetDelayMs()));
    if (isSource) {
      request = continuation != null && fetcher.isSource(sender) ? continuation : request;
      resetAnswer();
    }
  }

  void onConnectionLost(int member) {
    fetcher.onConnectionLost(member);
  }

  /**
   * Sends a request if one is due.
   *
   * @param voter this replica's engine of the lane, if it has one
   */
  void poll(
      @Nullable LaneVoter voter,
      boolean isCatchingUp,
      long notBeforeMs) { // What tier 2 needs goes first, since the others may be unobtainable.

    ProposalRef missing = lane.takeRequired();

    boolean isForVote = false;
    QuorumCertificate proof = null;
    if (missing == null && !isCatchingUp) {
      missing = voter == null ? null : voter.getMissingProposal();
      isForVote = missing != null;
      proof = isForVote ? null : lane.getAwaitedCommit();
      missing = proof == null ? missing : proof.getCommitted();
      missing = missing == null ? orphans.getNewest() : missing;
      incompleteBatch =
          incompleteBatch == null || chain.hasReached(incompleteBatch) ? null : incompleteBatch;
      missing = missing == null ? incompleteBatch : missing;
    }
    if (missing == null || oldestMissing == null || chain.hasReached(oldestMissing)) {
      oldestMissing = missing == null ? null : orphans.findGap(missing);
      missingSinceMs = clock.getNowMs();
    }
    replayTarget = isCatchingUp && missing != null ? orphans.findGap(missing) : null;
    if (missing == null) {
      return;
    }

    ProposalRef gap = orphans.findGap(missing);
    boolean hasPushPassed = parents.hasPassed(Objects.requireNonNull(oldestMissing));
    boolean isProposed = !new Rank(lane.getView(), oldestMissing.height()).isAbove(announcedRank);
    boolean isPushExpected = !hasPushPassed && (parents.hasOffers() || isProposed);
    long waitMs = isForVote ? 0 : getFetchDelayMs();
    if (isPushExpected) {
      waitMs =
          parents.hasOffers()
              ? OFFERED_DELAY_FACTOR * getFetchDelayMs()
              : getFetchDelayMs()
                  + 2 * Math.max(bodyLagMs, ParentSelector.computeTransferMs(announcedBytes));
    }
    // Only a leader without a backlog can serve its committee in place of failed hubs.
    boolean isLeaderIdle = announcedBytes <= ParentSelector.MAX_NORMAL_BYTES;
    boolean isDue =
        isCatchingUp
            ? isRelayBehind || clock.isDue(missingSinceMs + getFetchDelayMs())
            : hasPushPassed
                || (isRelayBehind
                    && !parents.hasOffers()
                    && ((isForVote && isLeaderIdle) || parents.isPaused()))
                || isFetchDue(waitMs);
    if (isDue
        && (isRelayBehind || hasPushPassed || clock.isDue(notBeforeMs))
        && fetcher.pollReady()
        && (proof == null || lane.verifyCertificate(proof))) {
      sendRequest(gap, isCatchingUp, listHolders(gap, isPushExpected));
    }
  }

  /** A peer that has pushed a later batch holds {@code gap}, but a busy leader is asked last. */
  private List<Integer> listHolders(ProposalRef gap, boolean isPushExpected) {
    ProposalRef above = orphans.getNewest();
    if (gap.equals(incompleteBatch)) {
      return List.of(incompleteSender);
    }
    if (isPushExpected) {
      return parents.hasOffers() ? parents.listOfferers() : List.of(lane.getLeader());
    }
    return above == null ? List.of() : orphans.listHolders(orphans.findGap(above));
  }

  /**
   * Fetching what is merely queued doubles the traffic just when replicas are busiest, so the relay
   * gets more time while it makes progress.
   */
  private boolean isFetchDue(long waitMs) {
    long delayMs = parents.computeDelayMs(0) + waitMs;
    long startMs =
        Math.clamp(
            parents.getProgressMs(),
            missingSinceMs,
            missingSinceMs + (MAX_LAG_FACTOR - 1) * delayMs);
    return clock.isDue(chunkDeadlineMs) && clock.isDue(startMs + delayMs);
  }

  private long getFetchDelayMs() {
    return clock.applyPace(timing).repairDelayMs();
  }

  private void sendRequest(ProposalRef target, boolean isCatchingUp, List<Integer> likelyHolders) {
    orphans.onRequested(target);
    fetcher.setReplaying(isCatchingUp);
    resetAnswer();
    request =
        new BatchRequest(
            lane.getCommittee().getEngine(),
            store.getCommittedHeight(),
            selectResumePoint(),
            target,
            fetcher.getMaxAnswerBytes(),
            assembler.prepareResumption());
    fetcher.sendRequest(
        isCatchingUp ? fetcher.getReplaySources() : likelyHolders, lane.getLeader(), request);
  }

  /** Returns the highest held batch that is likely to be an ancestor of the missing one. */
  private ProposalRef selectResumePoint() {
    ProposalRef newest = chain.getNewest();
    if (lastFetched == null || !chain.holds(lastFetched)) {
      isOnOtherBranch = false;
      return newest;
    }
    if (!isOnOtherBranch && chain.isAncestor(lastFetched, newest)) {
      return newest;
    }

    ProposalRef committed = lane.getStatus().committed();
    return chain.isAncestor(lastFetched, committed)
            && Objects.requireNonNull(request).target().equals(lastFetched)
        ? committed
        : lastFetched;
  }

  private void onFetched(int sender, Proposal batch) {

    if (request == null || !chain.holds(batch.getParent())) {
      return;
    }

    // Batches are unsigned, so another peer's must not change where the next answer resumes.
    if (fetcher.isSource(sender)) {
      lastFetched = batch.getRef();
      isOnOtherBranch |= batch.getHeight() <= request.held().height();
    }
    if (!chain.hasReached(batch.getRef())) {
      isRelayBehind = true;
      newBatchCount += fetcher.isSource(sender) ? 1 : 0;
      fetcher.onProgress(sender);
    }
  }
}
