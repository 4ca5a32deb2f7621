package org.zinnia.tierlog.consensus;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Other validators' recovery nonces. A leader proposes all of them. Any other validator forwards
 * the oldest to the leader and watches for its commit, so a leader cannot keep a restarted
 * validator from voting.
 *
 * <p>Each sender has one slot for its own nonce and one for a forwarded nonce. A faulty validator
 * can therefore neither displace a nonce nor make a correct leader appear to leave one out.
 */
final class NoncePool {
  private final EngineConfig config;
  private final Peers peers;
  private final Deadline nextForward;
  private final Deadline watchDeadline;
  private final SequencedMap<Integer, Nonce> requested = new LinkedHashMap<>();
  private final Map<Integer, Nonce> forwarded = new HashMap<>();
  private @Nullable Nonce watched;

  NoncePool(EngineConfig config, Peers peers, StepClock clock) {
    this.config = config;
    this.peers = peers;
    this.nextForward = new Deadline(clock);
    this.watchDeadline = new Deadline(clock);
  }

  void onRequest(int sender, EngineMessage.NonceRequest request) {
    (request.forwarded() ? forwarded : requested).put(sender, request.nonce());
  }

  void onViewChange() {
    watchDeadline.restart(3L * config.baseTimeoutMs());
    nextForward.expire();
  }

  void onCommitted(Proposal proposal) {
    if (!proposal.getNonces().isEmpty()) {
      requested.values().removeAll(new HashSet<>(proposal.getNonces()));
      if (watched != null && proposal.getNonces().contains(watched)) {
        watched = null;
      }
    }
  }

  boolean isEmpty() {
    return requested.isEmpty() && forwarded.isEmpty();
  }

  /** Removes and returns the nonces for the leader's next proposal. */
  List<Nonce> takeAll() {
    List<Nonce> nonces =
        Stream.concat(requested.values().stream(), forwarded.values().stream()).distinct().toList();
    requested.clear();
    forwarded.clear();
    return nonces;
  }

  /** Forwards the watched nonce, and returns whether its commit is overdue. */
  boolean pollWatch(int leader) {
    if (watched == null && !requested.isEmpty() && leader != config.self()) {
      watched = requested.pollFirstEntry().getValue();
      watchDeadline.restart(3L * config.baseTimeoutMs());
      nextForward.expire();
    }
    if (watched == null) {
      return false;
    }
    if (nextForward.restartIfExpired(config.baseTimeoutMs())) {
      peers.send(
          leader, new EngineMessage.NonceRequest(config.validators().getEngine(), watched, true));
    }
    return watchDeadline.hasExpired();
  }
}
