package org.zinnia.tierlog.protocol.ledger;

import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.BlockCodes;

/** The ledger's outcomes in one block, with the components of {@link BlockCodes}. */
public record BlockOutcomes(long firstIndex, Bytes codes) {
  /** Returns the log index that follows the block. */
  public long getEndIndex() {
    return toCodes().getEndIndex();
  }

  public boolean containsIndex(long index) {
    return toCodes().containsIndex(index);
  }

  public Outcome getOutcome(long index) {
    return Outcome.fromCode((byte) toCodes().getCode(index));
  }

  private BlockCodes toCodes() {
    return new BlockCodes(firstIndex, codes);
  }
}
