package org.zinnia.tierlog.gateway.writer;

import java.util.Optional;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * The record with which a gateway becomes its member's writer. Its sequence in the election stream
 * is the number of the writer's <em>term</em>.
 *
 * @param instance the gateway's name in logs
 * @param certificateHash of the certificate at {@code address}, which is new in each process
 */
record Announcement(int instance, Address address, Hash certificateHash) implements Encodable {
  private static final Bytes MAGIC = Bytes.encodeUtf8("TLW1");

  /** Returns empty for any other instruction. */
  static Optional<Announcement> parse(Bytes instruction) {
    try {
      return Optional.of(Decoder.decodeAll(instruction, Announcement::decode));
    } catch (DecodeException _) {
      return Optional.empty();
    }
  }

  private static Announcement decode(Decoder decoder) {
    Bytes magic = decoder.readFixedBytes(MAGIC.getLength());
    Checks.checkArgument(magic.equals(MAGIC), "magic is %s, expected %s", magic, MAGIC);
    return new Announcement(decoder.readInt(), Address.decode(decoder), Hash.decode(decoder));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeFixedBytes(MAGIC).writeInt(instance).write(address).write(certificateHash);
  }

  @Override
  public String toString() {
    return "instance " + instance + " at " + address;
  }
}
