package org.zinnia.tierlog.protocol.agreement;

import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * A period with one leader. A higher round is a higher view; within a round the <em>lower</em>
 * candidate is the higher view, so candidates that claim a round at once converge on one of them.
 */
public record View(long round, int candidate) implements Encodable, Comparable<View> {
  /** The only view of round 0. */
  public static final View FIRST = new View(0, 0);

  /** The bits of a round above these are the number of its term. */
  private static final int ROUND_BITS_PER_TERM = 30;

  public View {
    Checks.checkRange("round", round, 0, Limits.MAX_COUNTER);
    Checks.checkRange("candidate", candidate, 0, round == 0 ? 0 : Limits.MAX_MEMBERS - 1);
  }

  public static View decode(Decoder decoder) {
    return new View(decoder.readLong(), decoder.readInt());
  }

  public static View createFirst(long term) {
    return new View(term << ROUND_BITS_PER_TERM, 0);
  }

  public long getTerm() {
    return round >>> ROUND_BITS_PER_TERM;
  }

  /** Returns the number of rounds that precede this view's in its term. */
  public long getRoundInTerm() {
    return round - (getTerm() << ROUND_BITS_PER_TERM);
  }

  public boolean isAbove(View other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(View other) {
    return round != other.round
        ? Long.compare(round, other.round)
        : Integer.compare(other.candidate, candidate);
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeLong(round).writeInt(candidate);
  }

  @Override
  public String toString() {
    String text = "(" + getRoundInTerm() + ", " + candidate + ")";
    return getTerm() == 0 ? text : text + " of term " + getTerm();
  }
}
