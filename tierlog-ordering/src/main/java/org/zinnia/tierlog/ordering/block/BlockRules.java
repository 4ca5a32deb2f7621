package org.zinnia.tierlog.ordering.block;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.dissemination.lane.LaneChain;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.CarriedChanges;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.ConfigurationChange;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NamedProcess;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.cluster.Term;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.LaneEvidence;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * What makes a block valid. The leader builds its checkpoint with the same code that voters check
 * it with.
 */
final class BlockRules {
  /** While execution is further behind than this, a cut must repeat its parent's. */
  static final int MAX_EXECUTION_LAG_BLOCKS = 256;

  /** A leader repeats cuts once execution lags by this many blocks and configured intervals. */
  static final int TOLERATED_EXECUTION_LAG_INTERVALS = 64;

  /** The blocks of an epoch that precede its boundary, at least. An idle log takes 8 timeouts. */
  static final int MIN_EPOCH_BLOCKS = 16;

  private final Epoch epoch;
  private final List<Lane> lanes;

  /**
   * What the proposer of a boundary block signs. BLS signatures are unique, so it cannot choose the
   * next seed.
   */
  record SeedStatement(EngineId engine, Hash seed) implements Statement {
    @Override
    public Domain getDomain() {
      return Domain.EPOCH_SEED;
    }

    @Override
    public void encode(Encoder encoder) {
      encoder.write(engine).write(seed);
    }
  }

  BlockRules(Epoch epoch, List<Lane> lanes) {
    this.epoch = epoch;
    this.lanes = lanes;
  }

  static List<LaneTip> repeatCut(HeldBlock parent) {
    return parent.log().cut().stream().map(LaneTip::repeat).toList();
  }

  /**
   * Returns the cut that orders nothing, and suspends the lane that {@code evidence} is against, if
   * any.
   */
  List<LaneTip> skipLanes(HeldBlock parent, @Nullable LaneEvidence evidence) {
    List<LaneTip> cut = new ArrayList<>(repeatCut(parent));
    if (evidence != null) {
      int lane = evidence.getEngine().lane();
      cut.set(lane, cut.get(lane).suspend(evidence.findDoubleSigners(epoch)));
    }
    return cut;
  }

  /** Returns the only valid payload for a child of a block that ends the epoch. */
  static Block createBoundaryDescendant(HeldBlock parent) {
    return new Block(repeatCut(parent), parent.checkpoint(), null);
  }

  static boolean isExecutionLagging(long height, long executedHeight) {
    return height - executedHeight > MAX_EXECUTION_LAG_BLOCKS;
  }

  /**
   * Epochs end at multiples of their duration in Unix time, with the first block at or after one.
   * An epoch's first blocks never end it, so a boundary that was slow to commit is not followed by
   * another before the new lanes have replaced dead leaders.
   *
   * <p>The first epoch that binds the governance records ends right after those blocks. Only its
   * boundary shows a client that a liar has given it a discarded record.
   */
  boolean isBoundaryDue(Checkpoint parent, long timestampMs) {
    long durationMs = epoch.getParameters().epochDurationMs();
    return parent.height() >= epoch.getStartCheckpoint().height() + MIN_EPOCH_BLOCKS
        && (timestampMs / durationMs > parent.timestampMs() / durationMs
            || epoch.startsBindingRecords());
  }

  /**
   * A configuration change, a view of a new term or a lane's lost quorum ends the epoch at once,
   * whatever the schedule.
   */
  boolean isBoundary(
      Checkpoint parent,
      View view,
      long timestampMs,
      @Nullable ConfigurationChange change,
      @Nullable LaneEvidence evidence) {
    return change != null
        || evidence instanceof LaneEvidence.LostQuorum
        || startsTerm(view)
        || isBoundaryDue(parent, timestampMs);
  }

  /** A term's first block orders no batch, because its epoch still accepts revoked bundles. */
  boolean startsTerm(View view) {
    return view.getTerm() > epoch.getTerm().number();
  }

  /** Carried changes are valid only if the version has the format after them. */
  static boolean supportsNamedProcesses(Epoch epoch, @Nullable ConfigurationChange change) {
    return change instanceof CarriedChanges
        || epoch.getConfiguration().version() >= ProtocolVersion.NAMED_PROCESSES;
  }

  SeedStatement getSeedStatement() {
    return new SeedStatement(epoch.getValidators().getEngine(), epoch.getSeed());
  }

  /**
   * Returns whether a block may move a lane from {@code parentTip} to {@code tip}, as far as held
   * batches show.
   */
  boolean mayAdvance(int lane, ProposalRef parentTip, ProposalRef tip) {
    LaneChain chain = lanes.get(lane).getChain();
    return tip.height() > parentTip.height()
        && chain.isAncestor(parentTip, tip)
        && lanes.get(lane).getCutLimit().fitsCut(parentTip, tip);
  }

  Checkpoint createCheckpoint(
      HeldBlock parent,
      View view,
      LogState log,
      long timestampMs,
      long executedHeight,
      Hash stateDigest,
      @Nullable Bytes seedSignature,
      @Nullable ConfigurationChange change,
      List<NamedProcess> namedProcesses) {
    return new Checkpoint(
        epoch.getNumber(),
        parent.ref().height() + 1,
        timestampMs,
        log.logSize(),
        log.accumulator().computeRoot(),
        executedHeight,
        stateDigest,
        seedSignature == null
            ? null
            : createNextEpoch(
                epoch.getTerm().createNext(parent.view(), view),
                log.cut(),
                seedSignature,
                change,
                namedProcesses));
  }

  static Hash computeSeed(Term term, Bytes seedSignature) {
    return term.createSeed(Domain.EPOCH_SEED.computeHash(out -> out.writeBytes(seedSignature)));
  }

  private static NextEpoch createNextEpoch(
      Term term,
      List<LaneTip> cut,
      Bytes seedSignature,
      @Nullable ConfigurationChange change,
      List<NamedProcess> namedProcesses) {
    return new NextEpoch(
        computeSeed(term, seedSignature),
        cut.stream().flatMap(tip -> tip.doubleSigners().stream()).sorted().toList(),
        change,
        namedProcesses);
  }

  /**
   * Checks what needs neither batches nor execution, except the signatures that {@link CutVerifier}
 * checks. Returns the first fault, or null.
   */
  @Nullable String findHeaderFault(HeldBlock parent, Proposal proposal) {
    Block block = proposal.getBlock();
    Checkpoint checkpoint = block.checkpoint();
    Checkpoint previous = parent.checkpoint();
    if (parent.endsEpoch(epoch)) {
      return block.equals(createBoundaryDescendant(parent))
          ? null
          : "it does not repeat the boundary";
    }
    if (block.cut().size() != lanes.size()) {
      return "its cut has " + block.cut().size() + " lanes";
    }
    if (checkpoint.timestampMs() < previous.timestampMs()
        || checkpoint.executedHeight() < previous.executedHeight()
        || checkpoint.executedHeight() > previous.height()) {
      return "its timestamp or executed height is out of range";
    }
    boolean ordersBatches = block.cut().stream().anyMatch(tip -> tip.certificate() != null);
    if (ordersBatches && startsTerm(proposal.getView())) {
      return "it orders batches from before its recovery plan";
    }
    if (ordersBatches && isExecutionLagging(proposal.getHeight(), checkpoint.executedHeight())) {
      return "it orders batches while execution lags";
    }
    ConfigurationChange change = checkpoint.getConfigurationChange();
    if (isBoundary(previous, proposal.getView(), checkpoint.timestampMs(), change, block.evidence())
        ? !isSeedSigned(proposal)
        : block.seedSignature() != null) {
      return "its seed signature is missing, invalid or not due";
    }
    if (change instanceof CarriedChanges && !startsTerm(proposal.getView())) {
      return "it carries changes, but starts no term";
    }
    if (change != null && !change.isDueAt(epoch, checkpoint)) {
      return "its configuration change is too early in the epoch";
    }
    String changeFault = change == null ? null : change.findFault(epoch, checkpoint.timestampMs());
    if (changeFault != null) {
      return "its configuration change is invalid: " + changeFault;
    }
    if (!checkpoint.listNamedProcesses().isEmpty()
        && !(startsTerm(proposal.getView()) && supportsNamedProcesses(epoch, change))) {
      return "it names processes, but starts no term of protocol version "
          + ProtocolVersion.NAMED_PROCESSES;
    }
    LaneEvidence evidence = block.evidence();
    if (evidence != null
        && (!evidence.isRecordableAfter(previous, epoch)
            || !evidence.verify(epoch)
            || parent.log().cut().get(evidence.getEngine().lane()).isSuspended())) {
      return "its evidence is invalid or has been recorded before";
    }
    return findCertificateFault(skipLanes(parent, evidence), block.cut());
  }

  private boolean isSeedSigned(Proposal proposal) {
    ValidatorSet validators = epoch.getValidators();
    Bytes seedSignature = proposal.getBlock().seedSignature();
    int proposer = validators.getLeader(proposal.getView());
    AggregateSignature signature =
        seedSignature == null || proposer < 0
            ? null
            : validators.aggregate(Map.of(proposer, seedSignature));
    // Aggregation re-encodes the point, so a second encoding of the same signature cannot change
    // the seed.
    return signature != null
        && signature.signature().equals(seedSignature)
        && validators.verifySignature(getSeedStatement(), signature);
  }

  private @Nullable String findCertificateFault(List<LaneTip> skippingCut, List<LaneTip> cut) {
    
    for (int index = 0; index < cut.size(); index++) {
      Lane lane = lanes.get(index);
      LaneTip tip = cut.get(index);
      LaneTip skipped = skippingCut.get(index);
      QuorumCertificate certificate = tip.certificate();
      boolean isConsistent =
          certificate == null
              ? tip.equals(skipped)
              : !skipped.isSuspended()
                  && !tip.isSuspended()
                  && tip.batch().height() > skipped.batch().height()
                  && certificate.commits(tip.batch())
                  && certificate.statement().engine().equals(lane.getCommittee().getEngine());
      if (!isConsistent) {
        return "the tip of lane " + index + " is neither repeated nor a later committed batch";
      }
      }
return null;
}

/**
   * Returns whether each changed tip, which is held, extends its predecessor within the byte limit.
   */
  boolean isCutValid(HeldBlock parent, List<LaneTip> cut) {
    return IntStream.range(0, cut.size())
        .allMatch(
            lane ->
                cut.get(lane).certificate() == null
                    || mayAdvance(
                        lane, parent.log().cut().get(lane).batch(), cut.get(lane).batch()));
  }

  /**
   * Returns whether the block's checkpoint is the one that follows from {@code log} and {@code
   * stateDigest}.
   */
  boolean isCheckpointValid(
      HeldBlock parent, View view, Block block, LogState log, Hash stateDigest) {
    Checkpoint checkpoint = block.checkpoint();
    return checkpoint.equals(
        createCheckpoint(
            parent,
            view,
            log,
            checkpoint.timestampMs(),
            checkpoint.executedHeight(),
            stateDigest,
            block.seedSignature(),
            checkpoint.getConfigurationChange(),
            checkpoint.listNamedProcesses()));
  }
}
