package org.zinnia.tierlog.ordering.block;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.OrderingMessage.GroupBroadcast;
import org.zinnia.tierlog.core.message.OrderingMessage.GroupReport;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.Epoch;

/**
 * Forwards the leader's broadcasts to a group, and sends it the group's answers in few messages.
 */
final class GroupHub {
  /** An answer waits for others for the block interval divided by this: 5 ms by default. */
  private static final int LINGER_DIVISOR = 20;

  private final Outbox outbox;
  private final Consumer<GroupReport> reportSender;
  private final EngineId engine;
  private final int lingerMs;
  private final Deadline nextReport;
  private final Map<Integer, EngineMessage.Vote> votes = new HashMap<>();
  private final Map<Integer, OrderingMessage.Status> statuses = new HashMap<>();
  private final Map<Integer, Long> votedHeightsByMember = new HashMap<>();
private final Map<Integer, Long> committedHeightsByMember = new HashMap<>();
  private List<Integer> members = List.of();
  private long forwardedHeight;
private long replySetHeight;

  GroupHub(StepClock clock, Outbox outbox, Epoch epoch, Consumer<GroupReport> reportSender) {
    this.outbox = outbox;
    this.reportSender = reportSender;
    this.engine = epoch.getValidators().getEngine();
    this.lingerMs = epoch.getParameters().blockIntervalMs() / LINGER_DIVISOR;
    this.nextReport = new Deadline(clock);
  }

  void forwardBroadcast(GroupBroadcast broadcast) {
    members = broadcast.members();
    if (broadcast.message() instanceof EngineMessage.Propose propose) {
      forwardedHeight = propose.proposal().getHeight();
    }
    outbox.multicast(members, broadcast);
  }

  /** Passes a verified certificate on to the members of the last broadcast. */
  void forwardCertificate(PeerMessage announcement) {
    outbox.multicast(members, announcement);
  }

  /** Passes on the first set for each forwarded block. */
void forwardReplySet(OrderingMessage.ReplySet set) {
  if (replySetHeight < set.height() && set.height() <= forwardedHeight) {
    replySetHeight = set.height();
    outbox.multicast(members, set);
  }
}

/** Takes a vote or a status of this replica or of a member of its group. */
  void addAnswer(int member, PeerMessage.Scoped answer) {
    if (member != outbox.getSelf() && !(members.contains(member) && acceptAnswer(member, answer))) {
      return;
    }
    if (answer instanceof PeerMessage.Agreement && votes.containsKey(member)) {
      // A report has one vote for each member, and several blocks are in flight.
      sendReport();
    }
    if (isEmpty()) {
      nextReport.restart(lingerMs);
    }
    switch (answer) {
      case PeerMessage.Agreement(EngineMessage.Vote vote) -> votes.put(member, vote);
      case OrderingMessage.Status status -> statuses.put(member, status);
      default -> throw new IllegalArgumentException("neither a vote nor a status: " + answer);
    }
  }

  /** Each vote can cause a report, so a member has one of each kind for each block in flight. */
  private boolean acceptAnswer(int member, PeerMessage.Scoped answer) {
    if (!(answer instanceof PeerMessage.Agreement(EngineMessage.Vote vote))) {
      return true;
    }
    long height = vote.statement().proposal().height();
    Map<Integer, Long> heightsByMember = vote.statement().isCommitVote() ? committedHeightsByMember : votedHeightsByMember;
if (height > forwardedHeight
        || height <= forwardedHeight - EngineConfig.PIPELINE_DEPTH
        || height <= heightsByMember.getOrDefault(member, 0L)) {
      return false;
    }
    heightsByMember.put(member, height);
    return true;
  }

  void poll() {
    if (!isEmpty() && (votes.size() > members.size() || nextReport.hasExpired())) {
      sendReport();
    }
  }

  private void sendReport() {
    GroupReport report = new GroupReport(engine, new TreeMap<>(votes), new TreeMap<>(statuses));
    votes.clear();
    statuses.clear();
    reportSender.accept(report);
  }

  private boolean isEmpty() {
    return votes.isEmpty() && statuses.isEmpty();
  }
}
