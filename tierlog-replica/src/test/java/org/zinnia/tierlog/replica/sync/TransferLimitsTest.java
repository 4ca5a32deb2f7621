package org.zinnia.tierlog.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.OutcomeLeaf;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.message.SyncMessage.Leaves;
import org.zinnia.tierlog.core.message.SyncMessage.LeavesRequest;
import org.zinnia.tierlog.core.message.SyncMessage.SnapshotRequest;
import org.zinnia.tierlog.core.message.SyncMessage.StateRange;
import org.zinnia.tierlog.core.message.SyncMessage.StateRequest;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.OutcomeTransfer;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.execution.ApplicationMachine;
import org.zinnia.tierlog.execution.CertifiedState;
import org.zinnia.tierlog.execution.StateTransfer;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.ChunkList;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BlockCodes;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.merkle.MerkleNodes;
import org.zinnia.tierlog.runtime.state.StateSnapshot;

/** The largest state, and the largest outcomes of one block, that a replica sends. */
class TransferLimitsTest {
  private final SigningCluster cluster = new SigningCluster(4, 1);
  private int loadedChunkCount;
  private final List<SyncMessage> answers = new ArrayList<>();
  private final Network network =
      (_, message) -> answers.add(((PeerMessage.Sync) message).message());

  @Test
  void sendsAStateOf768MiB() {
    assertThat(requestLateStateByte(768 << 20).getLength()).isOne();
  }

  /** Bug 57. */
  @Test
  void sendsALargerState() {

    assertThat(requestLateStateByte((Long.BYTES + 1L) * Limits.MAX_ACCOUNTS).getLength()).isOne();
  }

  @Test
  void doesNotCopyAStateThatWouldExhaustItsHeap() {
    assertThat(requestLateStateByte(1 << 30).getLength()).isOne();
    assertThat(loadedChunkCount).isOne();
  }

  /** Bug 493. */
  @Test
  void sendsAStateOf64GiB() {
    assertThat(requestLateStateByte(64L << 30).getLength()).isOne();
  }

  @Test
  void sendsTheOutcomesOfABlockOf4MiInstructions() {
    checkOutcomeTransfer(4 << 20, 1);
  }

  /** Bug 9. */
  @Test
  void sendsTheOutcomesOfALargerBlock() {
    checkOutcomeTransfer((4 << 20) + 1, 3);
  }

  private Bytes requestLateStateByte(long stateBytes) {
    LaneFixture fixture = new LaneFixture(cluster, RecoveryMarker.NONE);
    QuorumCertificate genesis = cluster.getEpoch().getValidators().getGenesisCertificate();
    Proposal block =
        new Proposal(
            View.FIRST,
            genesis.getProposal(),
            genesis,
            List.of(),
            cluster.createPayload(genesis.statement().engine()));
    fixture.store.appendCommit(CommittedBlock.createFromProposal(block));
    CertifiedState state =
        new CertifiedState(
            new OrderCertificate(Checkpoint.GENESIS, Hash.ZERO, genesis),
            new StateSummary(block.getRef(), 0, 0, Hash.ZERO, Hash.ZERO, Hash.ZERO),
            ApplicationMachine.wrapSnapshot(StateSnapshot.EMPTY),
            null,
            () ->
                new ChunkList(
                    IntStream.generate(() -> 1 << 20).limit(stateBytes >> 20),
                    _ -> {
                      loadedChunkCount++;
                      return Bytes.wrap(new byte[1 << 20]);
                    }));
    StateTransfer states = createStub(StateTransfer.class, (_, _, _) -> state);
    SnapshotSource source =
        new SnapshotSource(
            fixture.clock,
            fixture.epochs,
            fixture.store,
            network,
            states,
            SyncOptions.derive(cluster.getEpoch().getParameters()));

    LongSupplier _ = source.prepareOffer(1, new SnapshotRequest(0, 1));
    long _ = source.prepareRange(1, new StateRequest(1, stateBytes, 1)).getAsLong();

    return ((StateRange) answers.getLast()).bytes();
  }

  private void checkOutcomeTransfer(int instructionCount, int expectedAnswerCount) {
    byte[] codes = new byte[instructionCount];
    new SplittableRandom(1).nextBytes(codes);
    BlockCodes block = new BlockCodes(0, Bytes.wrap(codes));
    OutcomeLeaf leaf = new OutcomeLeaf(block.computeLeafHash(), block);
    OutcomeTransfer outcomes =
        createStub(
            OutcomeTransfer.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "readLeaves" ->
                      (int) arguments[2] >= instructionCount ? List.of(leaf) : List.of();
                  case "getNodes" -> (MerkleNodes) (_, _) -> leaf.hash();
                  case "findCodes" -> block.codes();
                  default -> (long) arguments[0] == 0 ? 0L : Long.MAX_VALUE;
                });

    SweepReader reader =
        new SweepReader(createStub(ReplicaStore.class, (_, _, _) -> outcomes), network);

    reader.sendLeaves(1, new LeavesRequest(SyncMessage.LeafType.OUTCOMES, 0, 1, 1));
    Leaves answer = (Leaves) answers.getLast();
    OutcomeLeaf received = answer.leaves().getFirst();
    if (answer.nextOutcomesIndex() == 0) {
      BundleHeader bundle =
          Bundle.createHeader(new StreamId(0, 0), 0, 0, 0, List.of(Bytes.encodeUtf8("x")));
      List<StoredRun> runs =
          Stream.of(0, instructionCount - 1)
              .map(index -> new StoredRun(new Run(bundle, 0, index), 0, 0, 0))
              .toList();
      CodesDownload download =
          new CodesDownload(MerkleAccumulator.EMPTY, received.hash(), runs, new Encoder());
      do {
        reader.sendCodes(1, download.createRequest());
      } while (download.appendPart(((SyncMessage.Codes) answers.getLast()).codes()));
      received = download.verifyCodes();
    }

    assertThat(received).isEqualTo(leaf);
    assertThat(answers)
        .hasSize(expectedAnswerCount)
        .allMatch(sent -> sent.toBytes().getLength() < Limits.MAX_MESSAGE_BYTES);
  }

  private static <T> T createStub(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
