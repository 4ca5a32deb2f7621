package org.zinnia.tierlog.client;

import io.grpc.netty.GrpcSslContexts;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToIntFunction;
import javax.net.ssl.SSLException;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.PinnedTrustManager;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * What the clients of one cluster share within a process: threads, TLS contexts and verified
 * certificates. A client has no thread of its own. Thread-safe.
 */
public final class ClientContext implements AutoCloseable {
  /** Lets closed connections finish their shutdown before the event loops reject tasks. */
  private static final int SHUTDOWN_QUIET_MS = 50;

  private static final int SHUTDOWN_TIMEOUT_MS = 2000;

  /**
   * The pause after a discovery, which bounds what a replica with a wrong certificate can cause.
   */
  private static final Duration DISCOVERY_PAUSE = Duration.ofMillis(500);

  private final Genesis genesis;
  private final ReceiptVerifier verifier;
  private final EventLoopGroup eventLoops;
  private final Map<Bytes, SslContext> tlsByCertificate = new ConcurrentHashMap<>();
  private final Map<EventLoop, SigningMonitor> signingMonitors = new ConcurrentHashMap<>();
  private final Semaphore discoveryPermit = new Semaphore(1);
  private final Set<TierlogClient> openClients = ConcurrentHashMap.newKeySet();
  private final LongAdder failoverCount = new LongAdder();
  private boolean isClosed;

  /** Creates a context with {@code threadCount} event loops, which also hash, sign and verify. */
  public ClientContext(Genesis genesis, Crypto crypto, int threadCount) {
    Checks.checkRange("threadCount", threadCount, 1, 1024);
    this.genesis = genesis;
    this.verifier = new ReceiptVerifier(genesis, crypto);
    this.eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("tierlog-client", true),
            EpollIoHandler.newFactory());
  }

  /**
   * Starts to configure a client. If the key is not known, as when governance has added it, this
   * call blocks while it asks replicas for later epochs.
   *
   * @throws IllegalArgumentException if the configuration does not list {@code clientKey} for
   *     {@code member}
   * @throws TierlogException if too few replicas answer within 30 s to show that
   */
  public ClientBuilder newClient(int member, Signer clientKey) {
    return newClient(member, clientKey, ClientBuilder.DEFAULT_READ_TIMEOUT_MS);
  }

  /** Like {@link #newClient(int, Signer)}, with a read timeout that also limits this call. */
  public ClientBuilder newClient(int member, Signer clientKey, long readTimeoutMs) {
    ToIntFunction<Configuration> indexFinder =
        known -> known.findClientKeyIndex(member, clientKey.getPublicKey());
    long deadlineMs = ClusterAccess.getNowMs() + readTimeoutMs;
    while (!BoundaryFetcher.fetchUntil(getEpochs(), known -> indexFinder.applyAsInt(known) >= 0)
        && !BoundaryFetcher.fetchLatest(getEpochs())) {
      if (ClusterAccess.getNowMs() >= deadlineMs) {
        throw new TierlogException(
            "too few replicas answer within %d ms to show whether the key is a client key of member %d"
                .formatted(readTimeoutMs, member));
      }
      LockSupport.parkNanos(DISCOVERY_PAUSE.toNanos());
    }
    Configuration configuration = getConfiguration();
    if (!NodeIds.isObserver(member)) {
      configuration.checkActive(member);
    }
    int keyIndex = indexFinder.applyAsInt(configuration);
    Checks.checkArgument(
        keyIndex >= 0,
        "configuration %d does not list key %s as a client key of %s",
        configuration.number(),
        clientKey.getPublicKey(),
        NodeIds.formatNode(member));
    Hash clusterId = verifier.getEpochs().getLatestEpoch().getClusterId();
    return new ClientBuilder(this, new Credentials(clusterId, member, keyIndex, clientKey))
        .setReadTimeoutMs(readTimeoutMs);
  }

  public Genesis getGenesis() {
    return genesis;
  }

  /**
   * Returns the epochs that this process has verified. It grows as clients see later checkpoints.
   */
  public EpochChain getEpochs() {
    return verifier.getEpochs();
  }

  Configuration getConfiguration() {
    return getEpochs().getLatestEpoch().getConfiguration();
  }

  public ReceiptVerifier getVerifier() {
    return verifier;
  }

  /**
   * Closes every client and waits for the threads to end. It must not be called from a callback.
   */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    openClients.forEach(TierlogClient::close);
    eventLoops
        .shutdownGracefully(SHUTDOWN_QUIET_MS, SHUTDOWN_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .syncUninterruptibly();
  }

  EventLoop selectEventLoop() {
    return eventLoops.next();
  }

  SigningMonitor getSigningMonitor(EventLoop loop) {
    return signingMonitors.computeIfAbsent(loop, SigningMonitor::new);
  }

  SslContext getTlsContext(int replica, Bytes certificate) {
    return tlsByCertificate.computeIfAbsent(
        certificate, pinned -> createTlsContext(replica, pinned));
  }

  /**
   * Another certificate may be a rotated one, so the replica is then asked for the boundaries that
   * would show it.
   */
  private boolean checkCertificate(int replica, Bytes pinned, Bytes presented) {
    boolean isPinned = presented.equals(pinned);
    if (!isPinned && discoveryPermit.tryAcquire()) {
      Thread.startVirtualThread(
          () -> {
            try {
              Configuration configuration = getConfiguration();
              if (configuration.findSite(replica) != null) {
                BoundaryFetcher.fetchBoundaries(
                    getEpochs(), configuration.getMember(replica).clientAddress());
              }
              LockSupport.parkNanos(DISCOVERY_PAUSE.toNanos());
            } finally {
              discoveryPermit.release();
            }
          });
    }
    return isPinned;
  }

  private SslContext createTlsContext(int replica, Bytes pinned) {
    try {
      return GrpcSslContexts.forClient()
          .protocols("TLSv1.3")
          .trustManager(
              new PinnedTrustManager(presented -> checkCertificate(replica, pinned, presented)))
          .build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns false once the context is closing. */
  synchronized boolean addClient(TierlogClient client) {
    return !isClosed && openClients.add(client);
  }

  void removeClient(TierlogClient client) {
    openClients.remove(client);
  }

  /**
   * Returns how often this context's clients have started to submit through a substitute replica.
   */
  public long getFailoverCount() {
    return failoverCount.sum();
  }

  void recordFailover() {
    failoverCount.increment();
  }
}
