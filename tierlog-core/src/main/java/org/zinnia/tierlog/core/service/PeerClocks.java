package org.zinnia.tierlog.core.service;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Quorums;

/**
 * Compares this replica's wall clock with those of its peers. More than f include a correct one.
 */
final class PeerClocks {
  /** All replicas may ask at once, so each asks only this many peers in a block timeout. */
  private static final int PEERS_PER_QUERY = 32;

  /** A later reply may have waited in the buffers of a paused process. */
  private static final int MAX_REPLY_DELAY_MS = 10_000;

  private final int self;
  private final StepClock clock;
  private final Outbox outbox;
  private final Deadline nextQuery;
  private final BitSet agreeingPeers = new BitSet();
  private final BitSet disagreeingPeers = new BitSet();
  private int nextPeerIndex;

  PeerClocks(int self, StepClock clock, Outbox outbox) {
    this.self = self;
    this.clock = clock;
    this.outbox = outbox;
    this.nextQuery = new Deadline(clock);
    this.nextPeerIndex = self;
  }

  /** Asks the next peers in a rotation for their time, if that is due. */
  void pollQueries(Epoch epoch) {
    if (!nextQuery.restartIfExpired(epoch.getTiming().blockTimeoutMs())) {
      return;
    }
    List<Integer> members = epoch.getValidators().getMembers();
    int peerCount = Math.min(PEERS_PER_QUERY, members.size());
    List<Integer> peers =
        IntStream.range(nextPeerIndex, nextPeerIndex + peerCount)
            .mapToObj(index -> members.get(index % members.size()))
            .filter(member -> member != self)
            .toList();
    // A peer that no longer trusts its clock does not answer.
    peers.forEach(agreeingPeers::clear);
    outbox.multicast(peers, new PeerMessage.ClockQuery(getWallClockMs()));
    nextPeerIndex = (nextPeerIndex + peerCount) % members.size();
  }

  void answerQuery(int sender, PeerMessage.ClockQuery query) {
    outbox.send(sender, new PeerMessage.ClockReply(query.sentAtMs(), getWallClockMs()));
  }

  void onReply(int sender, PeerMessage.ClockReply reply) {
    long delayMs = getWallClockMs() - reply.querySentAtMs();
    if (delayMs >= 0 && delayMs <= MAX_REPLY_DELAY_MS) {
      boolean isAgreeing = ClockMonitor.isWithinDrift(reply.wallClockMs(), getWallClockMs());
      agreeingPeers.set(sender, isAgreeing);
      disagreeingPeers.set(sender, !isAgreeing);
    }
  }

  void clearReplies() {
    agreeingPeers.clear();
    disagreeingPeers.clear();
  }

  boolean isClockConfirmed(Epoch epoch) {
    return exceedsFaultTolerance(agreeingPeers, epoch);
  }

  boolean isClockContradicted(Epoch epoch) {
    return exceedsFaultTolerance(disagreeingPeers, epoch) && !isClockConfirmed(epoch);
  }

  private static boolean exceedsFaultTolerance(BitSet peers, Epoch epoch) {
    return peers.cardinality() > Quorums.getFaultTolerance(epoch.getValidators().getSize());
  }

  private long getWallClockMs() {
    return clock.getWallClockMs();
  }
}
