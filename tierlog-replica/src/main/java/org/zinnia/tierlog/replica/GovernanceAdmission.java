package org.zinnia.tierlog.replica;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.ordering.TierServices;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.cluster.Quorums;

/**
 * Passes a client's governance record to tier 2 only if a quorum of the next configuration is up,
 * has its keys, and can run its protocol version and application. Members sign days ahead, so their
 * signatures do not show that. A new member is a learner and raises no quorum, so one member that
 * stays silent blocks no record.
 */
final class GovernanceAdmission {
  /** {@code unreadyMembers} are the remaining voters that have not confirmed yet. */
  private record Check(
      OrderingMessage.GovernanceReport report,
      int protocolVersion,
      Set<Integer> unreadyMembers,
      int maxUnreadyCount,
      Consumer<Optional<String>> resultListener) {}

  private final StepClock clock;
  private final Outbox outbox;
  private final Deadline deadline;
  private int maxProtocolVersion = ProtocolVersion.LATEST;
  private @Nullable Check check;

  GovernanceAdmission(StepClock clock, Outbox outbox) {
    this.clock = clock;
    this.outbox = outbox;
    this.deadline = new Deadline(clock);
  }

  void setMaxProtocolVersion(int version) {
    maxProtocolVersion = version;
  }

  void startCheck(Epoch epoch, GovernanceRecord record, Consumer<Optional<String>> resultListener) {
    String fault =
        check == null
            ? record.findFault(epoch, clock.getWallClockMs())
            : "another submission is in progress";
    if (fault != null) {
      resultListener.accept(Optional.of(fault));
      return;
    }
    Configuration current = epoch.getConfiguration();
    Configuration next = current.applyProposal(record.proposal());
    List<Integer> remainingVoters = current.listVoters().stream().filter(next::isVoter).toList();
    check =
        new Check(
            new OrderingMessage.GovernanceReport(epoch.getValidators().getEngine(), record),
            next.version(),
            new TreeSet<>(remainingVoters),
            remainingVoters.size() - Quorums.getQuorum(next.listVoters().size()),
            resultListener);
    deadline.restart(epoch.getParameters().blockTimeoutMs());
    for (int voter : remainingVoters) {
      boolean keepsKeys =
          next.getMember(voter)
              .listReplicaKeys()
              .equals(current.getMember(voter).listReplicaKeys());
      outbox.send(
          voter,
          new PeerMessage.ReadinessQuery(
              epoch.getNumber(), next.application().jarSha256(), keepsKeys ? null : record));
    }
  }

  /**
   * Confirms a query if this replica has the next keys. The keyring parses certificates and reads
   * files, so it gets only a description that a quorum has signed, never one that the sender chose.
   *
   * @param epoch the query's, in which this replica votes
   */
  void answerQuery(
      int sender, PeerMessage.ReadinessQuery query, Epoch epoch, TierServices services) {
    Configuration next = epoch.getConfiguration();
    GovernanceRecord record = query.keyRotation();
    if (record != null) {
      // A sender with a slower clock is not at fault for a record that has expired here.
      if (record.proposal().expiresAtMs() < clock.getWallClockMs()
          || services.misbehavior().hasMisbehaved(sender)) {
        return;
      }
      String fault = record.findFault(epoch, clock.getWallClockMs());
      if (fault != null) {
        services.misbehavior().reportMisbehavior(sender, "invalid governance record: " + fault);
        return;
      }
      next = next.applyProposal(record.proposal());
    }
    if (services.keys().hasKeys(next.getMember(outbox.getSelf()))) {
      outbox.send(sender, new PeerMessage.ReadinessReply(query.epoch(), maxProtocolVersion));
    }
  }

  void onReply(int sender, PeerMessage.ReadinessReply reply) {
    if (check != null
        && reply.epoch() == check.report().engine().epoch()
        && reply.maxProtocolVersion() >= check.protocolVersion()) {
      check.unreadyMembers().remove(sender);
    }
  }

  void poll() {
    Check current = check;
    if (current == null) {
      return;
    }
    if (current.unreadyMembers().size() <= current.maxUnreadyCount()) {
      check = null;
      outbox.send(outbox.getSelf(), current.report());
      current.resultListener().accept(Optional.empty());
    } else if (deadline.hasExpired()) {
      check = null;
      current.resultListener().accept(Optional.of(describeRefusal(current)));
    }
  }

  private static String describeRefusal(Check failed) {
    String versionCause =
        failed.protocolVersion() > ProtocolVersion.LATEST
            ? " or have staged no build for protocol version " + failed.protocolVersion()
            : "";
    ApplicationSpec application = failed.report().record().proposal().application();
    String jarCause =
        application == null || application.jarSha256() == null
            ? ""
            : " or have not installed " + application.formatJar();
    String keyCause =
        failed.report().record().proposal().changedMembers().stream()
                .anyMatch(change -> failed.unreadyMembers().contains(change.id()))
            ? " or lack their new keys in keys.next"
            : "";
    return "the change could leave the log without a quorum: members %s are not active%s, expected at most %d such members"
        .formatted(
            failed.unreadyMembers(), versionCause + jarCause + keyCause, failed.maxUnreadyCount());
  }
}
