package org.zinnia.tierlog.client.listener;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.ServerTransportFilter;
import io.netty.buffer.ByteBufAllocatorMetric;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Sees each client connection before gRPC does, and bounds their number and their buffers. gRPC's
 * own limits apply to one message or call: together, unfinished requests and unread responses could
 * take the native memory that the peer transport needs. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports results to listeners.
public class InboundConnections extends ChannelInitializer<Channel> {
  /** A transport attribute that closes the connection, once its queued responses are written. */
  public static final Attributes.Key<Runnable> CLOSE_ACTION = Attributes.Key.create("close action");

  private static final long CLOSE_DELAY_MS = 100;

  /** The member of a connection that has not carried a valid token. */
  private static final int ANONYMOUS = -1;

  private record Entry(
      Channel channel,
      InetSocketAddress remote,
      long acceptedNs,
      ByteBufAllocatorMetric memory,
      AtomicInteger member) {
    InetAddress getHost() {
      return remote.getAddress();
    }

    long getByteCount() {
      return memory.usedDirectMemory() + memory.usedHeapMemory();
    }
  }

  private final Set<Entry> entries = ConcurrentHashMap.newKeySet();
  private final int maxConnectionCount;
  private final long maxBufferBytes;
  private final Consumer<Channel> acceptListener;
  private final Consumer<String> evictionLog;

  public InboundConnections(
      int maxConnectionCount,
      long maxBufferBytes,
      Consumer<Channel> acceptListener,
      Consumer<String> evictionLog) {
    this.maxConnectionCount = maxConnectionCount;
    this.maxBufferBytes = maxBufferBytes;
    this.acceptListener = acceptListener;
    this.evictionLog = evictionLog;
  }

  /** Returns a listening channel that passes each accepted connection to this handler. */
  public ServerChannel createServerChannel() {
    ServerChannel listener = new EpollServerSocketChannel();
    listener
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object accepted) {
                ((Channel) accepted).pipeline().addLast(InboundConnections.this);
                context.fireChannelRead(accepted);
              }
            });
    return listener;
  }

  /**
   * Returns the filter that lets the service report each connection's member to {@code callerKey}.
   */
  public ServerTransportFilter createTransportFilter(Attributes.Key<IntConsumer> callerKey) {
    return new ServerTransportFilter() {
      @Override
      public Attributes transportReady(Attributes attributes) {
        SocketAddress remote = attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
        return entries.stream()
            .filter(entry -> entry.remote().equals(remote))
            .findAny()
            .map(
                entry ->
                    attributes.toBuilder()
                        .set(callerKey, entry.member()::set)
                        .set(CLOSE_ACTION, () -> scheduleClose(entry.channel()))
                        .build())
            .orElse(attributes);
      }
    };
  }

  /**
   * Closes connections until their buffers are within the bound. It takes the largest of the host
   * that occupies the most, so that many small connections cannot displace a busy member's.
   */
  public void closeExcessConnections() {
    while (countBytes(entries) > maxBufferBytes) {
      findLargestGroup(entries, Entry::getHost, InboundConnections::countBytes).stream()
          .max(Comparator.comparingLong(Entry::getByteCount))
          .ifPresent(entry -> closeConnection(entry, maxBufferBytes + " buffered bytes"));
    }
  }

  @Override
  protected void initChannel(Channel channel) {
    if (entries.size() >= maxConnectionCount) {
      closeOldestConnection();
    }
    // An allocator of its own counts the connection's buffers in TLS, HTTP/2 and gRPC alike.
    UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(/* preferDirect= */ true);
    channel.config().setAllocator(allocator);
    Entry entry =
        new Entry(
            channel,
            (InetSocketAddress) channel.remoteAddress(),
            System.nanoTime(),
            allocator.metric(),
            new AtomicInteger(ANONYMOUS));
    entries.add(entry);
    channel.closeFuture().addListener(_ -> entries.remove(entry));
    acceptListener.accept(channel);
  }

  /**
   * Makes room for a new connection at the expense of the member with the most, and of its host
   * with the most. Connections without a token count as one member, so they displace each other.
   */
  private synchronized void closeOldestConnection() {
    List<Entry> ofMember = findLargestGroup(entries, entry -> entry.member().get(), List::size);
    findLargestGroup(ofMember, Entry::getHost, List::size).stream()
        .min(Comparator.comparingLong(Entry::acceptedNs))
        .ifPresent(entry -> closeConnection(entry, maxConnectionCount + " connections"));
  }

  private static List<Entry> findLargestGroup(
      Collection<Entry> entries,
      Function<Entry, Object> classifier,
      ToLongFunction<List<Entry>> size) {
    return entries.stream().collect(Collectors.groupingBy(classifier)).values().stream()
        .max(Comparator.comparingLong(size))
        .orElse(List.of());
  }

  private void closeConnection(Entry entry, String limit) {
    entries.remove(entry);
    evictionLog.accept(
        "closed a client connection from %s with %d buffered bytes: all clients may have %s"
            .formatted(entry.getHost(), entry.getByteCount(), limit));
    closeChannel(entry.channel());
  }

  private static void scheduleClose(Channel channel) {
    channel
        .eventLoop()
        .schedule(() -> closeChannel(channel), CLOSE_DELAY_MS, TimeUnit.MILLISECONDS);
  }

  private static void closeChannel(Channel channel) {
    // This bypasses gRPC's graceful shutdown, which would wait for the calls.
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  private static long countBytes(Collection<Entry> entries) {
    return entries.stream().mapToLong(Entry::getByteCount).sum();
  }
}
