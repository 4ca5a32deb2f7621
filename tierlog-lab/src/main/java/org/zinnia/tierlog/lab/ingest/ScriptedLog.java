package org.zinnia.tierlog.lab.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.execution.ExecutionState;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.ordering.block.LogState;
import org.zinnia.tierlog.ordering.block.Sequencer;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * Orders and executes batches as a healthy cluster would, with its own sequencer and ledger. The
 * measured replica votes for a block only if it computes the same log root and state digest.
 */
final class ScriptedLog {
  /** How far the state digest of a block trails it, at least. */
  private static final int EXECUTION_LAG_BLOCKS = 5;

  /** What a replica receives in one block interval. The block orders batches of earlier rounds. */
  record Round(List<DisseminationMessage.BatchDelivery> batches, Proposal block) {}

  private record ProposedBatch(Proposal proposal, BatchBody body) {}

  private final Epoch epoch;
  private final ScriptedChain topLayer;
  private final List<Signer> leaderSigners = new ArrayList<>();
  private final List<ScriptedChain> lanes = new ArrayList<>();
  private final List<Deque<ProposedBatch>> unorderedBatches = new ArrayList<>();
  private final StreamCounters counters = new StreamCounters(Map.of());
  private final ExecutionState execution;
  private final NavigableMap<Long, Hash> stateDigests = new TreeMap<>(Map.of(0L, Hash.ZERO));
  private LogState log;
  private long height;

  ScriptedLog(LabDirectory lab, Epoch epoch, int measuredMember) throws IOException {
    this.epoch = epoch;
    topLayer = new ScriptedChain(lab, epoch.getValidators(), measuredMember);
    List<LaneTip> cut = new ArrayList<>();
    for (ValidatorSet committee : epoch.getCommittees()) {
      lanes.add(new ScriptedChain(lab, committee, measuredMember));
      Path keyDirectory = lab.getReplica(committee.getLeader(View.FIRST)).getKeyDirectory();
      Bytes replyKey =
          KeyFile.read(KeyFile.Kind.REPLY.resolveFile(keyDirectory), KeyFile.Kind.REPLY);
      leaderSigners.add(epoch.getCrypto().ed25519().createSigner(replyKey));
      unorderedBatches.add(new ArrayDeque<>());
      cut.add(new LaneTip(committee.getGenesisCertificate().getProposal(), null));
    }
    log = new LogState(cut, 0, MerkleAccumulator.EMPTY, Map.of(), List.of(), List.of());
    execution = new ExecutionState(epoch.getGenesis(), new SettlementLedger(epoch.getGenesis()));
  }

  /** Any thread may call it. */
  void requestNonce(EngineId engine, Nonce nonce) {
    (engine.isTopLayer() ? topLayer : lanes.get(engine.lane())).requestNonce(nonce);
  }

  Round appendRound(List<List<BatchBody>> bodiesByLane) {
    Proposal block = appendBlock();
    List<DisseminationMessage.BatchDelivery> deliveries = new ArrayList<>();
    for (int lane = 0; lane < lanes.size(); lane++) {
      for (BatchBody body : bodiesByLane.get(lane)) {
        Proposal proposal = lanes.get(lane).appendProposal(body.getBatch());
        unorderedBatches.get(lane).add(new ProposedBatch(proposal, body));
        deliveries.add(
            new DisseminationMessage.BatchDelivery(proposal, null, false, body.getEncoding())
                .withSignature(epoch, leaderSigners.get(lane)));
      }
    }
    return new Round(deliveries, block);
  }

  private Proposal appendBlock() {
    height++;
    List<LaneTip> cut = IntStream.range(0, lanes.size()).mapToObj(this::selectTip).toList();
    List<BatchBody> bodies = new ArrayList<>();
    log =
        Sequencer.sequenceBatches(
            height,
            log,
            counters::getNextSequence,
            cut,
            lane -> takeBatches(lane, cut.get(lane).batch().height(), bodies));
    counters.advance(log.nextSequences());
    Map.Entry<Long, Hash> state =
        Objects.requireNonNull(stateDigests.floorEntry(Math.max(0, height - EXECUTION_LAG_BLOCKS)));
    stateDigests.headMap(state.getKey()).clear();
    Checkpoint checkpoint =
        new Checkpoint(
            0,
            height,
            System.currentTimeMillis(),
            log.logSize(),
            log.accumulator().computeRoot(),
            state.getKey(),
            state.getValue(),
            null);
    Proposal block = topLayer.appendProposal(new Block(cut, checkpoint, null));
    executeBlock(block, bodies);
    return block;
  }

  /** Returns the highest batch that the header of a batch already sent shows to be committed. */
  private LaneTip selectTip(int lane) {
    ProposedBatch newest = unorderedBatches.get(lane).peekLast();
    if (newest == null || !newest.proposal().getJustify().isCommit()) {
      return log.cut().get(lane).repeat();
    }
    QuorumCertificate certificate = newest.proposal().getJustify();
    return new LaneTip(certificate.getCommitted(), certificate);
  }

  /**
   * Removes the lane's batches up to {@code tipHeight}, and adds their bodies to {@code bodies}.
   */
  private List<HeldBatch> takeBatches(int lane, long tipHeight, List<BatchBody> bodies) {
    Deque<ProposedBatch> batches = unorderedBatches.get(lane);
    List<HeldBatch> taken = new ArrayList<>();
    while (!batches.isEmpty() && batches.getFirst().proposal().getHeight() <= tipHeight) {
      ProposedBatch batch = batches.removeFirst();
      StoredBatch stored = new StoredBatch(lane, batch.proposal().getRef(), 0);
      List<HeldBatch.Slot> slots = HeldBatch.createSlots(batch.body().getBundles());
      taken.add(new HeldBatch(batch.proposal(), stored, slots, 0, 0));
      bodies.add(batch.body());
    }
    return taken;
  }

  /** No bundle is a duplicate or follows a gap, so the block's runs are its bundles, in order. */
  private void executeBlock(Proposal block, List<BatchBody> bodies) {
    Iterator<StoredRun> runs = log.runs().iterator();
    execution.executeBlock(
        block.getBlock().checkpoint(),
        visitor ->
            bodies.stream()
                .flatMap(body -> body.getBundles().stream())
                .forEach(bundle -> visitor.accept(runs.next().run(), bundle.getBundle())));
    if (execution.isSummaryDue(height)) {
      stateDigests.put(height, execution.computeSummary(block.getRef()).computeDigest());
    }
  }
}
