package org.zinnia.tierlog.protocol.log;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** Verified bundles, with their concatenated encodings: the bytes that are relayed and stored. */
public final class BatchBody {
  public static final BatchBody EMPTY = concatenate(List.of());

  private final Bytes encoding;
  private final List<VerifiedBundle> bundles;
  private final Batch batch;

  private BatchBody(Bytes encoding, List<VerifiedBundle> bundles) {
    this.encoding = encoding;
    this.bundles = List.copyOf(bundles);
    Hash digest =
        BundleSummary.computeBodyDigest(bundles.stream().map(VerifiedBundle::getSummary).toList());
    this.batch = new Batch(digest, encoding.getLength());
  }

  public static BatchBody concatenate(List<VerifiedBundle> bundles) {
    Encoder encoder = new Encoder(bundles.stream().mapToInt(VerifiedBundle::getByteCount).sum());
    bundles.forEach(bundle -> encoder.write(bundle.getBundle()));
    return new BatchBody(encoder.toBytes(), bundles);
  }

  /**
   * Parses a body and checks every signature in it.
   *
   * @throws DecodeException if the body is malformed
   * @throws InvalidBundleException if a bundle is not authorised
   */
  public static BatchBody verify(Bytes encoding, Epoch epoch) {
    return verify(encoding, parseBundles(encoding), epoch);
  }

  /** Checks every signature of a body that {@link #parseBundles} has split into {@code bundles}. */
  public static BatchBody verify(Bytes encoding, List<Bundle> bundles, Epoch epoch) {
    return new BatchBody(
        encoding, bundles.stream().map(bundle -> VerifiedBundle.verify(bundle, epoch)).toList());
  }

  /** Parses a body without hashing it or checking signatures. */
  public static List<Bundle> parseBundles(Bytes encoding) {
    return Decoder.decodeAll(
        encoding,
        decoder -> {
          List<Bundle> bundles = new ArrayList<>();
          while (decoder.hasRemaining()) {
            bundles.add(Bundle.decode(decoder));
          }
          return bundles;
        });
  }

  public Bytes getEncoding() {
    return encoding;
  }

  public List<VerifiedBundle> getBundles() {
    return bundles;
  }

  /** Returns the payload by which a proposal names this body. */
  public Batch getBatch() {
    return batch;
  }
}
