package org.zinnia.tierlog.protocol.governance;

import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * Tells one of a member's successive data directories from the others. A replacement ranks above
 * every directory that has signed before it.
 *
 * @param epoch at least the epoch in which the directory recovered, or 0 if it never had to
 * @param generation at least the height at which it recovered, or 0 if it never had to
 * @param id tells directories of equal rank apart, such as two formatted ones
 */
public record DiskIdentity(long epoch, long generation, long id) implements Encodable {
  /** That of a directory on which no replica of this build has started. */
  public static final DiskIdentity NONE = new DiskIdentity(0, 0, 0);

  public static DiskIdentity decode(Decoder in) {
    return new DiskIdentity(in.readLong(), in.readLong(), in.readLong());
  }

  public boolean isAbove(DiskIdentity other) {
    return epoch == other.epoch ? generation > other.generation : epoch > other.epoch;
  }

  /** Returns whether this is another directory, which may have signed after {@code other}. */
  public boolean supersedes(DiskIdentity other) {
    return !equals(other) && !other.isAbove(this);
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(epoch).writeLong(generation).writeLong(id);
  }
}
