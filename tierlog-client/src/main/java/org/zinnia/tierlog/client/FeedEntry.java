package org.zinnia.tierlog.client;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.LedgerEventTypes;
import org.zinnia.tierlog.protocol.state.FeedCursor;

/**
 * An event in a member's feed, with the instruction that has emitted it.
 *
 * @param position the index of that instruction, or for a hook that of the log's next instruction
 * @param timestampMs the certified Unix time of its block
 * @param instruction null for the event of a hook
 * @param cursor selects this event and all later ones
 */
public record FeedEntry(
    long position,
    long timestampMs,
    int typeId,
    Bytes payload,
    @Nullable LogEntry instruction,
    FeedCursor cursor) {
  /** A jar that follows the ledger cannot give this event type another meaning. */
  public boolean isExpiry() {
    return instruction == null
        && typeId == LedgerEventTypes.RESERVATION_EXPIRED.id()
        && payload.getLength() == Long.BYTES;
  }

  /** Returns the id of the reservation of an event that {@link #isExpiry is an expiry}. */
  public long getExpiredId() {
    return payload.asByteBuffer().getLong();
  }
}
