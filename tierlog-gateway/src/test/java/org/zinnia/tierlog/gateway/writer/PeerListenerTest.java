package org.zinnia.tierlog.gateway.writer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.gateway.payment.CheckpointSource;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.PinnedTrustManager;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;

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
              CheckpointSource.NONE);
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

  /** Bug 53: any member could open connections to the announced port without a bound. */
  @Test
  void closesTheOldestAnonymousConnectionAtItsLimit() throws Exception {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    PeerService service = new PeerService(Optional::empty, CheckpointSource.NONE);
    service.setWriter(new CompletableFuture<>());
    List<ManagedChannel> strangers = new ArrayList<>();
    try (FakeCluster cluster = new FakeCluster();
        ClientContext context = new ClientContext(cluster.getGenesis(), CRYPTO, 1);
        PeerListener listener = new PeerListener(address, createIdentity(context, 0), service);
        RemoteWriter standby =
            new RemoteWriter(listener.createAnnouncement(0), createIdentity(context, 0))) {
      CompletableFuture<?> waitingCall = standby.findPayments(List.of());
      standby.sendPing().join();
      var tls = GrpcSslContexts.forClient().trustManager(new PinnedTrustManager(_ -> true)).build();

      while (strangers.size() < PeerListener.MAX_CONNECTIONS) {
        strangers.add(
            NettyChannelBuilder.forAddress(
                    "127.0.0.1", listener.createAnnouncement(0).address().port())
                .sslContext(tls)
                .build());
        while (strangers.getLast().getState(true) != ConnectivityState.READY) {
          Thread.sleep(1);
        }
      }

      while (strangers.getFirst().getState(false) == ConnectivityState.READY) {
        Thread.sleep(10);
      }
      standby.sendPing().join();
      assertThat(waitingCall).isNotDone();
    } finally {
      strangers.forEach(ManagedChannel::shutdownNow);
    }
  }

  /** Bug 121: a standby of 0.2.0 forwarded a message that no rejection record could forbid. */
  @Test
  void refusesAMessageWithoutARejectionId() throws Exception {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    PeerService service = new PeerService(Optional::empty, CheckpointSource.NONE);
    Transfer transfer = new Transfer(new AccountId(0, 0), new AccountId(1, 0), 1, Bytes.EMPTY);
    Payment message =
        new Payment("a", transfer, null, Bytes.wrap(new byte[Payment.DIGEST_BYTES]), null);
    try (FakeCluster cluster = new FakeCluster();
        ClientContext context = new ClientContext(cluster.getGenesis(), CRYPTO, 1);
        PeerListener listener = new PeerListener(address, createIdentity(context, 0), service);
        RemoteWriter standby =
            new RemoteWriter(listener.createAnnouncement(0), createIdentity(context, 0))) {
      assertThatThrownBy(standby.submitPayments(List.of(message), null)::join)
          .hasMessageContaining("no rejection id");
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
