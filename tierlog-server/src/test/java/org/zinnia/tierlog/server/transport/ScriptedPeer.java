package org.zinnia.tierlog.server.transport;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslProvider;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.PinnedTrustManager;
import org.zinnia.tierlog.server.Conditions;
import org.zinnia.tierlog.server.TestCluster;

/** The other end of one connection, on a blocking socket, which sends whatever a test tells it. */
final class ScriptedPeer implements AutoCloseable {
  private static final int TIMEOUT_MS = (int) Conditions.TIMEOUT.toMillis();

  private final SSLSocket socket;

  private ScriptedPeer(SSLSocket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(TIMEOUT_MS);
    socket.startHandshake();
  }

  /** Presents the certificate of {@code member} in {@code owner}, and trusts {@code trusted}. */
  static SSLContext createContext(TestCluster owner, int member, TestCluster trusted)
      throws IOException {
    TlsIdentity identity =
        new TlsIdentity(
            owner.readKey(member, KeyFile.Kind.TLS),
            owner.getEpoch().getMember(member).tlsCertificate());
    return ((JdkSslContext)
            identity
                .createClientBuilder()
                .sslProvider(SslProvider.JDK)
                .trustManager(
                    new PinnedTrustManager(
                        trusted.getEpoch().getMembers().stream()
                                .map(Member::tlsCertificate)
                                .collect(Collectors.toSet())
                            ::contains))
                .build())
        .context();
  }

  static ScriptedPeer connect(SSLContext context, Address address) throws IOException {
    return new ScriptedPeer(
        (SSLSocket) context.getSocketFactory().createSocket(address.host(), address.port()));
  }

  static ServerSocket listen(SSLContext context, Address address) throws IOException {
    SSLServerSocket listener =
        (SSLServerSocket)
            context
                .getServerSocketFactory()
                .createServerSocket(address.port(), 16, InetAddress.getByName(address.host()));
    listener.setNeedClientAuth(true);
    listener.setSoTimeout(TIMEOUT_MS);
    return listener;
  }

  static ScriptedPeer accept(ServerSocket listener) throws IOException {
    return new ScriptedPeer((SSLSocket) listener.accept());
  }

  static Bytes encodeFrame(Bytes content) {
    return new Encoder().writeBytes(content).toBytes();
  }

  void writeBytes(Bytes bytes) throws IOException {
    socket.getOutputStream().write(bytes.toArray());
  }

  void writeFrame(Bytes content) throws IOException {
    writeBytes(encodeFrame(content));
  }

  Bytes readFrame() throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    return Bytes.wrap(in.readNBytes(in.readInt()));
  }

  /** Reads until the other side closes or resets the connection. */
  void waitUntilClosed() throws SocketTimeoutException {
    try {
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (SocketTimeoutException e) {
      throw e;
    } catch (IOException _) {
      // A reset or a TLS alert also ends the connection.
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
