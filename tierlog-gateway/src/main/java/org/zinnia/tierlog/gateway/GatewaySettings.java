package org.zinnia.tierlog.gateway;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.access.TlsFiles;
import org.zinnia.tierlog.protocol.Checks;

/**
 * What a gateway is started with.
 *
 * @param instance the gateway's name in the logs of the member's gateways
 * @param checkpointDirectory holds the copies of the key table that replace pruned records; null if
 *     the operator has named none, which a log with a retention period does not allow
 * @param retention how long a UUIDv7 key is answered, from the time that it states
 * @param requestTimeout how long a request waits for the log
 * @param peerAddress where the member's other gateways reach this one
 * @param tls null for plain text, which only loopback addresses allow
 * @param rolesFile what each caller may do; null only without TLS
 */
public record GatewaySettings(
    int member,
    int instance,
    Path dataDirectory,
    @Nullable Path checkpointDirectory,
    Duration retention,
    Duration requestTimeout,
    InetSocketAddress httpAddress,
    InetSocketAddress grpcAddress,
    InetSocketAddress peerAddress,
    @Nullable TlsFiles tls,
    @Nullable Path rolesFile) {
  public GatewaySettings {
    for (InetSocketAddress address : List.of(httpAddress, grpcAddress, peerAddress)) {
      Checks.checkArgument(
          !address.isUnresolved(), "host %s has no address", address.getHostString());
    }
    for (InetSocketAddress address : List.of(httpAddress, grpcAddress)) {
      Checks.checkArgument(
          tls != null || address.getAddress().isLoopbackAddress(),
          "%s is not a loopback address, so it needs --tls-cert, --tls-key and --tls-client-ca",
          address.getHostString());
    }
  }
}
