package org.zinnia.tierlog.dissemination.lane;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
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
import org.zinnia.tierlog.dissemination.fetch.RepairDelay;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Decides when the relay has failed to deliver a batch of one lane, and fetches it. A batch is
 * known to be missing when a block, a proposal, a certificate, a neighbour or a later batch names
 * it.
 */
final class LaneRepair {
  /**
   * A relay parent that keeps delivering may lag by this multiple of the silence that it is
   * allowed.
   */
  private static final int MAX_LAG_FACTOR = 3;

  private final StepClock clock;

  private final BatchStore store;
  private final Timing timing;

  private final Lane lane;
  private final LaneChain chain;
  private final OrphanBuffer orphans;
  private final Fetcher fetcher;
  private final RepairDelay delay;
  private final ChunkAssembler assembler;
  private final BooleanSupplier isOverloaded;
  private final BooleanSupplier mayBypassHub;

  /** Whether a peer would accept one more subscription of this replica. */
  private final IntPredicate maySubscribe;

  /** By neighbour: the unverified certificate of a batch that it holds and this replica lacks. */
  private final Map<Integer, QuorumCertificate> offers = new LinkedHashMap<>();

  /** The batch that has been missing the longest. */
  private @Nullable ProposalRef oldestMissing;

  private long missingSinceMs;

  /** The height of the last batch that a relay parent was the first to deliver. */
  private long parentHeight;

  private long pushedHeight;
  private long pushedMs;

  private long orderedMs;

  /** Until when the next chunk of a pushed bundle is awaited. */
  private long chunkDeadlineMs;

  /** Whether fetches have overtaken the relay, so that waiting for it is useless. */
  private boolean isRelayBehind;

  private boolean isViewChangeWaiting;
  private @Nullable BatchRequest request;
  private long requestedMs;
  private @Nullable ProposalRef lastFetched;

  /** The size of the batches of the current answer so far. */
  private int answerBytes;

  /** Whether the newest held batch has turned out not to lead to the requested one. */
  private boolean isOnOtherBranch;

  LaneRepair(
      StepClock clock,
      Outbox outbox,
      RandomGenerator random,
      BatchStore store,
      Epoch epoch,
      Lane lane,
      OrphanBuffer orphans,
      ChunkAssembler assembler,
      BooleanSupplier isOverloaded,
      BooleanSupplier mayBypassHub,
      IntPredicate maySubscribe) {
    this.maySubscribe = maySubscribe;
    this.mayBypassHub = mayBypassHub;
    this.assembler = assembler;
    this.clock = clock;
    this.store = store;

    this.timing = epoch.getTiming();

    this.lane = lane;
    this.chain = lane.getChain();
    this.orphans = orphans;
    this.fetcher = new Fetcher(clock, outbox, random, epoch, lane.getCommittee());
    this.isOverloaded = isOverloaded;
    this.delay = new RepairDelay(clock, timing, isOverloaded);
    this.orderedMs = clock.getNowMs();
    lane.addOrderListener(_ -> orderedMs = clock.getNowMs());
  }

  void onOffer(int neighbor, QuorumCertificate certificate) {
    if (!chain.hasReached(certificate.getCommitted())) {
      offers.put(neighbor, certificate);
    }
  }

  Fetcher getFetcher() {
    return fetcher;
  }

  boolean isExpected(int peer) {
    return fetcher.isExpected(peer);
  }

  /**
   * Reports an expected batch, before it is stored.
   *
   * @param isParentPush false for a substitute's push, whose duplicates do not indicate congestion
   */
  void onDelivery(int sender, BatchDelivery delivery, boolean isParentPush) {
    ProposalRef batch = delivery.proposal().getRef();
    boolean isDuplicate = chain.hasReached(batch);

    if (delivery.pulled()) {
      fetcher.onAnswerPart(sender, delivery.body().getLength());
      onFetched(sender, delivery.proposal(), isDuplicate);
      if (fetcher.isSource(sender)) {
        requestContinuation(sender, delivery.proposal());
      }
    } else {
      pushedHeight = batch.height();
      chunkDeadlineMs = 0;
      if (isParentPush && isDuplicate && !isHubSuspected()) {
        delay.onLatePush();
      }
      if (isParentPush && !isDuplicate) {
        parentHeight = batch.height();
      }

      // A relay parent that is behind the log is not worth waiting for.
      if (batch.height() > chain.getRoot().height()) {
        pushedMs = clock.getNowMs();
      }
      // A substitute begins above a gap, which it will not fill.
      if (isParentPush || chain.holds(delivery.proposal().getParent())) {
        isRelayBehind &= isDuplicate && !batch.equals(chain.getNewest());
      }
    }
  }

  /**
   * Asks for what follows the current answer, so that a distant source does not idle for a round
   * trip.
   */
  private void requestContinuation(int sender, Proposal batch) {
    answerBytes = Math.min(answerBytes + batch.getBatch().byteCount(), Fetcher.LONG_ANSWER_BYTES);
    if (request != null
        && batch.getRef().equals(lastFetched)
        && fetcher.isContinuationDue(sender)) {
      fetcher.sendContinuation(
          new BatchRequest(
              request.engine(),
              store.getCommittedHeight(),
              batch.getRef(),
              request.target(),
              Fetcher.LONG_ANSWER_BYTES,
              null,
              Fetcher.LONG_ANSWER_BYTES - answerBytes));
    }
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
   * growing, they cannot be of a branch that leads nowhere.
   */
  void onAnswerEnd(int sender) {
    if (fetcher.isSource(sender)) {
      answerBytes = 0;
    }
    fetcher.onAnswerEnd(
        sender,
        request == null
            || chain.hasReached(request.target())
            || (fetcher.hasTimelyProgress()
                && clock.getNowMs() - orderedMs < timing.targetDelayMs()));
  }

  void onConnectionLost(int member) {
    fetcher.onConnectionLost(member);
  }

  /**
   * Sends a request if one is due.
   *
   * @param voter this replica's engine of the lane, if it has one
   * @param isUrgent see {@link LaneEnvironment#isRepairUrgent}
   */
  void poll(@Nullable LaneVoter voter, boolean isCatchingUp, boolean isUrgent) {
    ProposalRef neededForVote = voter == null ? null : voter.getMissingProposal();
    offers
        .entrySet()
        .removeIf(
            offer ->
                chain.hasReached(offer.getValue().getCommitted())
                    || fetcher.isAvoided(offer.getKey()));

    // What tier 2 needs goes first, since the others may be unobtainable.
    ProposalRef missing = lane.takeRequired();
    QuorumCertificate proof = null;
    if (missing == null && !isCatchingUp) {
      proof = neededForVote == null ? findMissingCommit() : null;
      missing = proof == null ? neededForVote : proof.getCommitted();
      missing = missing == null ? orphans.getNewest() : missing;
    }

    if (missing == null || oldestMissing == null || chain.hasReached(oldestMissing)) {

      oldestMissing = missing == null ? null : orphans.findGap(missing);
      missingSinceMs = clock.getNowMs();
    }

    // A view change waits for this batch, and the failed leader's relays will not deliver it.
    List<Integer> liveHolders =
        missing == null || isCatchingUp ? List.of() : listLiveHolders(voter, missing);
    if (!liveHolders.isEmpty() && !isViewChangeWaiting) {
      fetcher.abandonRequestUnlessTo(liveHolders);
    }
    isViewChangeWaiting = !liveHolders.isEmpty();
    if (missing != null
        && (isFetchDue(isCatchingUp, isUrgent) || isViewChangeWaiting)
        && fetcher.pollReady()
        && (proof == null || verifyProof(proof))) {
      sendRequest(
          orphans.findGap(missing), missing.equals(neededForVote), isCatchingUp, liveHolders);
    }
  }

  /** Lists the running peers that hold {@code missing}, if a new view starts from it. */
  private List<Integer> listLiveHolders(@Nullable LaneVoter voter, ProposalRef missing) {
    List<Integer> signers =
        voter == null || voter.getMissingProposal() == null ? List.of() : voter.listLiveHolders();
    return signers.isEmpty()
        ? orphans.listViewBaseHolders(orphans.findGap(missing)).stream()
            .filter(peer -> !fetcher.isAvoided(peer))
            .toList()
        : signers;
  }

  /**
   * Fetching what is merely queued doubles the traffic just when replicas are busiest, so a relay
   * parent that is still delivering the batches below the missing one gets more time.
   */
  private boolean isFetchDue(boolean isCatchingUp, boolean isUrgent) {
    // A relay parent that has passed the batch, or is paused, does not have it in its queue.
    if (isCatchingUp || pushedHeight >= Objects.requireNonNull(oldestMissing).height()) {
      return isRelayBehind || clock.isDue(missingSinceMs + timing.repairDelayMs());
    }
    long delayMs = isRelayBehind && !delay.isLengthened() ? 0 : delay.getDelayMs();
    long silentSinceMs = isRelayBehind ? pushedMs : Math.max(missingSinceMs, pushedMs);
    long maxLagMs = isUrgent ? timing.repairDelayMs() : MAX_LAG_FACTOR * delayMs;
    return clock.isDue(chunkDeadlineMs)
        && clock.isDue(Math.min(silentSinceMs + delayMs, missingSinceMs + maxLagMs));
  }

  private @Nullable QuorumCertificate findMissingCommit() {
    return offers.isEmpty() ? lane.getAwaitedCommit() : offers.get(listOfferers().getFirst());
  }

  /** Lists the neighbours that are ahead, the furthest first. */
  private List<Integer> listOfferers() {
    return offers.entrySet().stream()
        .sorted(Comparator.comparingLong(offer -> -offer.getValue().getCommitted().height()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** A correct neighbour passes on certificates unchecked, so an invalid one is no misbehaviour. */
  private boolean verifyProof(QuorumCertificate proof) {
    boolean isValid = lane.verifyCertificate(proof);
    if (!isValid && !offers.isEmpty()) {
      fetcher.avoidPeer(listOfferers().getFirst());
    }
    return isValid;
  }

  private void sendRequest(
      ProposalRef target, boolean isForVote, boolean isCatchingUp, List<Integer> liveHolders) {
    orphans.onRequested(target);
    fetcher.setReplaying(isCatchingUp);
    requestedMs = clock.getNowMs();

    answerBytes = 0;
    request =
        new BatchRequest(
            lane.getCommittee().getEngine(),
            store.getCommittedHeight(),
            selectResumePoint(),
            target,
            fetcher.getMaxAnswerBytes(),
            assembler.prepareResumption());

    if (!liveHolders.isEmpty()) {
      fetcher.sendRequest(liveHolders, lane.getLeader(), request);
      return;
    }
    fetcher.sendRequest(
        isCatchingUp ? fetcher.getReplaySources() : listLikelyHolders(isForVote),
        lane.getLeader(),
        request);
  }

  private List<Integer> listLikelyHolders(boolean isForVote) {
    // Unless a hub is the cause, a late batch means a busy leader, which is then not asked first.
    // In an overload, answers to its validators would keep the leader late.
    boolean isRelaySilent =
        isRelayBehind || clock.getNowMs() - Math.max(missingSinceMs, pushedMs) >= getHubTimeoutMs();
    if (isForVote
        && !fetcher.isAvoided(lane.getLeader())
        && (isHubSuspected() || (isRelaySilent && !isOverloaded.getAsBoolean()))) {
      return List.of(lane.getLeader());
    }

    List<Integer> offerers = listOfferers();
    List<Integer> nearby = fetcher.filterNearbyPeers(offerers);
    List<Integer> subscribable = nearby.stream().filter(maySubscribe::test).toList();
    if (!subscribable.isEmpty()) {
      return subscribable;
    }
    return nearby.isEmpty() ? offerers : nearby;
  }

  /** Returns whether a late batch is attributed to this validator's hub, and not to congestion. */
  boolean isHubSuspected() {
    return mayBypassHub.getAsBoolean() && !delay.isLengthened();
  }

  /** Leaves time for a vote and a commit vote of the most distant members. */
  private int getHubTimeoutMs() {
    return timing.roundTripMs() * 3 / 2;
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

  private void onFetched(int sender, Proposal batch, boolean isDuplicate) {

    if (request == null || !chain.holds(batch.getParent())) {
      return;
    }

    // Batches are unsigned, so another peer's must not change where the next answer resumes.
    if (fetcher.isSource(sender)) {
      lastFetched = batch.getRef();
      isOnOtherBranch |= batch.getHeight() <= request.held().height();
    }
    if (!isDuplicate) {
      isRelayBehind = true;
      fetcher.onProgress(sender);
    } else if (batch.getHeight() > request.held().height() && batch.getHeight() <= parentHeight) {
      long answerMs = clock.getNowMs() - requestedMs;
      // Otherwise a hub and one more liar could lengthen the delay, and slow down every vote.
      if (!isHubSuspected()
          || (sender == lane.getLeader() && answerMs > timing.requestTimeoutMs())) {
        delay.onOvertakenAnswer(answerMs);
      }
    }
  }
}
