package org.zinnia.tierlog.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/** The settings of one client. The defaults suit a member's only submitting process. */
public final class ClientBuilder {
  private static final long DEFAULT_MAX_BUFFERED_BYTES = 128 << 20;
  static final long DEFAULT_READ_TIMEOUT_MS = 30_000;

  /** An entry replica sends a stream at half of the rate that a lane can carry. */
  private static final int MIN_DEFAULT_STREAM_COUNT = 2;

  private final ClientContext context;
  private final Credentials credentials;
  private Supplier<List<Integer>> streamSelector = this::listDefaultStreams;
  private long maxBufferedBytes = DEFAULT_MAX_BUFFERED_BYTES;
  private long readTimeoutMs = DEFAULT_READ_TIMEOUT_MS;
  private ConnectionHook hook = (_, _) -> {};
  private LongSupplier leaseClock = System::currentTimeMillis;

  ClientBuilder(ClientContext context, Credentials credentials) {
    this.context = context;
    this.credentials = credentials;
  }

  /**
   * Sets the streams that the client writes, which no other running client may write. With one
   * stream, the log keeps the order of submission; with none, the client only reads. The default is
   * one stream for each lane of the epoch with the most, but at least two, from stream 0.
   *
   * @throws IllegalArgumentException if one of the streams is reserved for gateways
   */
  public ClientBuilder setStreams(int firstStream, int streamCount) {
    Checks.checkRange("stream", firstStream, 0, Limits.MAX_STREAMS_PER_MEMBER - 1);
    Checks.checkRange("streamCount", streamCount, 0, Limits.MAX_STREAMS_PER_MEMBER - firstStream);
    Checks.checkArgument(
        IntStream.range(firstStream, firstStream + streamCount)
            .noneMatch(StreamId::isGatewayStream),
        "streams %d to %d overlap %d to %d, which are reserved for gateways",
        firstStream,
        firstStream + streamCount - 1,
        StreamId.FIRST_GATEWAY_STREAM,
        StreamId.LAST_GATEWAY_STREAM);
    streamSelector = () -> IntStream.range(firstStream, firstStream + streamCount).boxed().toList();
    return this;
  }

  /** Limits the memory of instructions that have no receipt yet. The default is 128 MiB. */
  public ClientBuilder setMaxBufferedBytes(long maxBufferedBytes) {
    Checks.checkRange(
        "maxBufferedBytes", maxBufferedBytes, Limits.MAX_BUNDLE_BYTES, Limits.MAX_COUNTER);
    this.maxBufferedBytes = maxBufferedBytes;
    return this;
  }

  /** Limits how long {@link #connect} and each read keep trying replicas. The default is 30 s. */
  public ClientBuilder setReadTimeoutMs(long readTimeoutMs) {
    Checks.checkRange("readTimeoutMs", readTimeoutMs, 1, Integer.MAX_VALUE);
    this.readTimeoutMs = readTimeoutMs;
    return this;
  }

  public ClientBuilder setConnectionHook(ConnectionHook hook) {
    this.hook = hook;
    return this;
  }

  /** Lets a test end the {@link FreshnessLease}. */
  ClientBuilder setLeaseClock(LongSupplier leaseClock) {
    this.leaseClock = leaseClock;
    return this;
  }

  /**
   * Creates the client, and completes once it has a floor that covers everything saved before this
   * call, and knows where each of its streams continues. That takes one commit of the log.
   */
  public CompletableFuture<TierlogClient> connect() {
    return createClient()
        .start(NodeIds.isObserver(credentials.member()) ? List::of : streamSelector);
  }

  /**
   * Creates a client for {@link TierlogClient#fetchReplicaStatus}, also while no replica is active.
   * It has no streams, and its first verified read waits for a proof of freshness.
   */
  public TierlogClient createStatusClient() {
    return createClient();
  }

  /** The count never falls, so a program can retry the tokens of any earlier run. */
  private List<Integer> listDefaultStreams() {
    EpochChain epochs = context.getEpochs();
    int count =
        LongStream.rangeClosed(0, epochs.getLatestEpoch().getNumber())
            .mapToInt(number -> epochs.getEpoch(number).getConfiguration().committeeCount())
            .reduce(MIN_DEFAULT_STREAM_COUNT, Math::max);
    return IntStream.range(0, count).boxed().toList();
  }

  private TierlogClient createClient() {
    ClusterAccess cluster = new ClusterAccess(context, credentials, hook, leaseClock);
    TierlogClient client = new TierlogClient(context, cluster, maxBufferedBytes, readTimeoutMs);
    if (!context.addClient(client)) {
      client.markClosed();
    }
    return client;
  }

  /** Returns the client key. */
  public Signer getSigner() {
    return credentials.key();
  }
}
