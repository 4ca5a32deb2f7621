package org.zinnia.tierlog.gateway.writer;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Hash;

@Timeout(60)
class PeerListenerTest {
  private static final Crypto CRYPTO = Crypto.createNative();

  @Test
  void connectsOnlyAKeyOfTheMemberToTheAnnouncedCertificateOfAUsableWriter() throws Exception {
    try (FakeCluster cluster = new FakeCluster();
        ClientContext context = new ClientContext(cluster.getGenesis(), CRYPTO, 1)) {
      MemberIdentity identity = createIdentity(context, 0);
      AtomicBoolean isLogReachable = new AtomicBoolean(true);
      PeerService service =
          new PeerService(
              () -> Optional.of("cannot reach the log").filter(_ -> !isLogReachable.get()),
              Duration.ofHours(1));
      service.setWriter(new CompletableFuture<>());
      InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      try (PeerListener listener = new PeerListener(address, identity, service)) {
        Announcement writer = listener.createAnnouncement(0);

        sendPing(writer, identity);

        assertThatThrownBy(() -> sendPing(writer, createIdentity(context, 1)))
            .hasMessageContaining("not signed by a client key of member 0");
        assertThatThrownBy(
                () -> sendPing(new Announcement(0, writer.address(), Hash.ZERO), identity))
            .hasRootCauseInstanceOf(CertificateException.class);
        isLogReachable.set(false);
        assertThatThrownBy(() -> sendPing(writer, identity))
            .hasMessageContaining("cannot reach the log");
      }
    }
  }

  private static void sendPing(Announcement writer, MemberIdentity identity) throws SSLException {
    try (RemoteWriter remote = new RemoteWriter(writer, identity)) {
      remote.sendPing().join();
    }
  }

  private static MemberIdentity createIdentity(ClientContext context, int member) {
    return new MemberIdentity(
        context.getEpochs(),
        member,
        CRYPTO.ed25519().createSigner(FakeCluster.getClientSecret(member)));
  }
}
