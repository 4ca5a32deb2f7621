package org.zinnia.tierlog.replica;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Delays the exit of a voter or standby whose last blocks a recovery plan has discarded. It may
 * have the only copy of the history below them, so it serves that until more than f voters, or a
 * standby's own voter, report that they need nothing more from it. Silence proves nothing, so no
 * timeout ends the wait.
 */
final class DeferredExit {
  private static final System.Logger LOGGER = System.getLogger(DeferredExit.class.getName());

  private final EpochChain epochs;
  private final Outbox outbox;
  private final Deadline nextQuery;
  private final Set<Integer> releasingPeers = new HashSet<>();
  private @Nullable DiscardedLogException cause;

  /** The latest known term when {@link #cause} was found. */
  private long causeTerm;

  private long queryCount;

  DeferredExit(StepClock clock, EpochChain epochs, Outbox outbox) {
    this.epochs = epochs;
    this.outbox = outbox;
    this.nextQuery = new Deadline(clock);
  }

  /** Returns whether the replica must do nothing but serve. */
  boolean isPending() {
    return cause != null;
  }

  void deferFailure(DiscardedLogException failure) {
    cause = failure;
    causeTerm = epochs.getLatestTerm();
    LOGGER.log(
        System.Logger.Level.WARNING,
        "a recovery plan has discarded this replica's last blocks; it exits once its peers have copied its history. Keep its data directory until then");
  }

  /** Cancels the exit if a later plan has given up the term that discarded the blocks. */
  void cancelIfTermGivenUp() {
    if (isPending() && epochs.getLatestTerm() < causeTerm) {
      cause = null;
      releasingPeers.clear();
      LOGGER.log(
          System.Logger.Level.WARNING,
          "a later recovery plan has given up term " + causeTerm + ", so this replica resumes");
    }
  }

  void onNotice(int sender, PeerMessage.ReleaseNotice notice) {
    int self = outbox.getLatestSelf();
    if (isPending()
        && notice.term() == epochs.getLatestTerm()
        && (!NodeIds.isStandby(self) || sender == NodeIds.getOwner(self))) {
      releasingPeers.add(sender);
    }
  }

  /** Throws the deferred {@link DiscardedLogException} once a correct voter has the history. */
  void poll() {
    if (cause == null) {
      return;
    }
    Epoch epoch = epochs.getLatestEpoch();
    int self = outbox.getLatestSelf();
    // No other voter backfills from a standby, so its notice would prove nothing.
    List<Integer> voters =
        NodeIds.isStandby(self)
            ? List.of(NodeIds.getOwner(self))
            : epoch.getValidators().getMembers();
    if (voters.stream().filter(releasingPeers::contains).count()
        > Quorums.getFaultTolerance(voters.size())) {
      throw cause;
    }
    if (nextQuery.restartIfExpired(epoch.getParameters().blockTimeoutMs())) {
      // A standby also asks the other voters in turn, so that a later plan's PlanSources find it.
      List<Integer> members = epoch.getValidators().getMembers();
      int nextMember = members.get((int) (queryCount++ % members.size()));
      outbox.multicast(
          Stream.concat(voters.stream(), Stream.of(nextMember))
              .distinct()
              .filter(voter -> voter != self && !releasingPeers.contains(voter))
              .toList(),
          new PeerMessage.ReleaseQuery(epoch.getTerm().number()));
    }
  }
}
