package org.zinnia.tierlog.protocol.log;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** A bundle that a client key of its member signed. */
public final class VerifiedBundle {
  private final Bundle bundle;
  private final BundleSummary summary;
  private final Bytes clientKey;

  private VerifiedBundle(Bundle bundle, BundleSummary summary, Bytes clientKey) {
    this.bundle = bundle;
    this.summary = summary;
    this.clientKey = clientKey;
  }

  /**
   * Hashes the instructions and checks the signature.
   *
   * @throws InvalidBundleException if the member, the key or the signature is not valid in {@code
   *     epoch}
   */
  public static VerifiedBundle verify(Bundle bundle, Epoch epoch) {
    BundleSummary summary = BundleSummary.compute(bundle);
    String fault = summary.findFault(epoch);
    if (fault != null) {
      throw new InvalidBundleException(fault);
    }
    return new VerifiedBundle(
        bundle, summary, Objects.requireNonNull(findClientKey(summary, epoch)));
  }

  /**
   * Returns whether the bundle and the key that verified it are valid in {@code epoch} too. It
   * checks no signature.
   */
  public boolean isAuthorized(Epoch epoch) {
    return clientKey.equals(findClientKey(summary, epoch))
        && getHeader().findTermFault(epoch) == null;
  }

  private static @Nullable Bytes findClientKey(BundleSummary summary, Epoch epoch) {
    return epoch
        .getConfiguration()
        .findClientKey(summary.header().stream().member(), summary.keyIndex());
  }

  public Bundle getBundle() {
    return bundle;
  }

  public BundleSummary getSummary() {
    return summary;
  }

  public BundleHeader getHeader() {
    return summary.header();
  }

  public int getByteCount() {
    return bundle.toBytes().getLength();
  }
}
