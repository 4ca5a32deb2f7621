package org.zinnia.tierlog.gateway;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.logging.Logger;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.Receipt;
import org.zinnia.tierlog.client.RetryToken;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.client.attachment.AttachmentCipher;
import org.zinnia.tierlog.gateway.access.TlsFiles;
import org.zinnia.tierlog.gateway.api.AuditLog;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.log.StreamId;

/** Member 0's gateway on free loopback ports, in front of a cluster whose transfers all settle. */
final class GatewayFixture implements AutoCloseable {
  private static final Crypto CRYPTO = Crypto.createNative();

  /** Each block advances the time by this much, so every retry follows the retention. */
  private static final Duration RETENTION = Duration.ofMillis(1);

  static final ApplicationSpec AGENTS = createAgents("AAAADEFF", "BBBBFRPPXXX;123456;CHSIC:200000");

  final FakeCluster cluster;
  final ClientContext context;
  final Gateway gateway;

  /** Of the next gateway, or 0 for a free one. */
  int peerPort;

  private int httpPort;

  /** Of every gateway, including those that run. */
  volatile AuditLog.Sink auditSink = Logger.getLogger(Gateway.class.getPackageName())::info;

  GatewayFixture(Path directory, Duration requestTimeout, TlsFiles tls)
      throws IOException, GeneralSecurityException {
    this(new FakeCluster(), directory, requestTimeout, tls);
  }

  GatewayFixture(FakeCluster cluster, Path directory, Duration requestTimeout, TlsFiles tls)
      throws IOException {
    this(cluster, directory, requestTimeout, tls, 0);
  }

  /** {@code httpPort} lets a test call the first gateway while this constructor blocks. */
  GatewayFixture(
      FakeCluster cluster, Path directory, Duration requestTimeout, TlsFiles tls, int httpPort)
      throws IOException {
    this.cluster = cluster;
    this.httpPort = httpPort;
    context = new ClientContext(cluster.getGenesis(), CRYPTO, 1);
    gateway = startGateway(0, directory, requestTimeout, tls);
    this.httpPort = 0;
  }

  /** Returns the settings that give member {@code i} the agents {@code lists[i]}. */
  static ApplicationSpec createAgents(String... lists) {
    Map<String, String> settings = new HashMap<>(Map.of("default_currency", "EUR"));
    for (int member = 0; member < lists.length; member++) {
      settings.put("agents." + member, lists[member]);
    }
    return new ApplicationSpec(settings);
  }

  /** Starts a cluster whose genesis has {@link #AGENTS}. */
  static GatewayFixture createWithAgents(Path directory)
      throws IOException, GeneralSecurityException {
    return new GatewayFixture(
        FakeCluster.createWithApplication(ProtocolVersion.LATEST, AGENTS),
        directory,
        Duration.ofMinutes(1),
        null);
  }

  /** Blocks until {@code condition} holds, or the test times out. */
  static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(50);
    }
  }

  /** Starts a further gateway, which the caller closes. */
  Gateway startGateway(int member, Path directory) throws IOException {
    return startGateway(member, directory, Duration.ofMinutes(1), null);
  }

  /** A {@code roles.json} beside {@code directory} is the roles file. */
  Gateway startGateway(int member, Path directory, Duration requestTimeout, TlsFiles tls)
      throws IOException {
    return startGateway(
        member, directory, requestTimeout, tls, List.of(FakeCluster.getClientSecret(member)));
  }

  /** {@code secrets} are the client key's and then any previous ones. */
  Gateway startGatewayWithKeys(int member, Path directory, Bytes... secrets) throws IOException {
    return startGateway(member, directory, Duration.ofMinutes(1), null, List.of(secrets));
  }

  private Gateway startGateway(
      int member, Path directory, Duration requestTimeout, TlsFiles tls, List<Bytes> secrets)
      throws IOException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Bytes secret = secrets.getFirst();
    Path rolesFile = directory.resolveSibling("roles.json");
    return new Gateway(
        new GatewaySettings(
            member,
            0,
            directory,
            directory.resolve("checkpoints"),
            RETENTION,
            requestTimeout,
            new InetSocketAddress(address.getAddress(), httpPort),
            address,
            new InetSocketAddress(address.getAddress(), peerPort),
            tls,
            Files.exists(rolesFile) ? rolesFile : null),
        context,
        context.newClient(member, CRYPTO.ed25519().createSigner(secret)),
        secrets,
        message -> auditSink.writeLine(message));
  }

  TierlogClient connectClient(int member) {
    return context
        .newClient(member, CRYPTO.ed25519().createSigner(FakeCluster.getClientSecret(member)))
        .setStreams(0, 0)
        .connect()
        .join();
  }

  /** Orders member 0's encrypted payment to member 1 without any check, and returns its index. */
  long orderMessage(int stream, String key, long amount, String message) {
    try (TierlogClient client = connectClient(0)) {
      long generation =
          client.getNextSequences(List.of(StreamId.GENERATION_STREAM)).join().getFirst();
      return submitMessage(client, generation, stream, key, amount, message).join().getIndex();
    }
  }

  /** Submits such a payment as a writer of {@code generation}. */
  CompletableFuture<Receipt> submitMessage(
      TierlogClient client, long generation, int stream, String key, long amount, String message) {
    Transfer transfer =
        new Transfer(new AccountId(0, 0), new AccountId(1, 0), amount, Bytes.encodeUtf8(message));
    Bytes attachment =
        new Encoder()
            .writeFixedBytes(Bytes.encodeUtf8("TLG1M"))
            .writeLong(System.currentTimeMillis())
            .writeString(key)
            .writeFixedBytes(
                new AttachmentCipher(List.of())
                    .encryptAttachment(
                        transfer, context.getEpochs().getLatestEpoch().getConfiguration()))
            .toBytes();
    long sequence = client.getNextSequences(List.of(stream)).join().getFirst();
    return client
        .submitBundle(
            new RetryToken(new InstructionId(0, stream, sequence), generation),
            List.of(transfer.withAttachment(attachment).toBytes()))
        .getFirst();
  }

  @Override
  public void close() {
    gateway.close();
    context.close();
    cluster.close();
  }
}
