package org.zinnia.tierlog.protocol.log;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Payload;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * Tier 2's payload.
 *
 * @param cut one tip for each lane
 * @param checkpoint the state of the log after this block
 * @param seedSignature in the boundary block of an epoch only: the proposer's signature of the
 *     epoch's seed, whose hash is the next seed
 * @param evidence the reason why this block suspends a lane
 */
public record Block(
    List<LaneTip> cut,
    Checkpoint checkpoint,
    @Nullable Bytes seedSignature,
    @Nullable LaneEvidence evidence)
    implements Payload {
  /**
   * Bounds a block before it is validated. The largest valid one has 100 KiB of lane tips, evidence
   * and a governance record.
   */
  public static final int MAX_BYTES = 320 << 10;

  public Block {
    cut = List.copyOf(cut);
  }

  /** Creates a block that records no evidence. */
  public Block(List<LaneTip> cut, Checkpoint checkpoint, @Nullable Bytes seedSignature) {
    this(cut, checkpoint, seedSignature, null);
  }

  public static Block decode(Decoder decoder) {
    int start = decoder.getOffset();
    Block block =
        new Block(
            decoder.readList(Limits.MAX_COMMITTEES, LaneTip::decode),
            Checkpoint.decode(decoder),
            decoder.readOptional(in -> in.readFixedBytes(BlsScheme.SIGNATURE_BYTES)),
            decoder.readOptional(LaneEvidence::decode));
    Checks.checkRange("block size in bytes", decoder.getOffset() - start, 0, MAX_BYTES);
    return block;
  }

  @Override
  public Hash computeSummary() {
    return checkpoint.computeDigest();
  }

  @Override
  public boolean hasContent() {
    return seedSignature != null
        || evidence != null
        || cut.stream().anyMatch(tip -> tip.certificate() != null);
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeList(cut).write(checkpoint).writeBoolean(seedSignature != null);
    if (seedSignature != null) {
      encoder.writeFixedBytes(seedSignature);
    }
    encoder.writeOptional(evidence);
  }
}
