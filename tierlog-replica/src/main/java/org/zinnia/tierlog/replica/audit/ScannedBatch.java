package org.zinnia.tierlog.replica.audit;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Batch;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.BundleSummary;
import org.zinnia.tierlog.protocol.log.InvalidBundleException;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * A batch that has been decoded, hashed and checked against its clients' signatures, up to its
 * first fault.
 *
 * @param proposal null if it is malformed
 * @param bundles those before the fault
 * @param faultyBundle the header that an unauthorised bundle claims
 */
record ScannedBatch(
    @Nullable Proposal proposal,
    List<VerifiedBundle> bundles,
    @Nullable String fault,
    @Nullable BundleHeader faultyBundle) {
  static ScannedBatch scanEncoding(Bytes encoding, Epoch epoch) {
    Proposal proposal = null;
    List<VerifiedBundle> bundles = new ArrayList<>();
    try {
      Decoder in = new Decoder(encoding);
      proposal = Proposal.decode(in, false);
      int byteCount = in.readInt();
      int bodyOffset = in.getOffset();
      while (in.hasRemaining()) {
        Bundle bundle = Bundle.decode(in);
        try {
          bundles.add(VerifiedBundle.verify(bundle, epoch));
        } catch (InvalidBundleException e) {
          return new ScannedBatch(proposal, bundles, e.getMessage(), bundle.computeHeader());
        }
      }
      Hash digest =
          BundleSummary.computeBodyDigest(
              bundles.stream().map(VerifiedBundle::getSummary).toList());
      return byteCount == in.getOffset() - bodyOffset
              && new Batch(digest, byteCount).equals(proposal.getBatch())
          ? new ScannedBatch(proposal, bundles, null, null)
          : new ScannedBatch(proposal, List.of(), "a batch differs from its digest", null);
    } catch (DecodeException | IllegalArgumentException e) {
      return new ScannedBatch(proposal, bundles, "a batch is malformed: " + e.getMessage(), null);
    }
  }
}
