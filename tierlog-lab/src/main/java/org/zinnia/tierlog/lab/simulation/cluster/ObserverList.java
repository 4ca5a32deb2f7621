package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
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

/** Passes each event to every observer, in order. */
final class ObserverList implements Observer {
  private final List<Observer> observers = new ArrayList<>();

  void addObserver(Observer observer) {
    observers.add(observer);
  }

  @Override
  public void onStarted(Machine machine, ReplicaStore store) {
    observers.forEach(observer -> observer.onStarted(machine, store));
  }

  @Override
  public void onDiskLost(Machine machine, DiskLoss loss) {
    observers.forEach(observer -> observer.onDiskLost(machine, loss));
  }

  @Override
  public void onDiskDamaged(Machine machine) {
    observers.forEach(observer -> observer.onDiskDamaged(machine));
  }

  @Override
  public void onRecoveryPlan(Machine machine, RecoveryPlan plan) {
    observers.forEach(observer -> observer.onRecoveryPlan(machine, plan));
  }

  @Override
  public void onEngineStateAppended(Machine machine, EngineState state) {
    observers.forEach(observer -> observer.onEngineStateAppended(machine, state));
  }

  @Override
  public void onProposalAppended(Machine machine, Proposal proposal) {
    observers.forEach(observer -> observer.onProposalAppended(machine, proposal));
  }

  @Override
  public void onSynced(Machine machine) {
    observers.forEach(observer -> observer.onSynced(machine));
  }

  @Override
  public void onSafetySynced(Machine machine, long logPosition) {
    observers.forEach(observer -> observer.onSafetySynced(machine, logPosition));
  }

  @Override
  public void onMessageSent(Machine machine, Collection<Integer> members, PeerMessage message) {
    observers.forEach(observer -> observer.onMessageSent(machine, members, message));
  }

  @Override
  public void onSignatureSent(Machine machine, Statement statement) {
    observers.forEach(observer -> observer.onSignatureSent(machine, statement));
  }

  @Override
  public void onCommitted(Machine machine, BlockContents contents) {
    observers.forEach(observer -> observer.onCommitted(machine, contents));
  }

  @Override
  public void onExecuted(Machine machine, StateSummary summary) {
    observers.forEach(observer -> observer.onExecuted(machine, summary));
  }

  @Override
  public void onHonestMemberReported(Machine machine, int member, String cause) {
    observers.forEach(observer -> observer.onHonestMemberReported(machine, member, cause));
  }

  @Override
  public void onPolled(Machine machine, boolean isDueAgain) {
    observers.forEach(observer -> observer.onPolled(machine, isDueAgain));
  }

  @Override
  public void onSaved(SavedCheckpoint checkpoint, Run run) {
    observers.forEach(observer -> observer.onSaved(checkpoint, run));
  }

  @Override
  public void onMilestone(String description) {
    observers.forEach(observer -> observer.onMilestone(description));
  }
}
