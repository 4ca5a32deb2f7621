package org.zinnia.tierlog.ordering.block;

import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.Engine;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.dissemination.fetch.Fetcher;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Fetches the blocks that this replica lacks into its inbox.
 *
 * <p>It also keeps the replica current while the leader commits without sending it anything. One
 * replica's timeout votes cannot replace such a leader, so it polls a peer for as long as that
 * helps.
 */
final class BlockFetcher {

  private final Epoch epoch;
  private final Engine engine;
  private final BlockChain chain;
  private final BlockInbox inbox;
  private final Fetcher fetcher;
  private final Deadline pollingEnd;
  private final Deadline nextPoll;

  /** The highest block that is needed and has not been received. */
  private @Nullable ProposalRef target;

  /** The height of the last committed block that waits in the inbox for its descendants, or 0. */
  private long waitingHeight;

  /** The target of the last request. */
  private @Nullable ProposalRef requested;

  /** The height above which that request has asked for blocks. */
  private long requestedHeight;

  BlockFetcher(
      StepClock clock,
      Outbox outbox,
      RandomGenerator random,
      Epoch epoch,
      Engine engine,
      BlockChain chain,
      BlockInbox inbox) {

    this.epoch = epoch;
    this.engine = engine;
    this.chain = chain;
    this.inbox = inbox;
    this.fetcher =
        new Fetcher(
            clock, outbox, random, epoch, epoch.getCommitteesFrom(outbox.getSelf()).getFirst());
    this.pollingEnd = new Deadline(clock);
    this.nextPoll = new Deadline(clock);
  }

  /** Returns a request for the blocks that follow this replica's committed ones. */
  PeerMessage createRequest() {
    return new OrderingMessage.BlockRequest(
        epoch.getValidators().getEngine(),
        Math.max(waitingHeight, chain.getRoot().height()),
        target == null ? chain.getRoot() : target);
  }

  void onResponse(int sender, OrderingMessage.BlockResponse response) {
    if (fetcher.isExpected(sender)) {
      fetcher.onAnswerPart(sender, 0);
    }
    QuorumCertificate certificate = response.certificate();
    ProposalRef tip = target;
    if (certificate != null && certificate.isCommit()) {
      ProposalRef committed = certificate.getCommitted();
      boolean isConnected = inbox.connectsToRoot(response.blocks(), committed);
      // Any other old certificate would cost a pairing, and bring the log no further.
      if ((isConnected || committed.height() > getKnownHeight())
          && !inbox.hasCommit(committed)
          && verifyCertificate(sender, certificate)) {
        inbox.addCommit(certificate);
      }
      if (isConnected && inbox.hasCommit(committed)) {
        tip = committed;
        pollingEnd.restart(epoch.getTiming().blockTimeoutMs());
      }
    }
    // The source is not at fault if the blocks have meanwhile come from another peer.
    boolean isComplete = target == null || requested == null || inbox.findGap(requested) == null;
    if (tip != null && inbox.addChain(response.blocks(), tip)) {
      fetcher.onProgress(sender);

      isComplete =
          tip.height()
              >= Math.min(getKnownHeight(), requestedHeight + BlockProcessor.PREFETCH_BLOCKS);
    }
    fetcher.onAnswerEnd(sender, isComplete);
  }

  /** The engine takes messages only from validators, and a plan's source has no vote. */
  private boolean verifyCertificate(int sender, QuorumCertificate certificate) {
    if (epoch.getValidators().contains(sender)) {
      return engine.verifyCertificate(sender, certificate);
    }
    boolean isValid =
        !engine.isGivenUp(certificate) && epoch.getValidators().verifyCertificate(certificate);
    if (isValid) {
      engine.onVerifiedCertificate(certificate);
    }
    return isValid;
  }

  void onConnectionLost(int member) {
    fetcher.onConnectionLost(member);
  }

  /**
   * Sends a request if one is due. {@code needsDescendants} is whether a commit waits for later
   * blocks.
   */
  void poll(boolean isLeaderSilent, boolean needsDescendants) {
    updateTarget();
    boolean isReplaying = inbox.getCommitLag() > BlockProcessor.PREFETCH_BLOCKS;
    fetcher.setReplaying(isReplaying);
    List<Proposal> waiting = needsDescendants || isReplaying ? inbox.getCommittedPath() : List.of();
    waitingHeight = 0;
    // A replay fetches the next blocks before its lanes have run out of targets.
    if (!waiting.isEmpty()
        && waiting.size()
            < (isReplaying
                ? 2 * BlockProcessor.PREFETCH_BLOCKS
                : BlockProcessor.LOOKAHEAD_BLOCKS)) {
      waitingHeight = waiting.getLast().getHeight();
      ProposalRef gap =
          inbox.findGap(Objects.requireNonNull(inbox.getHighestCommit()).getCommitted());
      target = gap != null ? gap : inbox.findGap(engine.getHighestCertificate().getProposal());
    }
    boolean isDue =
        target != null || (isLeaderSilent && !pollingEnd.hasExpired() && nextPoll.hasExpired());
    if (isDue && fetcher.pollReady()) {
      requested = target;
      requestedHeight = Math.max(waitingHeight, chain.getRoot().height());
      nextPoll.restart(epoch.getTiming().roundTripMs());
      // A vote waits for a short gap, and only the leader is known to be alive and to hold it.
      boolean asksLeader = !isLeaderSilent && inbox.getCommitLag() <= EngineConfig.PIPELINE_DEPTH;
      fetcher.sendRequest(
          asksLeader ? List.of(engine.getLeader()) : List.of(),
          engine.getLeader(),
          createRequest());
    }
  }

  private void updateTarget() {
    QuorumCertificate commit = inbox.getLowestCommit();
    ProposalRef missing = commit == null ? engine.getMissingProposal() : commit.getCommitted();
    target = missing == null ? null : inbox.findGap(missing);
  }

  private long getKnownHeight() {
    return chain.getRoot().height() + inbox.getCommitLag();
  }
}
