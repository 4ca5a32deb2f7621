package org.zinnia.tierlog.protocol.cluster;

import java.net.URI;
import java.net.URISyntaxException;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/** A host name or IP address, and a TCP port. */
public record Address(String host, int port) implements Encodable {
  public Address {
    Checks.checkArgument(!host.isBlank(), "host is blank");
    Checks.checkRange("port", port, 1, 65535);
  }

  public static Address decode(Decoder decoder) {
    return new Address(decoder.readString(Limits.MAX_MESSAGE_BYTES), decoder.readInt());
  }

  /** Parses {@code host:port}. */
  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    String port = text.substring(colon + 1);
    Checks.checkArgument(
        colon > 0 && port.matches("[0-9]{1,5}"), "address is \"%s\", expected host:port", text);
    return new Address(text.substring(0, colon), Integer.parseInt(port));
  }

  /** Returns whether a URI can have this host. gRPC throws when it is given any other. */
  public boolean hasUriHost() {
    try {
      return new URI(null, null, host, port, null, null, null).getPort() == port;
    } catch (URISyntaxException _) {
      return false;
    }
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeString(host).writeInt(port);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
