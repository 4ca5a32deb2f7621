package org.zinnia.tierlog.core.context;

import java.util.random.RandomGenerator;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.port.ReplicaKeys;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * The parts of a replica that outlive an epoch and belong to no one component.
 *
 * @param epochs may reach further than the replica's log
 */
public record ReplicaContext(
    Keyring keys,
    EpochChain epochs,
    StepClock clock,
    RandomGenerator random,
    ReplicaStore store,
    ReplicaListener listener,
    Outbox outbox,
    SyncQueue syncQueue,
    DiskTrust diskTrust,
    DiskMonitor diskMonitor,
    ClockMonitor clockMonitor,
    MisbehaviorRecord misbehavior) {
  public int getSelf() {
    return keys.member();
  }

  /**
   * Returns the latest epoch that a certificate has proved, whose members are this replica's peers.
   */
  public Epoch getLatestEpoch() {
    return epochs.getLatestEpoch();
  }

  public ReplicaKeys getKeys(Epoch epoch) {
    return keys.selectKeys(epoch.getConfiguration());
  }

  public long getNowMs() {
    return clock.getNowMs();
  }

  public Deadline createDeadline() {
    return new Deadline(clock);
  }

  /** Reports a message of {@code member} that no correct replica sends. */
  public void reportMisbehavior(int member, String cause) {
    misbehavior.reportMisbehavior(member, cause);
  }

  /** Returns whether {@code member} has been reported recently. */
  public boolean hasMisbehaved(int member) {
    return misbehavior.hasMisbehaved(member);
  }
}
