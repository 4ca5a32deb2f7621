package org.zinnia.tierlog.dissemination.lane;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.zinnia.tierlog.consensus.Chain;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;

/**
 * Lets a committee member relay a batch only once the leader's header or a certificate has named
 * it. Batches are unsigned, so a lying hub could otherwise have correct relays pass on its own, for
 * which their receivers would charge them in {@link SourceQuotas}.
 */
final class RelayGate {
  private static final int MAX_COUNT = 64;
  private static final long MAX_BYTES = 2L * Limits.MAX_BATCH_BYTES;

  private final Chain chain;
  private final Consumer<BatchDelivery> relay;

  /** The named batches that have not arrived. A header usually overtakes its body. */
  private final SequencedSet<ProposalRef> expectedBatches = new LinkedHashSet<>();

  /** The stored batches that nothing has named, each after its parent. */
  private final List<BatchDelivery> unnamedBatches = new ArrayList<>();

  RelayGate(Chain chain, Consumer<BatchDelivery> relay) {
    this.chain = chain;
    this.relay = relay;
  }

  /** Reports a batch that has just been added to the chain. */
  void onStored(BatchDelivery batch) {
    unnamedBatches.removeIf(other -> !chain.holds(other.proposal().getRef()));
    unnamedBatches.add(batch);
    if (expectedBatches.remove(batch.proposal().getRef())) {
      relayAncestors(batch.proposal().getRef());
    }
    while (unnamedBatches.size() > MAX_COUNT
        || unnamedBatches.stream().mapToLong(other -> other.body().getLength()).sum() > MAX_BYTES) {
      unnamedBatches.removeFirst();
    }
  }

  /** Reports a batch that the leader has proposed to this replica, or that is committed. */
  void onNamed(ProposalRef batch) {
    if (chain.hasReached(batch)) {
      relayAncestors(batch);
    } else if (expectedBatches.add(batch) && expectedBatches.size() > MAX_COUNT) {
      expectedBatches.removeFirst();
    }
  }

  private void relayAncestors(ProposalRef tip) {
    for (Iterator<BatchDelivery> iterator = unnamedBatches.iterator(); iterator.hasNext(); ) {
      BatchDelivery batch = iterator.next();
      if (chain.isAncestor(batch.proposal().getRef(), tip)) {
        iterator.remove();
        relay.accept(batch);
      }
    }
  }
}
