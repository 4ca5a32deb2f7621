package org.zinnia.tierlog.protocol.log;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * The last batch of one lane that a block orders.
 *
 * @param certificate the lane's commit certificate for {@code batch}, or null if the block skips
 *     the lane and repeats its parent's tip
 * @param isSuspended whether this block or an earlier one of the epoch records {@link LaneEvidence}
 *     for the lane
 * @param doubleSigners the members that the evidence names, in ascending order
 */
public record LaneTip(
    ProposalRef batch,
    @Nullable QuorumCertificate certificate,
    boolean isSuspended,
    List<Integer> doubleSigners)
    implements Encodable {
  public LaneTip {
    Checks.checkArgument(
        isSuspended || doubleSigners.isEmpty(),
        "a lane that is not suspended has doubleSigners %s",
        doubleSigners);
    doubleSigners = List.copyOf(doubleSigners);
  }

  /** Creates the tip of a lane that is not suspended. */
  public LaneTip(ProposalRef batch, @Nullable QuorumCertificate certificate) {
    this(batch, certificate, false, List.of());
  }

  public static LaneTip decode(Decoder decoder) {
    ProposalRef batch = ProposalRef.decode(decoder);
    QuorumCertificate certificate = decoder.readOptional(QuorumCertificate::decode);
    return decoder.readBoolean()
        ? new LaneTip(
            batch, certificate, true, decoder.readList(Limits.MAX_MEMBERS, Decoder::readInt))
        : new LaneTip(batch, certificate);
  }

  /** Returns the tip of a child block that skips the lane. */
  public LaneTip repeat() {
    return new LaneTip(batch, null, isSuspended, doubleSigners);
  }

  /** Returns the tip of a child block that records evidence against the lane. */
  public LaneTip suspend(List<Integer> namedMembers) {
    return new LaneTip(batch, null, true, namedMembers);
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(batch).writeOptional(certificate).writeBoolean(isSuspended);
    if (isSuspended) {
      encoder.writeList(doubleSigners, Encoder::writeInt);
    }
  }
}
