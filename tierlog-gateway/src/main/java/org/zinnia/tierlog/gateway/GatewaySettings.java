package org.zinnia.tierlog.gateway;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.api.TlsFiles;
import org.zinnia.tierlog.gateway.payment.StreamSet;
import org.zinnia.tierlog.protocol.Checks;

/**
 * What a gateway is started with.
 *
 * @param retention how long a key is remembered at least, from its acceptance
 * @param requestTimeout how long a request waits for the log
 * @param tls null for plain text, which only loopback addresses allow
 */
public record GatewaySettings(
    StreamSet streams,
    Path dataDirectory,
    Duration retention,
    Duration requestTimeout,
    InetSocketAddress httpAddress,
    InetSocketAddress grpcAddress,
    @Nullable TlsFiles tls) {
  public GatewaySettings {
    for (InetSocketAddress address : List.of(httpAddress, grpcAddress)) {
      Checks.checkArgument(
          !address.isUnresolved(), "host %s has no address", address.getHostString());
      Checks.checkArgument(
          tls != null || address.getAddress().isLoopbackAddress(),
          "%s is not a loopback address, so it needs --tls-cert, --tls-key and --tls-client-ca",
          address.getHostString());
    }
  }
}
