package org.zinnia.tierlog.core.message;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Epoch;

/**
 * Tells {@link MessageReader} which bundles a replica has no use for, so that they are neither
 * hashed nor verified. The protocol thread updates it, and the readers' threads query it.
 * Thread-safe.
 */
public final class InboundFilter {
  /** Covers several seconds of all lanes, and duplicates arrive within a few round trips. */
  private static final int MAX_BATCH_COUNT = 1024;

  private final int self;
  private final SequencedSet<ProposalRef> heldBatches = new LinkedHashSet<>();

  public InboundFilter(int self) {
    this.self = self;
  }

  /**
   * Records whether the replica has {@code batch} after a delivery. A verified copy is not enough:
   * the replica may have dropped it, and then needs the next one.
   */
  public synchronized void setBatchHeld(ProposalRef batch, boolean isHeld) {
    if (!isHeld) {
      heldBatches.remove(batch);
    } else if (heldBatches.add(batch) && heldBatches.size() > MAX_BATCH_COUNT) {
      heldBatches.removeFirst();
    }
  }

  /** Returns false for a batch that is held, and for a bundle of another committee's lane. */
  public synchronized boolean needsBundles(PeerMessage.Scoped message, Epoch epoch) {
    return switch (message) {
      case PeerMessage.BatchDelivery batch -> !heldBatches.contains(batch.proposal().getRef());
      case PeerMessage.BundleForward forward ->
          epoch.getCommittees().get(forward.engine().lane()).contains(self);
      default -> true;
    };
  }
}
