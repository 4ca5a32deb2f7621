package org.zinnia.tierlog.protocol.cluster;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * The state of the log after a block. Heights count from 1 and continue across epochs.
 *
 * @param logSize the number of instructions ordered so far
 * @param logRoot the root of the accumulator whose leaves are the roots of the blocks that ordered
 *     at least one instruction
 * @param executedHeight the height that {@code stateDigest} describes, or 0 if there is none yet
 * @param stateDigest the digest of the state summary at {@code executedHeight}
 * @param nextEpoch present if this block is the boundary, the last one of its epoch
 */
public record Checkpoint(
    long epoch,
    long height,
    long timestampMs,
    long logSize,
    Hash logRoot,
    long executedHeight,
    Hash stateDigest,
    @Nullable NextEpoch nextEpoch)
    implements Encodable {
  public static final Checkpoint GENESIS =
      new Checkpoint(0, 0, 0, 0, Hash.ZERO, 0, Hash.ZERO, null);

  public Checkpoint {
    Checks.checkRange("epoch", epoch, 0, Limits.MAX_COUNTER);
    Checks.checkRange("height", height, 0, Limits.MAX_COUNTER);
    Checks.checkRange("timestampMs", timestampMs, 0, Limits.MAX_COUNTER);
    Checks.checkRange("logSize", logSize, 0, Limits.MAX_COUNTER);
    Checks.checkRange("executedHeight", executedHeight, 0, height);
  }

  public static Checkpoint decode(Decoder decoder) {
    return new Checkpoint(
        decoder.readLong(),
        decoder.readLong(),
        decoder.readLong(),
        decoder.readLong(),
        Hash.decode(decoder),
        decoder.readLong(),
        Hash.decode(decoder),
        decoder.readOptional(NextEpoch::decode));
  }

  public boolean isBoundary() {
    return nextEpoch != null;
  }

  /** Returns the record that ends the epoch with this checkpoint, or null if there is none. */
  public @Nullable GovernanceRecord getGovernanceRecord() {
    return getConfigurationChange() instanceof GovernanceRecord record ? record : null;
  }

  public @Nullable ConfigurationChange getConfigurationChange() {
    return nextEpoch == null ? null : nextEpoch.change();
  }

  public Hash computeDigest() {
    return Domain.CHECKPOINT.computeHash(this);
  }

  @Override
  public void encode(Encoder encoder) {
    encoder
        .writeLong(epoch)
        .writeLong(height)
        .writeLong(timestampMs)
        .writeLong(logSize)
        .write(logRoot);
    encoder.writeLong(executedHeight).write(stateDigest).writeOptional(nextEpoch);
  }
}
