package org.zinnia.tierlog.ordering.block;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.consensus.ProposalTracer;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.port.BlockStore;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.service.DiskTrust;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.dissemination.lane.LaneChain;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Moves received blocks into the chain once they are valid and their data is held, and committed
 * ones into the log.
 */
final class BlockProcessor {
  /**
   * While it catches up, a replica requests the batches of this many blocks at a time, and one such
   * step ahead. A lane that waits for a slow peer then does not stop the others.
   */
  private static final int PREFETCH_BLOCKS = 32;

  /** Among this many blocks above the log's end, one carries the certificate of another. */
  static final int LOOKAHEAD_BLOCKS = 1 + EngineConfig.PIPELINE_DEPTH;

  private final StepClock clock;
  private final BlockStore store;
  private final DiskTrust diskTrust;
  private final MisbehaviorRecord misbehavior;
  private final Epoch epoch;
  private final List<Lane> lanes;
  private final BlockChain chain;
  private final BlockInbox inbox;
  private final BlockRules rules;
private final CutVerifier cutVerifier;
  private final ExecutedStates executedStates;

  BlockProcessor(
      StepClock clock,
      BlockStore store,
      DiskTrust diskTrust,
      MisbehaviorRecord misbehavior,
      Epoch epoch,
      List<Lane> lanes,
      BlockChain chain,
      BlockInbox inbox,
      BlockRules rules, CutVerifier cutVerifier, ExecutedStates executedStates) {
    this.clock = clock;
    this.store = store;
    this.diskTrust = diskTrust;
    this.misbehavior = misbehavior;
    this.epoch = epoch;
    this.lanes = lanes;
    this.chain = chain;
    this.inbox = inbox;
    this.rules = rules;
this.cutVerifier = cutVerifier;
    this.executedStates = executedStates;
  }

  /**
   * Appends the next committed block to the log and returns it, or returns null if there is none or
   * its data is missing.
   */
  @Nullable CommittedBlock commitNextBlock() {
    QuorumCertificate certificate = inbox.getLowestCommit();
    if (certificate == null || inbox.findGap(certificate.getCommitted()) != null) {
      return null;
    }
    List<Proposal> path = inbox.getPath(certificate.getCommitted());
    Checks.checkState(
        !path.isEmpty() && path.getFirst().getParent().equals(chain.getRoot()),
        "committed block %s does not extend the log at %s: more than f replicas are faulty",
        certificate.getCommitted(),
        chain.getRoot());
    Proposal next = path.getFirst();
    if (!chain.holds(next.getRef()) && !holdCommitted(path)) {
      return null;
    }
    boolean isBoundary = next.getBlock().checkpoint().isBoundary();
    LogState log = chain.getBlock(next.getRef()).log();
    CommittedBlock block =
        new CommittedBlock(
            next,
            isBoundary || path.size() == 1 ? certificate : null,
            isBoundary ? List.copyOf(path.subList(1, path.size())) : List.of(),
            log.batches(),
            log.runs());
    if (!appendCommit(block)) {
      return null;
    }
    for (int lane = 0; lane < lanes.size(); lane++) {
      lanes.get(lane).onCommitted(next.getBlock().cut().get(lane));
    }
    return block;
  }

  /**
   * Appends a committed child of the root whose batches are stored, without the lanes. Returns it
   * with its runs, or null if it has fenced this process.
   */
  @Nullable CommittedBlock commitCopiedBlock(
      CommittedBlock copied, IntFunction<List<HeldBatch>> batchesByLane) {
    Proposal proposal = copied.proposal();
    LogState log = chain.sequenceBatches(proposal.getBlock().cut(), batchesByLane);
    Checks.checkState(
        log.logSize() == copied.getCheckpoint().logSize()
            && log.accumulator().computeRoot().equals(copied.getCheckpoint().logRoot()),
        "this replica computes another log than committed %s",
        proposal);
    chain.add(proposal, log);

    CommittedBlock block =
        new CommittedBlock(
            proposal, copied.certificate(), copied.descendants(), log.batches(), log.runs());
    return appendCommit(block) ? block : null;
  }

  private boolean appendCommit(CommittedBlock block) {
    diskTrust.inspectBlock(block.proposal());
    if (diskTrust.isFenced()) {
      return false;
    }
    store.appendCommit(block);
    chain.advanceRoot(block.proposal().getRef());
    inbox.removeReached();
    return true;
  }

  /**
   * A quorum has checked a committed block, so its signatures are not checked again. Its log is
   * recomputed.
   */
  private boolean holdCommitted(List<Proposal> path) {
    Proposal proposal = path.getFirst();
    Block block = proposal.getBlock();
    // A replica that fetched one block's batches in each round trip could fall behind for ever.
    List<Proposal> longestPath = inbox.getCommittedPath();
    prefetchBatches(longestPath.isEmpty() ? path : longestPath);

    if (!requireBatches(block)) {
      return false;
    }
    HeldBlock parent = chain.getRootBlock();
    LogState log = chain.sequence(parent, block.cut());
    Checks.checkState(
        rules.isCutValid(parent, block.cut())
            && rules.isCheckpointValid(
                parent, proposal.getView(), block, log, block.checkpoint().stateDigest()),
        "this replica computes another log than committed %s",
        proposal);
    // A vote for a child may overtake the commit record, but not this one.
    store.appendBlock(proposal);
    chain.add(proposal, log);
    return true;
  }

  private void prefetchBatches(List<Proposal> path) {
    int count = 2 * PREFETCH_BLOCKS - (int) (chain.getRoot().height() % PREFETCH_BLOCKS);
    Block block = path.get(Math.min(path.size(), count) - 1).getBlock();
    for (int lane = 0; lane < lanes.size(); lane++) {
      LaneChain laneChain = lanes.get(lane).getChain();
      ProposalRef tip = block.cut().get(lane).batch();
      if (!laneChain.hasReached(tip)
          && lanes.get(lane).getBacklogSize() < epoch.getParameters().laneWindowBytes()) {
        lanes.get(lane).require(tip);
      }
    }
  }

  /** Returns whether the block's batches are held, and asks for those that are not. */
  private boolean requireBatches(Block block) {
    boolean isComplete = true;
    for (int lane = 0; lane < lanes.size(); lane++) {
      ProposalRef tip = block.cut().get(lane).batch();
      if (!lanes.get(lane).getChain().holds(tip)) {
        lanes.get(lane).require(tip);
        isComplete = false;
      }
    }
    return isComplete;
  }

  /**
   * Validates the received blocks whose parent is held. The newest goes first in asking for
   * batches.
   *
   * @param certified the block of the highest quorum certificate
   */
  void validateBlocks(ProposalRef certified) {
    validateEntries(_ -> true, block -> inbox.getPath(certified).contains(block));
  }

  /**
   * Does the same while commits are pending, for the stored blocks, and for the next few others if
   * {@code includesReceived}.
   */
  void validateAhead(ProposalRef certified, boolean includesReceived) {
    List<Proposal> committedPath = includesReceived ? inbox.getCommittedPath() : List.of();
    if (!committedPath.isEmpty()) {
      prefetchBatches(committedPath);
    }
    long maxHeight = chain.getRoot().height() + (includesReceived ? LOOKAHEAD_BLOCKS : 0);
    validateEntries(
        entry -> entry.source == BlockInbox.Source.STORE || entry.proposal.getHeight() <= maxHeight,
        block -> committedPath.contains(block) || inbox.getPath(certified).contains(block));
  }

  private void validateEntries(
      Predicate<BlockInbox.Entry> filter, Predicate<Proposal> isCertified) {
    for (BlockInbox.Entry entry : inbox.getConnectedEntries().reversed()) {
      String fault = filter.test(entry) ? tryValidate(entry, isCertified) : null;
      if (fault != null) {
        entry.stage = BlockInbox.Stage.INVALID;
        reportFault(entry, fault);
}
}
}

private void reportFault(BlockInbox.Entry entry, String fault) {
if (entry.source == BlockInbox.Source.LEADER) {
          int proposer = epoch.getValidators().getLeader(entry.proposal.getView());
          misbehavior.reportMisbehavior(proposer, entry.proposal + " is invalid: " + fault);
}
}

/**
   * Returns the block's fault, or null if it is now held or still waits for batches, execution or a
   * certificate.
   */
  private @Nullable String tryValidate(BlockInbox.Entry entry, Predicate<Proposal> isCertified) {
    Proposal proposal = entry.proposal;
    Block block = proposal.getBlock();
    HeldBlock parent = chain.getBlock(proposal.getParent());
    if (entry.stage == BlockInbox.Stage.RECEIVED) {
      // A quorum has checked a certified header. Release 0.1.0 had another order of leaders, so the
// seed signature of its last boundary would fail here.
if (!isCertified.test(proposal)) {
  String fault = findHeaderFault(entry, parent);
  if (fault != null) {
    return fault;
  }
  cutVerifier.addBlock(proposal, () -> reportFault(entry, "a lane certificate is invalid"));
}
entry.stage = BlockInbox.Stage.HEADER_VALID;
      clock.getTracer().traceStep(ProposalTracer.Step.HEADER_VALIDATED, proposal);
    }
    if (entry.source != BlockInbox.Source.STORE
        && diskTrust.hasLaterStart(proposal)
        && !isCertified.test(proposal)) {
      return null;
    }
    long executedHeight = block.checkpoint().executedHeight();
    boolean repeatsState = executedHeight == parent.checkpoint().executedHeight();
    boolean isStateKnown = repeatsState || executedStates.hasExecuted(executedHeight);
    // A quorum has checked the state of a certified block. A power cut can lose the commits that
    // lead to that state, and only a descendant of this block commits them again.
    if (!requireBatches(block) || !(isStateKnown || isCertified.test(proposal))) {
      return null;
    }
    if (!rules.isCutValid(parent, block.cut())) {
      return "a tip does not extend its lane's previous tip within the byte limit";
    }
    clock.getTracer().traceStep(ProposalTracer.Step.DATA_AVAILABLE, proposal);
    Hash stateDigest =
        repeatsState
            ? parent.checkpoint().stateDigest()
            : isStateKnown
                ? executedStates.getDigest(executedHeight)
                : block.checkpoint().stateDigest();
    LogState log = chain.sequence(parent, block.cut());
    if (!parent.endsEpoch(epoch)
        && (stateDigest == null
            || !rules.isCheckpointValid(parent, proposal.getView(), block, log, stateDigest))) {
      return "its checkpoint differs from the recomputed one";
    }
    if (entry.source != BlockInbox.Source.STORE) {
      diskTrust.inspectBlock(proposal);
      store.appendBlock(proposal);
    }
    chain.add(proposal, log);
    inbox.removeReached();
    clock.requestPoll();
    return null;
  }

private @Nullable String findHeaderFault(BlockInbox.Entry entry, HeldBlock parent) {
  if (entry.source == BlockInbox.Source.STORE) {
    return null;
  }
  // The engine has verified the certificate only in a block that the leader has sent.
  return entry.source == BlockInbox.Source.PULL && !epoch.getValidators().verifyCertificate(entry.proposal.getJustify())
      ? "its justify is invalid" : rules.findHeaderFault(parent, entry.proposal);
}
}
