package org.zinnia.tierlog.dissemination.lane;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** The unordered bundles that entry replicas have sent to this replica's committee, by digest. */
public final class BundlePool {
  private final long maxByteCount;
  private final SequencedMap<Hash, VerifiedBundle> bundles = new LinkedHashMap<>();
  private long byteCount;

  public BundlePool(long maxByteCount) {
    this.maxByteCount = maxByteCount;
  }

  public static Hash computeDigest(VerifiedBundle bundle) {
    return Hash.compute(bundle.getSummary().toBytes());
  }

  /** Returns whether the bundle is new. A full pool evicts its oldest. */
  public boolean addBundle(VerifiedBundle bundle) {
    if (bundles.putIfAbsent(computeDigest(bundle), bundle) != null) {
      return false;
    }
    byteCount += bundle.getByteCount();
    while (byteCount > maxByteCount) {
      byteCount -= bundles.pollFirstEntry().getValue().getByteCount();
    }
    return true;
  }

  public Collection<VerifiedBundle> getBundles() {
    return bundles.values();
  }

  /** Returns the body that consists of {@code digests}, or null if a bundle is missing. */
  public @Nullable BatchBody findBody(List<Hash> digests) {
    return bundles.keySet().containsAll(digests)
        ? BatchBody.concatenate(digests.stream().map(bundles::get).toList())
        : null;
  }

  public void removeBundles(Predicate<BundleHeader> isOrdered) {
    bundles.values().removeIf(bundle -> isOrdered.test(bundle.getHeader()));
    byteCount = bundles.values().stream().mapToLong(VerifiedBundle::getByteCount).sum();
  }
}
