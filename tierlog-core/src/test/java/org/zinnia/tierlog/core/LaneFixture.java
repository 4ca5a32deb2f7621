package org.zinnia.tierlog.core;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.zinnia.tierlog.consensus.RecoveryStage;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.context.ClockMonitor;
import org.zinnia.tierlog.core.context.DiskMonitor;
import org.zinnia.tierlog.core.context.DiskTrust;
import org.zinnia.tierlog.core.context.EpochStart;
import org.zinnia.tierlog.core.context.MisbehaviorRecord;
import org.zinnia.tierlog.core.context.Outbox;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.context.StreamCounters;
import org.zinnia.tierlog.core.context.SyncQueue;
import org.zinnia.tierlog.core.flow.FlowControl;
import org.zinnia.tierlog.core.lane.Dissemination;
import org.zinnia.tierlog.core.lane.Lane;
import org.zinnia.tierlog.core.lane.LaneEnvironment;
import org.zinnia.tierlog.core.lane.LaneValidator;
import org.zinnia.tierlog.core.lane.Mempool;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.relay.RelayExemption;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/** The lanes of member 0 at the start of the first epoch, which hold whatever a test adds. */
public final class LaneFixture {
  public final SigningCluster cluster;
  public final ReplicaContext context;
  public final EpochStart start;
  public final StreamCounters counters = new StreamCounters(Map.of());
  public final List<Lane> lanes = new ArrayList<>();
  private final RecordingShell shell;

  public LaneFixture(SigningCluster cluster, RecoveryMarker marker) {
    shell = new RecordingShell(cluster, 0);
    StepClock clock = new StepClock(0, 0);
    SyncQueue syncQueue = new SyncQueue(shell.store, shell);
    Outbox outbox = new Outbox(0, shell, clock);
    EpochChain epochs = new EpochChain(cluster.getEpoch());
    this.cluster = cluster;
    context =
        new ReplicaContext(
            shell.keys,
            epochs,
            clock,
            new Random(1),
            shell.store,
            shell,
            outbox,
            syncQueue,
            new DiskTrust(shell.keys, epochs, shell.store, syncQueue, shell, new Random(1), marker),
            new DiskMonitor(clock, syncQueue),
            new ClockMonitor(0, clock, outbox),
            new MisbehaviorRecord(clock, shell));
    start =
        new EpochStart(
            cluster.getEpoch(), null, MerkleAccumulator.EMPTY, List.of(), RecoveryStage.WAITING);

    for (int lane = 0; lane < cluster.getEpoch().getLaneCount(); lane++) {
      lanes.add(new Lane(context.clock(), start, lane));
    }
  }

  public int countSentMessages() {
    return shell.outgoing.size();
  }

  public FlowControl createFlowControl(Timing timing, int maxWindow, int laneCount) {
    return new FlowControl(
        context.clock(), context.store(), context.listener(), timing, maxWindow, laneCount);
  }

  /** Starts the dissemination of all lanes, and an engine in the member's own lane. */
  public Dissemination startLanes() {
    Epoch epoch = start.epoch();
    FlowControl flow =
        createFlowControl(epoch.getTiming(), epoch.getParameters().laneWindowBytes(), lanes.size());
    Mempool mempool =
        new Mempool(context.clock(), context.outbox(), epoch, lanes, flow, counters, () -> false);
    LaneEnvironment environment =
        new LaneEnvironment(
            epoch,
            lanes,
            flow,
            new RelayExemption(1, () -> false),
            context.diskTrust()::inspectBatch,
            () -> false);

    Dissemination dissemination =
        new Dissemination(
            context.clock(),
            context.outbox(),
            context.random(),
            context.store(),
            context.misbehavior(),
            environment);
    dissemination.attachVoter(
        context.keys(),
        publisher ->
            new LaneValidator(
                context, start, lanes.get(epoch.getLane(0)), mempool, publisher, flow, () -> 0));
    return dissemination;
  }

  /** Adds a batch above the lane's newest one, and returns the tip that orders it. */
  public LaneTip addBatch(int lane, VerifiedBundle... bundles) {
    return addBatch(lane, lanes.get(lane).getChain().getNewest(), bundles);
  }

  public LaneTip addBatch(int lane, ProposalRef parent, VerifiedBundle... bundles) {
    BatchBody body = BatchBody.concatenate(List.of(bundles));
    Proposal batch = cluster.createBatch(lane, parent, body.getBatch());
    long position = context.store().appendBatch(batch, body.getEncoding());
    lanes.get(lane).addBatch(0, batch, position, body.getBundles());
    return new LaneTip(batch.getRef(), cluster.certifyCommit(batch));
  }
}
