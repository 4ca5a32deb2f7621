package org.zinnia.tierlog.consensus;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Other validators' recovery nonces. A leader proposes all of them. Any other validator forwards
 * the oldest to the leader and watches for its commit, so a leader cannot keep a restarted
 * validator from voting.
 *
 * <p>An omitted nonce reaches the watchers in two hops: from its owner to one group, and from that
 * group's members to the other groups. A cold start thus stays linear although all owners escalate.
 *
 * <p>Each sender has one slot for its own nonce and one for a forwarded nonce. A faulty validator
 * can therefore neither displace a nonce nor make a correct leader appear to leave one out.
 */
final class NoncePool {
  private final EngineConfig config;
  private final Peers peers;
  private final Deadline nextForward;
  private final Deadline watchDeadline;
  private final SequencedMap<Slot, Nonce> noncesBySlot = new LinkedHashMap<>();
  private Map.@Nullable Entry<Slot, Nonce> watched;

  /** The nonces that the current leader has proposed since the last commit. */
  private final Set<Nonce> proposedNonces = new HashSet<>();

  /** How often {@link #watched} has been forwarded to the current leader. */
  private int forwardCount;

  private int escalationCount;

  private record Slot(int sender, boolean isForwarded) {}

  NoncePool(EngineConfig config, Peers peers, StepClock clock) {
    this.config = config;
    this.peers = peers;
    this.nextForward = new Deadline(clock);
    this.watchDeadline = new Deadline(clock);
  }

  /** A request that a validator other than the leader sends to itself is passed on to a group. */
  void onRequest(int sender, EngineMessage.NonceRequest request) {
    noncesBySlot.put(new Slot(sender, request.forwarded()), request.nonce());
  }

  void onProposed(Proposal proposal) {
    proposedNonces.addAll(proposal.getNonces());
  }

  /**
   * Drops the nonces that the last leader has proposed in vain. A running owner asks again, but the
   * nonce of one that has ended would keep its member's other process from voting in every view.
   */
  void onViewChange() {
    removeNonces(proposedNonces);
    proposedNonces.clear();
    restartWatch();
  }

  private void restartWatch() {
    watchDeadline.restart(3L * config.baseTimeoutMs());
    nextForward.expire();
    forwardCount = 0;
  }

  void onCommitted(Proposal proposal) {
    proposedNonces.clear();
    if (!proposal.getNonces().isEmpty()) {
      removeNonces(new HashSet<>(proposal.getNonces()));
    }
  }

  private void removeNonces(Set<Nonce> nonces) {
    noncesBySlot.values().removeAll(nonces);
    if (watched != null && nonces.contains(watched.getValue())) {
      watched = null;
    }
  }

  boolean isEmpty() {
    return noncesBySlot.isEmpty();
  }

  /** Removes and returns the nonces for the leader's next proposal. */
  List<Nonce> takeAll() {
    List<Nonce> nonces = noncesBySlot.values().stream().distinct().toList();
    noncesBySlot.clear();
    return nonces;
  }

  /** Forwards the watched nonce, and returns whether its commit is overdue. */
  boolean pollWatch(int leader) {
    if (leader != config.self() && !noncesBySlot.isEmpty()) {
      Nonce ownNonce = noncesBySlot.remove(new Slot(config.self(), false));
      if (ownNonce != null) {
        peers.sendToGroup(escalationCount++, createRequest(ownNonce, false));
        noncesBySlot.put(new Slot(config.self(), true), ownNonce);
      }
      if (watched == null) {
        watched = noncesBySlot.pollFirstEntry();
        restartWatch();
      }
    }
    if (watched == null) {
      return false;
    }
    if (!proposedNonces.contains(watched.getValue())
        && nextForward.restartIfExpired(config.baseTimeoutMs())) {
      EngineMessage request = createRequest(watched.getValue(), true);
      peers.send(leader, request);
      if (forwardCount > 0
          && !watched.getKey().isForwarded()
          && config.validators().getSize() > Peers.GROUP_SIZE) {
        peers.sendToGroup(forwardCount, request);
      }
      forwardCount++;
    }
    return watchDeadline.hasExpired();
  }

  private EngineMessage createRequest(Nonce nonce, boolean isForwarded) {
    return new EngineMessage.NonceRequest(config.validators().getEngine(), nonce, isForwarded);
  }
}
