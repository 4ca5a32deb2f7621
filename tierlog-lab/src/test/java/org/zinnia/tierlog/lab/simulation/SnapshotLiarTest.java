package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SnapshotManifest;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.message.SyncMessage.BatchesEnd;
import org.zinnia.tierlog.core.message.SyncMessage.Blocks;
import org.zinnia.tierlog.core.message.SyncMessage.OrderedBatch;
import org.zinnia.tierlog.core.message.SyncMessage.SnapshotOffer;
import org.zinnia.tierlog.core.message.SyncMessage.StateRange;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.server.ServerHooks;

/** A wiped replica whose sources, all but one, answer its requests falsely. */
class SnapshotLiarTest {
  private static final int MEMBER_COUNT = 7;
  private static final int HONEST_SOURCE = 0;
  private static final int WIPED_MEMBER = MEMBER_COUNT - 1;

  enum Lie {
    STALL,
    HUGE_HEIGHT,
    HUGE_SIZE,
    /** The root of an accumulator is also that of one with a single leaf. */
    COLLAPSED_ACCUMULATOR,
    FORGED_BOUNDARY,
    WRONG_STATE_BYTES,
    TRICKLED_STATE,
    UNCERTIFIED_BLOCKS,
    FOREIGN_BATCHES,
    ENDLESS_BATCH_ANSWER
  }

  private int lieCount;

  @ParameterizedTest
  @EnumSource(Lie.class)
  void row11LyingSourcesCostOnlyTime(Lie lie) {
    ClusterSpec spec =
        SnapshotCluster.createSpec(MEMBER_COUNT, 1, 32 << 20).withEpochDurationMs(20_000);
    for (int member = HONEST_SOURCE + 1; member < WIPED_MEMBER; member++) {
      spec = spec.withMachine(member, new ClusterSpec.MachineSpec(member, createHooks(lie), false));
    }

    SnapshotCluster run = new SnapshotCluster(spec, 11);
    Machine wiped = run.getMachine(WIPED_MEMBER);
    run.commitBlocks(300);
    run.waitUntil(() -> run.cluster.getLatestEpoch().getNumber() > 0, "a boundary to falsify");
    // An offer includes the boundary only once a later state is certified.
    run.commitBlocks(SnapshotCluster.LAG_BLOCKS);

    // The order of sources is drawn at each start, and the honest one may come first.
    for (int attempt = 0; attempt < 5 && lieCount == 0; attempt++) {
      wiped.wipeDisk();
      wiped.startProcess();
      run.checkEquivalence(wiped, run.getMachine(HONEST_SOURCE));
      assertThat(wiped.getLog().getSpans()).hasSizeGreaterThan(1);
    }

    assertThat(lieCount).isPositive();
  }

  private ServerHooks createHooks(Lie lie) {
    return new ServerHooks() {
      @Override
      public Network decorateNetwork(Network network) {
        return (members, message) -> {
          if (!(message instanceof PeerMessage.Sync(SyncMessage answer))) {
            network.multicast(members, message);
            return;
          }
          SyncMessage falsified = falsifyAnswer(lie, answer);
          lieCount += answer.equals(falsified) ? 0 : 1;
          if (falsified != null) {
            network.multicast(members, new PeerMessage.Sync(falsified));
          }
        };
      }
    };
  }

  private static @Nullable SyncMessage falsifyAnswer(Lie lie, SyncMessage answer) {
    return switch (answer) {
      case SyncMessage.Request _ -> answer;
      case SyncMessage _ when lie == Lie.STALL -> null;
      case SnapshotOffer(List<OrderCertificate> boundaries, SnapshotManifest manifest)
          when manifest != null ->
          new SnapshotOffer(
              lie == Lie.FORGED_BOUNDARY
                  ? boundaries.stream().map(SnapshotLiarTest::forgeSeed).toList()
                  : boundaries,
              falsifyManifest(lie, manifest));
      case StateRange range when lie == Lie.WRONG_STATE_BYTES -> {
        byte[] bytes = range.bytes().toArray();
        bytes[bytes.length - 1] ^= 1;
        yield new StateRange(range.request(), Bytes.wrap(bytes));
      }
      case StateRange range when lie == Lie.TRICKLED_STATE ->
          new StateRange(range.request(), range.bytes().slice(0, 1));
      case Blocks blocks when lie == Lie.UNCERTIFIED_BLOCKS && blocks.blocks().size() > 1 ->
          new Blocks(blocks.height(), blocks.blocks().subList(0, 1), blocks.certificate());
      case OrderedBatch(Proposal batch, Bytes body) when lie == Lie.FOREIGN_BATCHES ->
          new OrderedBatch(
              new Proposal(
                  batch.getView(),
                  batch.getParent(),
                  batch.getJustify(),
                  List.of(new Nonce(1, 2)),
                  batch.getBatch()),
              body);
      case BatchesEnd _ when lie == Lie.ENDLESS_BATCH_ANSWER -> null;
      default -> answer;
    };
  }

  private static SnapshotManifest falsifyManifest(Lie lie, SnapshotManifest manifest) {
    StateSummary summary = manifest.summary();
    return new SnapshotManifest(
        manifest.certificate(),
        lie == Lie.HUGE_HEIGHT
            ? new StateSummary(
                new ProposalRef(Limits.MAX_COUNTER, summary.block().hash()),
                summary.logSize(),
                summary.leafCount(),
                summary.outcomeRoot(),
                summary.streamsDigest(),
                summary.applicationDigest())
            : summary,
        manifest.block(),
        lie == Lie.COLLAPSED_ACCUMULATOR
            ? new MerkleAccumulator(1, List.of(manifest.logAccumulator().computeRoot()))
            : manifest.logAccumulator(),
        lie == Lie.HUGE_SIZE ? Integer.MAX_VALUE : manifest.byteCount());
  }

  private static OrderCertificate forgeSeed(OrderCertificate boundary) {
    Checkpoint real = boundary.checkpoint();
    return new OrderCertificate(
        new Checkpoint(
            real.epoch(),
            real.height(),
            real.timestampMs(),
            real.logSize(),
            real.logRoot(),
            real.executedHeight(),
            real.stateDigest(),
            new NextEpoch(Hash.ZERO)),
        boundary.headerDigest(),
        boundary.certificate());
  }
}
