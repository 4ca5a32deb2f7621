package org.zinnia.tierlog.mempool.queue;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * Bundles whose inclusion one validator checks. They are served in the order of arrival, and no
 * other replica can displace them, so the validator knows what a correct leader does.
 */
final class ValidatorFlow implements Flow {
  private final BatchedSequences sequences;
  private final Deque<VerifiedBundle> bundles = new ArrayDeque<>();
  private long cost;

  ValidatorFlow(BatchedSequences sequences) {
    this.sequences = sequences;
  }

  @Override
  public boolean isEmpty() {
    return bundles.isEmpty();
  }

  @Override
  public boolean offerBundle(VerifiedBundle bundle, long maxCost) {
    if (cost >= maxCost) {
      return false;
    }
    cost += Cost.computeBundleCost(bundle);
    return bundles.add(bundle);
  }

  @Override
  public @Nullable VerifiedBundle findNextBundle() {
    for (var iterator = bundles.iterator(); iterator.hasNext(); ) {
      VerifiedBundle bundle = iterator.next();
      if (sequences.continuesStream(bundle.getHeader())) {
        return bundle;
      }
      if (sequences.isObsolete(bundle.getHeader())) {
        cost -= Cost.computeBundleCost(bundle);
        iterator.remove();
      }
    }
    return null;
  }

  @Override
  public void removeBundle(VerifiedBundle bundle) {
    bundles.remove(bundle);
    cost -= Cost.computeBundleCost(bundle);
  }
}
