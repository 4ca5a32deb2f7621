package org.zinnia.tierlog.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.OutcomeLeaf;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.message.SyncMessage.Blocks;
import org.zinnia.tierlog.core.message.SyncMessage.BlocksRequest;
import org.zinnia.tierlog.core.message.SyncMessage.Leaves;
import org.zinnia.tierlog.core.message.SyncMessage.LeavesRequest;
import org.zinnia.tierlog.core.message.SyncMessage.OfferedRun;
import org.zinnia.tierlog.core.message.SyncMessage.RunBatchRequest;
import org.zinnia.tierlog.core.message.SyncMessage.Runs;
import org.zinnia.tierlog.core.message.SyncMessage.RunsRequest;
import org.zinnia.tierlog.core.port.BlockRuns;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.execution.query.BlockCache;
import org.zinnia.tierlog.execution.query.ProofBuilder;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.MerkleRangeProof;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/**
 * Bug 9: a store with the gap from 2 to 8 asks one source, which may lie, for block 5. The test
 * needs real stores, so it is in this module.
 */
class BlockCopyTest {
  private static final Span GAP = new Span(1, 8);
  private static final int HEIGHT = 5;
  private static final StreamId STREAM = new StreamId(0, 0);
  private static final Hash FALSE_HASH = SigningCluster.createHash(666);

  private final SigningCluster cluster = new SigningCluster(4, 1);
  private final EpochChain epochs = new EpochChain(cluster.getEpoch());
  private final SegmentStore source = createStore(GAP.endHeight());
  private final SegmentStore target = createStore(GAP.baseHeight());

  BlockCopyTest() {
    MerkleAccumulator accumulator = source.readAccumulator(GAP.endHeight());
    target.appendSnapshot(
        new CertifiedSnapshot(
            source.readBlock(GAP.endHeight()).proposal(),
            List.of(),
            accumulator,
            accumulator,
            Map.of(STREAM, GAP.endHeight()),
            List.of()));
  }

  @Test
  void trueStartTakesNoCountersOrOutcomeRootFromItsSource() {
    assertThat(copyBlock(HEIGHT, answer -> answer).hasFailed()).isFalse();

    assertThat(target.getSpans()).contains(new Span(HEIGHT, HEIGHT));
    assertThat(target.readAccumulator(HEIGHT)).isEqualTo(source.readAccumulator(HEIGHT));
    assertThat(target.findHeightBySequence(STREAM, HEIGHT - 1)).hasValue(HEIGHT);
    assertThat(target.readTip(HEIGHT).nextSequences()).isEmpty();
    assertThat(target.hasBaseState(HEIGHT)).isFalse();
  }

  @Test
  void rejectsFalsePeaks() {
    checkNoSpanStarts(
        answer -> {
          if (!(answer instanceof Leaves leaves)) {
            return answer;
          }
          MerkleProof first = leaves.proof().first();
          List<Hash> siblings = new ArrayList<>(first.siblings());
          siblings.set(0, FALSE_HASH);
          return new Leaves(
              leaves.request(),
              leaves.leaves(),
              new MerkleRangeProof(
                  new MerkleProof(first.index(), first.leafCount(), siblings),
                  leaves.proof().last()),
              0);
        });
    assertThat(target.getSalvage().findMissingLeaf(1)).isOne();
  }

  @Test
  void rejectsFalseLeaves() {
    checkNoSpanStarts(
        answer ->
            answer instanceof Leaves leaves
                ? new Leaves(
                    leaves.request(),
                    Collections.nCopies(leaves.leaves().size(), new OutcomeLeaf(FALSE_HASH, null)),
                    leaves.proof(),
                    0)
                : answer);
    assertThat(target.getSalvage().findMissingLeaf(1)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {HEIGHT - 1, HEIGHT + 1})
  void rejectsTheTruePeaksOfAnotherBlock(int height) {
    checkNoSpanStarts(
        answer ->
            answer instanceof Runs runs
                ? new Runs(
                    runs.request(),
                    Math.max(height, HEIGHT),
                    Math.min(height, HEIGHT),
                    true,
                    0,
                    List.of(),
                    List.of())
                : answer);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsAProposalWithAFalseStateDigest(boolean hasCertificate) {
    CommittedBlock block = source.readBlock(HEIGHT);
    Checkpoint checkpoint =
        new Checkpoint(0, HEIGHT, 0, HEIGHT, block.getCheckpoint().logRoot(), 1, FALSE_HASH, null);
    Proposal forged =
        createProposal(
            block.proposal().getParent(),
            new Block(block.proposal().getBlock().cut(), checkpoint, null));

    copyBlock(
        HEIGHT,
        answer ->
            answer instanceof Blocks
                ? new Blocks(
                    HEIGHT - 1, List.of(forged), hasCertificate ? block.certificate() : null)
                : answer);

    assertThat(target.listGaps()).containsExactly(GAP);
    assertThat(target.getSalvage().findBlock(HEIGHT)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsRunsWithAFalseStreamCounter(boolean isAlias) {
    OfferedRun forged =
        new OfferedRun(
            new Run(createBundle(666).getBundle().computeHeader(), 0, HEIGHT - 1), false);

    BlockCopy copy =
        copyBlock(
            isAlias ? BlockRuns.toAliasHeight(HEIGHT - 1) : HEIGHT,
            answer ->
                answer instanceof Runs runs
                    ? new Runs(
                        runs.request(),
                        runs.height(),
                        runs.leafCount(),
                        false,
                        1,
                        List.of(forged),
                        List.of())
                    : answer);

    assertThat(copy.hasFailed()).isTrue();
    assertThatThrownBy(() -> target.findHeightByIndex(HEIGHT - 1))
        .isInstanceOf(HistoryUnavailableException.class);
  }

  @Test
  void servesTheSameProofsFromRunsWithoutTheirProposal() {
    for (long leafIndex = HEIGHT - 1; leafIndex < GAP.endHeight(); leafIndex++) {
      copyBlock(BlockRuns.toAliasHeight(leafIndex), answer -> answer);
    }
    Checkpoint checkpoint = source.readBlock(GAP.endHeight()).getCheckpoint();
    ProofBuilder expected = new ProofBuilder(source, source, new BlockCache(source));
    ProofBuilder actual = new ProofBuilder(target, target, new BlockCache(target));

    assertThat(actual.readRange(HEIGHT - 1, HEIGHT, checkpoint).slices().getFirst().toBytes())
        .isEqualTo(
            expected.readRange(HEIGHT - 1, HEIGHT, checkpoint).slices().getFirst().toBytes());
    assertThat(actual.proveRun(actual.locateRun(STREAM, HEIGHT - 1).orElseThrow(), checkpoint))
        .isEqualTo(
            expected.proveRun(expected.locateRun(STREAM, HEIGHT - 1).orElseThrow(), checkpoint));
    assertThatThrownBy(() -> actual.proveBlockAt(HEIGHT - 1))
        .isInstanceOf(HistoryUnavailableException.class);
  }

  /** Bug 188: nothing proves that an orphan was ordered, so a liar can make up any number. */
  @Test
  void copiesOrphansOnlyWithinThePeersBudget() {
    BatchBody body = BatchBody.concatenate(List.of(cluster.createBundle(STREAM, 0, 1, 1 << 20)));
    List<Proposal> batches =
        IntStream.range(0, 100)
            .mapToObj(
                index ->
                    cluster.createBatch(
                        0, new ProposalRef(1, SigningCluster.createHash(index)), body.getBatch()))
            .toList();
    OrphanCopy copy = new OrphanCopy(target, epochs, new DeferredReads(null, null));

    copy.addAnswer(new SyncMessage.Orphans(batches.stream().map(Proposal::getRef).toList()));
    batches.forEach(
        batch ->
            copy.addAnswer(
                new SyncMessage.HashedBatch(
                    new SyncMessage.OrderedBatch(batch, body.getEncoding()), List.of())));

    assertThat(target.getSalvage().listOrphans()).hasSize(OrphanCopy.PEER_BUDGET_BYTES >> 20);
    assertThat(copy.hasOfferedData()).isTrue();
  }

  /** Bug 189: the search for a stored certificate failed at the hole. */
  @Test
  void provesABlockBelowAHoleByTheCertificateThatALaterOneCarries() {
    CommittedBlock second = source.readBlock(2);
    target.appendCommit(
        new CommittedBlock(
            second.proposal(), null, List.of(), List.of(StoredBatch.ABSENT), second.runs()));
    target.appendCommit(
        CommittedBlock.createFromProposal(
            new Proposal(
                View.FIRST,
                second.proposal().getRef(),
                second.certificate(),
                List.of(),
                second.proposal().getBlock())));

    assertThat(
            new ProofBuilder(target, target, new BlockCache(target))
                .proveBlockAt(1)
                .current()
                .verifyChain())
        .isEqualTo(second.getCheckpoint());
  }

  private void checkNoSpanStarts(UnaryOperator<SyncMessage> forgery) {
    assertThat(copyBlock(HEIGHT, forgery).hasFailed()).isTrue();
    assertThat(target.listGaps()).containsExactly(GAP);
  }

  private BlockCopy copyBlock(long height, UnaryOperator<SyncMessage> forgery) {
    BlockCopy copy =
        new BlockCopy(
            target, epochs, new CommitVerifier(epochs), new DeferredReads(null, null), GAP, height);
    Network network =
        (_, message) -> {
          switch (forgery.apply(((PeerMessage.Sync) message).message())) {
            case Runs runs -> copy.onRuns(runs);
            case Leaves leaves -> copy.onLeaves(leaves);
            case Blocks blocks -> copy.onBlocks(1, blocks);
            case SyncMessage batch ->
                assertThat(copy.addBatch(MessageReader.hashBatch((SyncMessage.OrderedBatch) batch)))
                    .isTrue();
          }
        };
    SweepReader reader = new SweepReader(source, network);
    while (copy.getRequest() != null) {
      switch (copy.getRequest()) {
        case RunsRequest runs -> reader.sendRuns(0, runs);
        case LeavesRequest leaves -> reader.sendLeaves(0, leaves);
        case BlocksRequest blocks ->
            new HistoryReader(source, network, epochs).sendBackfillBlocks(0, blocks.height());
        case SyncMessage.Request batch -> reader.sendBatch(0, (RunBatchRequest) batch);
      }
    }
    copy.storeBlock();
    return copy;
  }

  /** Each block has one batch with one instruction. */
  private SegmentStore createStore(long blockCount) {
    SegmentStore store =
        SegmentStore.open(
            new MemoryDisk(), cluster.getEpoch().getClusterId(), 0, StoreOptions.TINY);
    ProposalRef parent = cluster.getEpoch().getValidators().getGenesisCertificate().getProposal();
    ProposalRef laneTip = cluster.getLaneGenesis(0);
    for (long height = 1; height <= blockCount; height++) {
      VerifiedBundle bundle = createBundle(height - 1);
      BatchBody body = BatchBody.concatenate(List.of(bundle));
      Proposal batch = cluster.createBatch(0, laneTip, body.getBatch());
      laneTip = batch.getRef();
      Run run = new Run(bundle.getBundle().computeHeader(), 0, height - 1);
      Hash logRoot =
          store
              .readAccumulator(height - 1)
              .appendLeaf(Run.computeBlockRoot(List.of(run)))
              .computeRoot();
      Proposal block =
          createProposal(
              parent,
              new Block(
                  List.of(new LaneTip(laneTip, null)),
                  new Checkpoint(0, height, 0, height, logRoot, 0, Hash.ZERO, null),
                  null));
      parent = block.getRef();
      store.appendCommit(
          new CommittedBlock(
              block,
              cluster.certifyCommit(block),
              List.of(),
              List.of(new StoredBatch(0, laneTip, store.appendBatch(batch, body.getEncoding()))),
              List.of(new StoredRun(run, 0, 0, body.getEncoding().getLength()))));
    }
    return store;
  }

  private Proposal createProposal(ProposalRef parent, Block block) {
    return new Proposal(
        View.FIRST,
        parent,
        cluster.getEpoch().getValidators().getGenesisCertificate(),
        List.of(),
        block);
  }

  private VerifiedBundle createBundle(long sequence) {
    return cluster.createBundle(STREAM, sequence, 1, 10);
  }
}
