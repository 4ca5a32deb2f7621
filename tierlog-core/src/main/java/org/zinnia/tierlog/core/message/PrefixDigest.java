package org.zinnia.tierlog.core.message;

import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** Names the first {@code byteCount} bytes of a bundle's encoding by their hash. */
public record PrefixDigest(int byteCount, Hash hash) implements Encodable {
  public PrefixDigest {
    Checks.checkRange("prefix size in bytes", byteCount, 1, Limits.MAX_BUNDLE_BYTES);
  }

  public static PrefixDigest compute(Bytes prefix) {
    return new PrefixDigest(prefix.getLength(), Hash.compute(prefix));
  }

  static PrefixDigest decode(Decoder in) {
    return new PrefixDigest(in.readInt(), Hash.decode(in));
  }

  public boolean isPrefixOf(Bytes bundle) {
    return byteCount <= bundle.getLength() && hash.equals(Hash.compute(bundle.slice(0, byteCount)));
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(byteCount).write(hash);
  }
}
