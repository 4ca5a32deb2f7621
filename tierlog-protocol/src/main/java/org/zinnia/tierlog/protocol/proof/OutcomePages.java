package org.zinnia.tierlog.protocol.proof;

import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.api.StateResponse;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.BlockCodes;

/**
 * Splits a block's outcomes into answers of {@code GetOutcomes}, since they may exceed a message.
 */
public final class OutcomePages {
  /** The number of codes in every page but the last. */
  public static final int CODES_PER_PAGE = 2 << 20;

  private OutcomePages() {}

  /**
   * Returns {@code state} with the page of {@code proof} that starts at {@code codeOffset}.
   *
   * @throws IllegalArgumentException if the block has no code at that offset
   */
  public static StateResponse addPage(
      StateResponse state, BlockOutcomesProof proof, int codeOffset) {
    Bytes codes = proof.outcomes().codes();
    Checks.checkRange("code_offset", codeOffset, 0, codes.getLength() - 1L);
    int remainingCount = codes.getLength() - codeOffset;
    BlockCodes page =
        new BlockCodes(
            proof.outcomes().firstIndex(),
            codes.slice(codeOffset, Math.min(remainingCount, CODES_PER_PAGE)));
    return state.toBuilder()
        .setProof(WireBytes.encodeField(new BlockOutcomesProof(page, proof.path())))
        .setHasMoreCodes(remainingCount > CODES_PER_PAGE)
        .build();
  }
}
