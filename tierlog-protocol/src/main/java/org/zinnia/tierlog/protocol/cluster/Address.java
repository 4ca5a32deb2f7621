package org.zinnia.tierlog.protocol.cluster;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.Objects;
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
      return parseAuthority().getPort() == port;
    } catch (URISyntaxException _) {
      return false;
    }
  }

  /**
   * Returns the target of a gRPC channel, which is valid if {@link #hasUriHost}. Given only host
   * and port, gRPC would take a host such as {@code unix} for the target's scheme.
   */
  public String toGrpcTarget() {
    try {
      String uriHost = Objects.requireNonNullElse(parseAuthority().getHost(), "");
      return new URI("dns", "", "/" + uriHost + ":" + port, null).toString();
    } catch (URISyntaxException _) {
      return "dns:///:" + port;
    }
  }

  private URI parseAuthority() throws URISyntaxException {
    return new URI(null, null, host, port, null, null, null);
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
