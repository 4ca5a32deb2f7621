package org.zinnia.tierlog.lab.simulation;

import java.util.Collection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.MempoolMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.ReplyMessage;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.cluster.Scheduler;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;

/**
 * Writes one line for each event: the virtual time in milliseconds, the member, and what happened.
 */
final class TracePrinter implements Observer {
  private final Scheduler scheduler;
  private final Consumer<String> output;

  TracePrinter(Scheduler scheduler, Consumer<String> output) {
    this.scheduler = scheduler;
    this.output = output;
  }

  @Override
  public void onStarted(Machine machine, ReplicaStore store) {
    printEvent(
        machine,
        "starts at height "
            + store.getCommittedHeight()
            + " with "
            + store.getRecoveredState().marker());
  }

  @Override
  public void onMessageSent(Machine machine, Collection<Integer> members, PeerMessage message) {
    String scope =
        message instanceof PeerMessage.Scoped scoped ? formatEngine(scoped.engine()) + " " : "";
    printEvent(machine, scope + formatMessage(message) + " -> " + members);
  }

  @Override
  public void onCommitted(Machine machine, BlockContents contents) {
    Checkpoint checkpoint = contents.block().getCheckpoint();
    printEvent(
        machine,
        "commits "
            + contents.block().proposal().getRef()
            + " log size "
            + checkpoint.logSize()
            + (checkpoint.isBoundary() ? ", the boundary" : ""));
  }

  @Override
  public void onSaved(SavedCheckpoint checkpoint, Run run) {
    onMilestone("saved " + formatBundle(run.bundle()) + " at index " + run.firstIndex());
  }

  @Override
  public void onMilestone(String description) {
    output.accept(scheduler.getNowMs() + " * " + description);
  }

  private void printEvent(Machine machine, String event) {
    output.accept(scheduler.getNowMs() + " m" + machine.getMember() + " " + event);
  }

  private static String formatMessage(PeerMessage message) {
    if (message instanceof PeerMessage.Agreement(EngineMessage inner)) {
      return inner.getClass().getSimpleName() + formatFields(inner);
    }
    return message.getClass().getSimpleName()
        + switch (message) {
          case DisseminationMessage.BatchDelivery m ->
              formatProposal(m.proposal())
                  + " "
                  + m.body().getLength()
                  + " B"
                  + (m.pulled() ? " pulled" : "");
          case DisseminationMessage.LaneCommit m -> " " + m.certificate().getCommitted();
          case DisseminationMessage.RelaySubscription m ->
              " " + m.engine() + " above " + m.received();
          case DisseminationMessage.RelayCancellation m -> " " + m.engine();
          case DisseminationMessage.RelayHubs m -> " " + m.hubs();
          case DisseminationMessage.BatchRequest m ->
              " " + m.held() + " to " + m.target() + " from block " + m.blockHeight();
          case OrderingMessage.BlockRequest m -> " " + m.blockHeight() + " to " + m.target();
          case OrderingMessage.BlockResponse m ->
              " " + m.blocks().size() + " blocks" + formatCertificate(m.certificate());
          case OrderingMessage.Status m ->
              " executed "
                  + m.executedHeight()
                  + " "
                  + m.lanes().stream()
                      .map(lane -> lane.committed().height() + ".." + lane.newest().height())
                      .toList();
          case MempoolMessage.BundleForward m ->
              " " + m.route() + " " + formatBundle(m.bundle().computeHeader());
          case PeerMessage.Sync m -> " " + m.message().getClass().getSimpleName();
          case ReplyMessage.ReplyRequest m -> " " + m.height();
          case ReplyMessage.ReplyDelivery m -> " " + m.height();
          default -> "";
        };
  }

  private static String formatFields(EngineMessage message) {
    return switch (message) {
      case EngineMessage.Propose m -> formatProposal(m.proposal());
      case EngineMessage.Vote m -> " " + m.statement().view() + " " + m.statement().proposal();
      case EngineMessage.Heartbeat m -> formatCertificate(m.highest());
      case EngineMessage.TimeoutVote m ->
          " round " + m.round() + formatCertificate(m.progress().highest());
      case EngineMessage.RoundStart m -> formatProgress(m.progress());
      case EngineMessage.Report m -> formatProgress(m.progress());
      case EngineMessage.NewView m -> " " + m.getView() + formatCertificate(m.highest());
      case EngineMessage.ViewAnswer m ->
          " " + m.statement().view() + " " + m.statement().base().proposal();
      case EngineMessage.ViewConflict m -> " " + m.view();
      case EngineMessage.Resignation m -> " " + m.view();
      case EngineMessage.NonceRequest m -> m.forwarded() ? " forwarded" : "";
      case EngineMessage.RecoveryAnswer m -> formatProgress(m.progress());
      default -> "";
    };
  }

  private static String formatProposal(Proposal proposal) {
    return " "
        + proposal.getView()
        + " "
        + proposal.getRef()
        + formatCertificate(proposal.getJustify())
        + (proposal.getNonces().isEmpty() ? "" : " " + proposal.getNonces().size() + " nonces");
  }

  private static String formatProgress(Progress progress) {
    return formatCertificate(progress.highest())
        + (progress.timeoutVotes() == null
            ? ""
            : " round " + progress.timeoutVotes().getNextRound());
  }

  private static String formatCertificate(@Nullable QuorumCertificate certificate) {
    return certificate == null
        ? ""
        : " qc "
            + certificate.getView()
            + " "
            + certificate.getProposal().height()
            + (certificate.isCommit() ? " commits " + certificate.getCommitted().height() : "");
  }

  private static String formatBundle(BundleHeader bundle) {
    return bundle.stream().member()
        + "."
        + bundle.stream().stream()
        + ":"
        + bundle.firstSequence()
        + ".."
        + bundle.getEndSequence();
  }

  private static String formatEngine(EngineId engine) {
    return "e" + engine.epoch() + (engine.isTopLayer() ? ".top" : ".lane" + engine.lane());
  }
}
