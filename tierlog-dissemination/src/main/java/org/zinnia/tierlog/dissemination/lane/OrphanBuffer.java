package org.zinnia.tierlog.dissemination.lane;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Chain;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;

/** Batches that arrived before their parent, kept so that only the gap has to be fetched. */
final class OrphanBuffer {
  private static final int MAX_COUNT = 64;

  private final long maxByteCount;
  private final SequencedMap<ProposalRef, Arrival> orphans = new LinkedHashMap<>();
  private @Nullable ProposalRef requestedBatch;

  OrphanBuffer(long maxByteCount) {
    this.maxByteCount = maxByteCount;
  }

  /** Reports the target of the lane's latest request. */
  void onRequested(ProposalRef target) {
    requestedBatch = target;
  }

  /**
   * A full buffer evicts its oldest batch, unless that one's parent has been requested: the answer
   * would then end below a new gap. It evicts the newest instead.
   */
  void add(Arrival arrival) {
    orphans.putLast(arrival.proposal().getRef(), arrival);
    while (orphans.size() > MAX_COUNT
        || orphans.values().stream().mapToLong(orphan -> orphan.body().getLength()).sum()
            > maxByteCount) {
      if (orphans.firstEntry().getValue().proposal().getParent().equals(requestedBatch)) {
        orphans.pollLastEntry();
      } else {
        orphans.pollFirstEntry();
      }
    }
  }

  /**
   * Removes and returns an orphan whose parent {@code chain} now holds. Drops those that the root
   * has passed.
   */
  @Nullable Arrival takeConnected(Chain chain) {
    for (Iterator<Arrival> iterator = orphans.values().iterator(); iterator.hasNext(); ) {
      Arrival orphan = iterator.next();
      if (chain.hasReached(orphan.proposal().getParent())) {
        iterator.remove();
        if (chain.holds(orphan.proposal().getParent())) {
          return orphan;
        }
      }
    }
    return null;
  }

  /** Drops the orphans whose parent the root has passed on another branch. */
  void removePassed(Chain chain) {
    if (!orphans.isEmpty()) {
      orphans.values().removeIf(orphan -> chain.hasReached(orphan.proposal().getParent()));
    }
  }

  @Nullable ProposalRef getNewest() {
    return orphans.isEmpty() ? null : orphans.lastEntry().getKey();
  }

  boolean contains(ProposalRef ref) {
    return orphans.containsKey(ref);
  }

  /** Lists the senders of the children of {@code gap}. A replica relays only what it has stored. */
  List<Integer> listHolders(ProposalRef gap) {
    return orphans.values().stream()
        .filter(orphan -> orphan.proposal().getParent().equals(gap))
        .map(Arrival::sender)
        .toList();
  }

  /** Returns the highest batch at or below {@code ref} that is not in this buffer. */
  ProposalRef findGap(ProposalRef ref) {
    Arrival orphan = orphans.get(ref);
    return orphan == null ? ref : findGap(orphan.proposal().getParent());
  }
}
