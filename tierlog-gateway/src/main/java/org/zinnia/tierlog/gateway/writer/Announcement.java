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
 * @param requiresUpgrade whether it stops the member's gateways of 0.2.0, which would settle
 *     rejected pacs.008 transactions
 */
record Announcement(int instance, Address address, Hash certificateHash, boolean requiresUpgrade)
    implements Encodable {
  private static final Bytes MAGIC = Bytes.encodeUtf8("TLW1");

  /**
   * Precedes the host if {@link #requiresUpgrade}. A gateway of 0.2.0 replaces an announcement of
   * an unknown format, but it exits, and prints the host, if that is invalid in a URI.
   */
  private static final String UPGRADE_PREFIX = "upgrade this gateway; the writer is at ";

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
    int instance = decoder.readInt();
    Address encoded = Address.decode(decoder);
    boolean requiresUpgrade = encoded.host().startsWith(UPGRADE_PREFIX);
    String host = encoded.host().substring(requiresUpgrade ? UPGRADE_PREFIX.length() : 0);
    return new Announcement(
        instance, new Address(host, encoded.port()), Hash.decode(decoder), requiresUpgrade);
  }

  Announcement withRequiredUpgrade() {
    return new Announcement(instance, address, certificateHash, true);
  }

  @Override
  public void encode(Encoder encoder) {
    Address encoded =
        requiresUpgrade ? new Address(UPGRADE_PREFIX + address.host(), address.port()) : address;
    encoder.writeFixedBytes(MAGIC).writeInt(instance).write(encoded).write(certificateHash);
  }

  @Override
  public String toString() {
    return "instance " + instance + " at " + address;
  }
}
