package org.zinnia.tierlog.dissemination;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.zinnia.tierlog.consensus.RecoveryStage;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.ReplicaKeys;
import org.zinnia.tierlog.core.service.ClockMonitor;
import org.zinnia.tierlog.core.service.DiskMonitor;
import org.zinnia.tierlog.core.service.DiskTrust;
import org.zinnia.tierlog.core.service.EpochStart;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.core.service.SyncQueue;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/** The lanes of member 0 at the start of the first epoch, which hold whatever a test adds. */
public final class LaneFixture {
  public final SigningCluster cluster;
  public final StepClock clock = new StepClock(0, 0);
  public final Random random = new Random(1);
  public final RecordingShell listener;
  public final ReplicaKeys keys;
  public final MemoryStore store;
  public final EpochChain epochs;
  public final Outbox outbox;
  public final SyncQueue syncQueue;
  public final DiskTrust diskTrust;
  public final DiskMonitor diskMonitor;
  public final ClockMonitor clockMonitor;
  public final MisbehaviorRecord misbehavior;
  public final EpochStart start;
  public final StreamCounters counters = new StreamCounters(Map.of());
  public final List<Lane> lanes = new ArrayList<>();

  public LaneFixture(SigningCluster cluster, RecoveryMarker marker) {
    this.cluster = cluster;
    listener = new RecordingShell(cluster, 0);
    keys = listener.keys;
    store = listener.store;
    epochs = new EpochChain(cluster.getEpoch());
    outbox = new Outbox(0, listener, clock);
    syncQueue = new SyncQueue(store, listener);
    diskTrust = new DiskTrust(keys, epochs, store, syncQueue, listener, new Random(1), marker, 0);
    diskMonitor = new DiskMonitor(clock, syncQueue);
    clockMonitor = new ClockMonitor(0, clock, outbox);
    misbehavior = new MisbehaviorRecord(clock, listener);
    start =
        new EpochStart(
            cluster.getEpoch(), null, MerkleAccumulator.EMPTY, List.of(), RecoveryStage.WAITING);

    for (int lane = 0; lane < cluster.getEpoch().getLaneCount(); lane++) {
      lanes.add(new Lane(clock, start, lane));
    }
  }

  public int countSentMessages() {
    return listener.outgoing.size();
  }

  /** Adds a batch above the lane's newest one, and returns the tip that orders it. */
  public LaneTip addBatch(int lane, VerifiedBundle... bundles) {
    return addBatch(lane, lanes.get(lane).getChain().getNewest(), bundles);
  }

  public LaneTip addBatch(int lane, ProposalRef parent, VerifiedBundle... bundles) {
    BatchBody body = BatchBody.concatenate(List.of(bundles));
    Proposal batch = cluster.createBatch(lane, parent, body.getBatch());
    long position = store.appendBatch(batch, body.getEncoding());
    lanes.get(lane).addBatch(0, batch, position, body.getBundles());
    return new LaneTip(batch.getRef(), cluster.certifyCommit(batch));
  }
}
