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
 * The content of the record that starts a writer generation: where standbys reach the writer.
 *
 * @param instance the gateway's name in logs
 * @param certificateHash of the certificate at {@code address}, which is new in each process
 */
record Announcement(int instance, Address address, Hash certificateHash) implements Encodable {
  private static final Bytes MAGIC = Bytes.encodeUtf8("TLW1");

  /** Release 0.3.0 wrote this before the host, to stop gateways of 0.2.0. */
  private static final String UPGRADE_PREFIX = "upgrade this gateway; the writer is at ";

  /** Returns empty for any other instruction. It ignores the nonce that may follow. */
  static Optional<Announcement> parse(Bytes instruction) {
    try {
      return Optional.of(decode(new Decoder(instruction)));
    } catch (DecodeException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private static Announcement decode(Decoder decoder) {
    Bytes magic = decoder.readFixedBytes(MAGIC.getLength());
    Checks.checkArgument(magic.equals(MAGIC), "magic is %s, expected %s", magic, MAGIC);
    int instance = decoder.readInt();
    Address encoded = Address.decode(decoder);
    boolean hasPrefix = encoded.host().startsWith(UPGRADE_PREFIX);
    String host = encoded.host().substring(hasPrefix ? UPGRADE_PREFIX.length() : 0);
    return new Announcement(instance, new Address(host, encoded.port()), Hash.decode(decoder));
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
