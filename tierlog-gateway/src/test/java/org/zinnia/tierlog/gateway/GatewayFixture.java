package org.zinnia.tierlog.gateway;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.gateway.api.TlsFiles;
import org.zinnia.tierlog.gateway.iso20022.Participants;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Crypto;

/** Member 0's gateway on free loopback ports, in front of a cluster whose transfers all settle. */
final class GatewayFixture implements AutoCloseable {
  private static final Crypto CRYPTO = Crypto.createNative();
  private static final Participants PARTICIPANTS =
      new Participants("EUR", Map.of("AAAADEFF", "0:0", "BBBBFRPPXXX", "1:0", "123456", "1:0"));

  final FakeCluster cluster = new FakeCluster();
  final ClientContext context = new ClientContext(cluster.getGenesis(), CRYPTO, 1);
  final Gateway gateway;

  GatewayFixture(Path directory, Duration requestTimeout, TlsFiles tls)
      throws IOException, GeneralSecurityException {
    gateway = startGateway(0, directory, requestTimeout, tls);
  }

  /** Starts a further gateway, which the caller closes. */
  Gateway startGateway(int member, Path directory) throws IOException {
    return startGateway(member, directory, Duration.ofMinutes(1), null);
  }

  private Gateway startGateway(int member, Path directory, Duration requestTimeout, TlsFiles tls)
      throws IOException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Bytes secret = FakeCluster.getClientSecret(member);
    return new Gateway(
        new GatewaySettings(
            member,
            0,
            directory,
            Duration.ofHours(1),
            requestTimeout,
            address,
            address,
            address,
            tls,
            PARTICIPANTS),
        context,
        context.newClient(member, CRYPTO.ed25519().createSigner(secret)),
        List.of(secret));
  }

  @Override
  public void close() {
    gateway.close();
    context.close();
    cluster.close();
  }
}
