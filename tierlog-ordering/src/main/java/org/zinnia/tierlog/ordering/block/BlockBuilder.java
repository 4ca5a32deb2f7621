package org.zinnia.tierlog.ordering.block;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.core.port.StoredRun;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.service.ClockMonitor;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.ConfigurationChange;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.LaneEvidence;
import org.zinnia.tierlog.protocol.log.LaneTip;

/**
 * The leader's choice of the next block. For each lane it takes the highest committed batch that it
 * holds and that a quorum reports. A lane with nothing new repeats its tip, and nothing waits for
 * it.
 */
final class BlockBuilder {
  /**
   * After finding nothing to order, the leader looks again this many times in a proposal interval
   * at most.
   */
  private static final int ATTEMPTS_PER_INTERVAL = 10;

  private final StepClock clock;
  private final Keyring keys;
  private final ClockMonitor clockMonitor;
  private final Epoch epoch;
  private final List<Lane> lanes;
  private final BlockChain chain;
  private final BlockRules rules;
  private final StatusTable statuses;
  private final EvidencePool evidencePool;
  private final LongFunction<@Nullable ConfigurationChange> changeFinder;
  private final TermStart termStart;
  private final ExecutedStates executedStates;
  private final Deadline nextEmptyBlock;

  /** Whether the last attempt left out a batch that too few replicas report. */
  private boolean isAnyLaneBlocked;

  private long nextAttemptMs = Long.MIN_VALUE;

  BlockBuilder(
      StepClock clock,
      Keyring keys,
      ClockMonitor clockMonitor,
      Epoch epoch,
      List<Lane> lanes,
      BlockChain chain,
      BlockRules rules,
      StatusTable statuses,
      EvidencePool evidencePool,
      LongFunction<@Nullable ConfigurationChange> changeFinder,
      TermStart termStart,
      ExecutedStates executedStates) {
    this.clock = clock;
    this.keys = keys;
    this.clockMonitor = clockMonitor;
    this.epoch = epoch;
    this.lanes = lanes;
    this.chain = chain;
    this.rules = rules;
    this.statuses = statuses;
    this.evidencePool = evidencePool;
    this.changeFinder = changeFinder;
    this.termStart = termStart;
    this.executedStates = executedStates;
    this.nextEmptyBlock = new Deadline(clock);
  }

  /**
   * Returns the next block, or null if the clock is not trusted, or if the block would be empty and
   * no empty one is due.
   */
  @Nullable Block createBlock(HeldBlock parent, View view, boolean isRequired) {
    if (!parent.endsEpoch(epoch) && !clockMonitor.isClockTrusted()) {
      return null;
    }
    // An idle log still commits, which keeps the followers' timers running and shows readers that
    // it is fresh.
    boolean isDue = isRequired || nextEmptyBlock.hasExpired();
    if (!isDue && (parent.endsEpoch(epoch) || !clock.isDue(nextAttemptMs))) {
      return null;
    }
    Block block =
        parent.endsEpoch(epoch)
            ? BlockRules.createBoundaryDescendant(parent)
            : build(parent, view, isDue);
    if (block != null) {
      nextEmptyBlock.restart(epoch.getTiming().idleBlockIntervalMs());
    } else if (isAnyLaneBlocked) {
      nextAttemptMs =
          clock.getNowMs() + epoch.getParameters().blockIntervalMs() / ATTEMPTS_PER_INTERVAL;
    }
    return block;
  }

  /** Returns the next epoch's seed if this replica proposes the boundary in the present term. */
  Hash computeNextSeed() {
    return BlockRules.computeSeed(epoch.getTerm(), signSeed());
  }

  private Bytes signSeed() {
    return keys.selectKeys(epoch.getConfiguration())
        .voteSigner()
        .sign(epoch.getValidators().createMessage(rules.getSeedStatement()));
  }

  private @Nullable Block build(HeldBlock parent, View view, boolean isDue) {
    LaneEvidence evidence = evidencePool.findUnrecorded(parent.log().cut());
    List<LaneTip> cut = selectCut(rules.skipLanes(parent, evidence));
    if (!isDue && evidence == null && !ordersBundles(parent, cut) && !advancesOutcomes(parent)) {
      return null;
    }
    Map.Entry<Long, Hash> state = selectState(parent);
    if (isExecutionLagging(parent.ref().height() + 1, state.getKey())) {
      if (!isDue) {
        return null;
      }
      cut = rules.skipLanes(parent, evidence);
    } else if (rules.startsTerm(view)) {
      cut = rules.skipLanes(parent, evidence);
    }
    return assemble(parent, view, cut, state, evidence);
  }

  /** Blocks can be three times as frequent as configured, so their number alone is no measure. */
  private boolean isExecutionLagging(long height, long executedHeight) {
    long intervalCount = BlockRules.TOLERATED_EXECUTION_LAG_INTERVALS;
    return BlockRules.isExecutionLagging(height, executedHeight)
        || (height - executedHeight > intervalCount
            && executedStates.computeLagMs(executedHeight)
                > intervalCount * epoch.getParameters().blockIntervalMs());
  }

  /**
   * Empty batches alone are not worth a block, which would make the next bundles wait for a whole
   * interval.
   */
  private boolean ordersBundles(HeldBlock parent, List<LaneTip> cut) {
    return IntStream.range(0, cut.size())
        .anyMatch(
            lane ->
                lanes
                    .get(lane)
                    .getChain()
                    .hasContent(
                        parent.log().cut().get(lane).batch().height(), cut.get(lane).batch()));
  }

  /**
   * Returns whether clients wait for a child of {@code parent} even if it orders nothing: it certifies
   * new outcomes, or has the summary that a large parent lacks.
   */
  private boolean advancesOutcomes(HeldBlock parent) {
    Checkpoint previous = parent.checkpoint();
    long outcomeHeight = executedStates.findOutcomeHeightAbove(previous.executedHeight());
    List<StoredRun> runs = parent.log().runs();
    return (outcomeHeight <= previous.height() && outcomeHeight <= selectState(parent).getKey())
        || (!runs.isEmpty()
            && previous.height()
                    % StateSummary.computeIntervalBlocks(
                        epoch.getConfiguration().version(),
                        previous,
                        previous.logSize() - runs.getFirst().run().firstIndex())
                != 0);
  }

  /**
   * Returns the latest height and state digest that this replica and a quorum have reached, or else
   * the parent's.
   */
  private Map.Entry<Long, Hash> selectState(HeldBlock parent) {
    Checkpoint previous = parent.checkpoint();
    Map.Entry<Long, Hash> state =
        executedStates.findAtOrBelow(statuses.getQuorumExecutedHeight(executedStates));
    return state != null && state.getKey() > previous.executedHeight()
        ? state
        : Map.entry(previous.executedHeight(), previous.stateDigest());
  }

  private Block assemble(
      HeldBlock parent,
      View view,
      List<LaneTip> cut,
      Map.Entry<Long, Hash> state,
      @Nullable LaneEvidence evidence) {
    Checkpoint previous = parent.checkpoint();
    long timestampMs = Math.max(previous.timestampMs(), clock.getWallClockMs());
    ConfigurationChange change = changeFinder.apply(timestampMs);
    Bytes seedSignature =
        rules.isBoundary(previous, view, timestampMs, change, evidence) ? signSeed() : null;
    LogState log = chain.sequence(parent, cut);
    return new Block(
        cut,
        rules.createCheckpoint(
            parent,
            view,
            log,
            timestampMs,
            state.getKey(),
            state.getValue(),
            seedSignature,
            change,
            termStart.listNamedProcesses(view.getTerm())),
        seedSignature,
        evidence);
  }

  /**
   * Verifies the chosen certificates together. If that fails, it finds the invalid ones and skips
   * their lanes.
   */
  private List<LaneTip> selectCut(List<LaneTip> skippingCut) {
    List<LaneTip> cut = new ArrayList<>(skippingCut);
    Map<Integer, QuorumCertificate> chosen = new TreeMap<>();
    isAnyLaneBlocked = false;
    for (int lane = 0; lane < lanes.size(); lane++) {
      QuorumCertificate certificate = selectCertificate(lane, cut.get(lane));
      if (certificate != null) {
        chosen.put(lane, certificate);
      }
    }
    boolean areAllValid =
        epoch.verifyLaneCertificates(
            chosen.entrySet().stream()
                .filter(
                    entry ->
                        !lanes.get(entry.getKey()).getCertificates().isVerified(entry.getValue()))
                .map(Map.Entry::getValue)
                .toList());
    chosen.forEach(
        (lane, certificate) -> {
          if (areAllValid || lanes.get(lane).verifyCertificate(certificate)) {
            lanes.get(lane).getCertificates().addVerified(certificate);
            cut.set(lane, new LaneTip(certificate.getCommitted(), certificate));
          }
        });
    return cut;
  }

  private @Nullable QuorumCertificate selectCertificate(int index, LaneTip skipped) {
    Lane lane = lanes.get(index);
    ProposalRef parentTip = skipped.batch();
    QuorumCertificate highest =
        skipped.isSuspended()
            ? null
            : lane.getCertificates()
                .findHighest(batch -> rules.mayAdvance(index, parentTip, batch));
    if (highest == null) {
      return null;
    }
    ProposalRef tip = highest.getCommitted();
    long quorumHeight = statuses.getQuorumHeight(index, lane.getChain(), tip);
    QuorumCertificate selected =
        lane.getCertificates()
            .findHighest(
                batch ->
                    batch.height() > parentTip.height()
                        && batch.height() <= quorumHeight
                        && lane.getChain().isAncestor(batch, tip));
    isAnyLaneBlocked |= selected == null;
    return selected;
  }
}
