package org.zinnia.tierlog.gateway;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.gateway.api.TlsFiles;
import org.zinnia.tierlog.gateway.payment.StreamSet;
import org.zinnia.tierlog.protocol.crypto.Crypto;

/** Member 0's gateway on free loopback ports, in front of a cluster whose transfers all settle. */
final class GatewayFixture implements AutoCloseable {
  private static final Crypto CRYPTO = Crypto.createNative();

  final FakeCluster cluster = new FakeCluster();
  final ClientContext context = new ClientContext(cluster.getGenesis(), CRYPTO, 1);
  final Gateway gateway;

  GatewayFixture(Path directory, Duration requestTimeout, TlsFiles tls)
      throws IOException, GeneralSecurityException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    gateway =
        new Gateway(
            new GatewaySettings(
                StreamSet.forInstance(0, 0),
                directory,
                Duration.ofHours(1),
                requestTimeout,
                address,
                address,
                tls),
            context,
            context.newClient(0, CRYPTO.ed25519().createSigner(FakeCluster.getClientSecret(0))));
  }

  @Override
  public void close() {
    gateway.close();
    context.close();
    cluster.close();
  }
}
