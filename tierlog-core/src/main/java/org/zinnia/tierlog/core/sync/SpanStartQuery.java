package org.zinnia.tierlog.core.sync;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage.SpanStartOffer;
import org.zinnia.tierlog.core.message.SyncMessage.SpanStartRequest;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.SpanStart;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * Asks all peers where a gap continues above blocks that they lack too. No certificate covers the
 * stream counters at that height, so more than f peers must give the same answer. They must give it
 * in one epoch, because the faulty members of two epochs may be more than f together.
 */
final class SpanStartQuery {
  private final ReplicaContext context;
  private final long epochNumber;
  private final int requiredCount;
  private final SpanStartRequest request;
  private final Map<Integer, Hash> digestsByMember = new HashMap<>();

  /** Sends the request. */
  SpanStartQuery(ReplicaContext context, Span gap) {
    List<Integer> members = context.getLatestEpoch().getConfiguration().listActiveMembers();
    this.context = context;
    this.epochNumber = context.getLatestEpoch().getNumber();
    this.requiredCount = Quorums.getFaultTolerance(members.size()) + 1;
    this.request = new SpanStartRequest(gap.baseHeight(), gap.endHeight());
    context
        .outbox()
        .multicast(
            members.stream().filter(member -> member != context.getSelf()).toList(),
            new PeerMessage.Sync(request));
  }

  /** Returns the offered start if enough peers have now given it. */
  @Nullable SpanStart onOffer(int sender, SpanStartOffer offer) {
    if (context.getLatestEpoch().getNumber() != epochNumber
        || !offer.request().equals(request)
        || digestsByMember.containsKey(sender)) {
      return null;
    }
    Hash digest = Hash.compute(offer.encodedStart());
    digestsByMember.put(sender, digest);
    return Collections.frequency(digestsByMember.values(), digest) == requiredCount
        ? Decoder.decodeAll(offer.encodedStart(), SpanStart::decode)
        : null;
  }
}
