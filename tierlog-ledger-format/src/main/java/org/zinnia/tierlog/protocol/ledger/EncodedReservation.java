package org.zinnia.tierlog.protocol.ledger;

import java.nio.ByteBuffer;

/**
 * Reads the row of a {@link Reservation} in place. A short instruction can name a large
 * reservation, so rejecting it must not decode the legs.
 */
public final class EncodedReservation {
  private static final int LEGS_OFFSET = Integer.BYTES + Long.BYTES + Integer.BYTES;
  private static final int PAYEE_OFFSET = 2 * Integer.BYTES;

  private final ByteBuffer row;

  public EncodedReservation(ByteBuffer row) {
    this.row = row;
  }

  public int getLegCount() {
    return row.getInt(LEGS_OFFSET - Integer.BYTES);
  }

  /** A reservation without a {@link Reservation#term} matches every term. */
  public boolean matchesTerm(long term) {
    int termOffset = LEGS_OFFSET + getLegCount() * Leg.BYTES;
    return termOffset == row.limit() || row.getLong(termOffset) == term;
  }

  public boolean involvesMember(int member) {
    int endOffset = LEGS_OFFSET + getLegCount() * Leg.BYTES;
    for (int offset = LEGS_OFFSET; offset < endOffset; offset += Leg.BYTES) {
      if (row.getInt(offset) == member || row.getInt(offset + PAYEE_OFFSET) == member) {
        return true;
      }
    }
    return false;
  }

  public Reservation decodeReservation() {
    byte[] value = new byte[row.limit()];
    row.get(0, value);
    return Reservation.parse(value);
  }
}
