package org.zinnia.tierlog.protocol.log;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;

import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * Everything that executing the log up to a block has produced. Replicas compute one at the heights
 * that {@link #computeIntervalBlocks} selects, and later checkpoints certify its digest.
 *
 * @param block the last executed block
 * @param leafCount the number of non-empty blocks so far. A root alone does not determine the peaks
 *     of an accumulator, so a replica that starts from a snapshot needs this certified.
 * @param outcomeRoot the root of the accumulator of outcomes, with one leaf for each non-empty
 *     block
 * @param streamsDigest the digest of every stream's next sequence
 * @param applicationDigest the state machine's own digest
 */
public record StateSummary(
    ProposalRef block,
    long logSize,
    long leafCount,
    Hash outcomeRoot,
    Hash streamsDigest,
    Hash applicationDigest)
    implements Encodable {
  /** The usual interval before {@link ProtocolVersion#BLOCK_SUMMARIES}. */
  public static final int INTERVAL_BLOCKS = 4;

  /** A summary hashes every changed page, so blocks of twice this size or more share one. */
  private static final int INSTRUCTIONS_PER_INTERVAL_BLOCK = 1500;

  private static final int MAX_INTERVAL_BLOCKS = 8;

  /** Replicas retain each uncertified state, so a greater lag lengthens the interval. */
  private static final int MAX_NORMAL_LAG_BLOCKS = 32;

  private static final int LEGACY_LARGE_BLOCK_INSTRUCTIONS = 1000;

  /**
   * Returns the number that must divide the height of {@code checkpoint} for its block to have a
   * summary.
   *
   * @param version the protocol version of the block
   * @param instructionCount the number of instructions that the block orders
   */
  public static int computeIntervalBlocks(int version, Checkpoint checkpoint, long instructionCount) {
    long lagBlocks = checkpoint.height() - checkpoint.executedHeight();
    if (version >= ProtocolVersion.BLOCK_SUMMARIES) {
      int minIntervalBlocks = lagBlocks > MAX_NORMAL_LAG_BLOCKS ? INTERVAL_BLOCKS : 1;
      return Integer.highestOneBit(
          Math.clamp(instructionCount / INSTRUCTIONS_PER_INTERVAL_BLOCK, minIntervalBlocks, MAX_INTERVAL_BLOCKS));
    }
    boolean isDeferred =
        version >= ProtocolVersion.APPLICATIONS
            && instructionCount >= LEGACY_LARGE_BLOCK_INSTRUCTIONS
            && lagBlocks > INTERVAL_BLOCKS;
    return isDeferred ? 3 * INTERVAL_BLOCKS : INTERVAL_BLOCKS;
  }

  public static StateSummary decode(Decoder decoder) {
    return new StateSummary(
        ProposalRef.decode(decoder),
        decoder.readLong(),
        decoder.readLong(),
        Hash.decode(decoder),
        Hash.decode(decoder),
        Hash.decode(decoder));
  }

  public Hash computeDigest() {
    return Domain.STATE.computeHash(this);
  }

  @Override
  public void encode(Encoder encoder) {
    encoder
        .write(block)
        .writeLong(logSize)
        .writeLong(leafCount)
        .write(outcomeRoot)
        .write(streamsDigest)
        .write(applicationDigest);
  }
}
