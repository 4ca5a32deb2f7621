package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.Collection;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.StateSummary;

/** Sees what honest machines and clients do, as it happens. It may throw to end the run. */
public interface Observer {
  /** A process has opened its store, and has not yet sent anything. */
  default void onStarted(Machine machine, ReplicaStore store) {}

  /** A stopped machine's disk has been replaced. */
  default void onDiskLost(Machine machine, DiskLoss loss) {}

  /** Stored bytes of a stopped machine have been changed. */
  default void onDiskDamaged(Machine machine) {}

  /** The running replica has been given a plan that a quorum has signed. */
  default void onRecoveryPlan(Machine machine, RecoveryPlan plan) {}

  default void onEngineStateAppended(Machine machine, EngineState state) {}

  /** The machine has appended a batch with its data, or a block that is not committed yet. */
  default void onProposalAppended(Machine machine, Proposal proposal) {}

  /** Everything that the machine has appended so far is durable. */
  default void onSynced(Machine machine) {}

  /** Reports that the appended engine states and blocks are durable, but perhaps no more. */
  default void onSafetySynced(Machine machine, long logPosition) {}

  default void onMessageSent(Machine machine, Collection<Integer> members, PeerMessage message) {}

  /** A vote or a view answer is leaving, alone or in a certificate that the machine assembled. */
  default void onSignatureSent(Machine machine, Statement statement) {}

  default void onCommitted(Machine machine, BlockContents contents) {}

  default void onExecuted(Machine machine, StateSummary summary) {}

  /** The machine has reported {@code member}, which is honest, for misbehaviour. */
  default void onHonestMemberReported(Machine machine, int member, String cause) {}

  /** A poll has returned; {@code isDueAgain} is whether it asked for the next one without delay. */
  default void onPolled(Machine machine, boolean isDueAgain) {}

  /** A client has been told that {@code run} is saved. */
  default void onSaved(SavedCheckpoint checkpoint, Run run) {}

  /** A fault or a phase of the run has begun or ended. */
  default void onMilestone(String description) {}
}
