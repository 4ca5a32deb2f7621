package org.zinnia.tierlog.lab.liar;

import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;

/**
 * Shows every honest member a lane in which each batch has a bundle that its member did not sign.
 * Where the coalition holds the committee's quorum, those batches are committed.
 */
final class InvalidBatchCertifier extends Forker {
  private static final List<Bytes> INSTRUCTIONS = List.of(Bytes.encodeUtf8("forged"));

  InvalidBatchCertifier(LiarContext context, Network next) {
    super(context, next);
  }

  /** A real batch of a corrupted lane would prove a fork before the invalid one is committed. */
  @Override
  public void multicast(Collection<Integer> members, PeerMessage message) {
    ValidatorSet committee =
        (message instanceof DisseminationMessage.BatchDelivery batch && batch.pulled())
            ? context.findValidators(batch.engine())
            : null;
    if (committee != null && context.countMissingSigners(committee) == 0) {
      multicastExcept(members, context::isHonest, message);
    } else {
      super.multicast(members, message);
    }
  }

  @Override
  boolean isTarget(ValidatorSet validators, int member) {
    return !validators.getEngine().isTopLayer();
  }

  /** The forged bundle starts an unused stream, so the log would take it if nobody checked. */
  @Override
  Variant createVariant(Proposal original, Bytes body, @Nullable Proposal parent) {
    if (original.getEngine().isTopLayer()) {
      return new Variant(original.getPayload(), body);
    }
    StreamId stream = new StreamId(0, Limits.MAX_STREAMS_PER_MEMBER - 1);
    BundleHeader header = Bundle.createHeader(context.getEpoch(), stream, 0, INSTRUCTIONS);
    Bytes signature = Bytes.wrap(new byte[Ed25519Scheme.SIGNATURE_BYTES]);
    return Variant.createBatch(List.of(Bundle.assemble(header, 0, signature, INSTRUCTIONS)));
  }

  @Override
  Deviation getDeviation(EngineId engine) {
    return Deviation.INVALID_BATCH;
  }
}
