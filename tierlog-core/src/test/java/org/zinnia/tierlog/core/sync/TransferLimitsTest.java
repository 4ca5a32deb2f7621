package org.zinnia.tierlog.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.core.LaneFixture;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.execution.CertifiedState;
import org.zinnia.tierlog.core.execution.StateTransfer;
import org.zinnia.tierlog.core.message.OutcomeLeaf;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.message.SyncMessage.Leaves;
import org.zinnia.tierlog.core.message.SyncMessage.LeavesRequest;
import org.zinnia.tierlog.core.message.SyncMessage.SnapshotRequest;
import org.zinnia.tierlog.core.message.SyncMessage.StateRange;
import org.zinnia.tierlog.core.message.SyncMessage.StateRequest;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.OutcomeTransfer;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.BlockOutcomes;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.merkle.MerkleNodes;

/** The largest state, and the largest outcomes of one block, that a replica sends. */
class TransferLimitsTest {
  private final SigningCluster cluster = new SigningCluster(4, 1);
  private final List<SyncMessage> answers = new ArrayList<>();
  private final Network network =
      (_, message) -> answers.add(((PeerMessage.Sync) message).message());

  @Test
  void sendsAStateOf768MiB() {
    assertThat(requestFirstStateByte(CertifiedSnapshot.MAX_STATE_BYTES).getLength()).isOne();
  }

  /** Bug 57. */
  @Test
  @ExpectedToFail("Bug 57: a state above 768 MiB is never sent")
  void sendsALargerState() {
    assertThat(requestFirstStateByte(CertifiedSnapshot.MAX_STATE_BYTES + 1L).getLength()).isOne();
  }

  @Test
  void sendsTheOutcomesOfABlockOf4MiInstructions() {
    assertThat(requestOutcomes(4 << 20)).hasSize(1);
  }

  /** Bug 9. */
  @Test
  @ExpectedToFail("Bug 9: the outcomes of a block above 4 Mi instructions are not copied")
  void sendsTheOutcomesOfALargerBlock() {
    assertThat(requestOutcomes((4 << 20) + 1)).hasSize(1);
  }

  private Bytes requestFirstStateByte(long maxStateBytes) {
    ReplicaContext context = new LaneFixture(cluster, RecoveryMarker.NONE).context;
    QuorumCertificate genesis = cluster.getEpoch().getValidators().getGenesisCertificate();
    Proposal block =
        new Proposal(
            View.FIRST,
            genesis.getProposal(),
            genesis,
            List.of(),
            cluster.createPayload(genesis.statement().engine()));
    context.store().appendCommit(CommittedBlock.createFromProposal(block));
    CertifiedState state =
        new CertifiedState(
            new OrderCertificate(Checkpoint.GENESIS, Hash.ZERO, genesis),
            new StateSummary(block.getRef(), 0, 0, Hash.ZERO, Hash.ZERO, Hash.ZERO),
            null,
            null,
            List::of);
    StateTransfer states =
        createStub(
            StateTransfer.class,
            (_, method, _) -> method.getName().equals("getCertifiedState") ? state : maxStateBytes);
    SnapshotSource source =
        new SnapshotSource(
            context, network, states, SyncOptions.derive(cluster.getEpoch().getParameters()));

    LongSupplier _ = source.prepareOffer(1, new SnapshotRequest(0, 1));
    long _ = source.prepareRange(1, new StateRequest(1, 0, 1)).getAsLong();

    return ((StateRange) answers.getLast()).bytes();
  }

  private List<OutcomeLeaf> requestOutcomes(int instructionCount) {
    OutcomeLeaf leaf =
        new OutcomeLeaf(Hash.ZERO, new BlockOutcomes(0, Bytes.wrap(new byte[instructionCount])));
    OutcomeTransfer outcomes =
        createStub(
            OutcomeTransfer.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "readLeaves" ->
                      (int) arguments[2] >= instructionCount ? List.of(leaf) : List.of();
                  case "getNodes" -> (MerkleNodes) (_, _) -> leaf.hash();
                  default -> Long.MAX_VALUE;
                });

    new SweepReader(createStub(ReplicaStore.class, (_, _, _) -> outcomes), network)
        .sendLeaves(1, new LeavesRequest(SyncMessage.LeafType.OUTCOMES, 0, 1, 1));

    return ((Leaves) answers.getLast()).leaves();
  }

  private static <T> T createStub(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
