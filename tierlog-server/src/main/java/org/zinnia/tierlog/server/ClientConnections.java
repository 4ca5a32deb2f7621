package org.zinnia.tierlog.server;

import io.netty.buffer.ByteBufAllocatorMetric;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.zinnia.tierlog.server.runtime.JvmSizing;
import org.zinnia.tierlog.server.runtime.RateLimitedLog;

/**
 * Sees each client connection before gRPC does, and bounds their number and their buffers. gRPC's
 * own limits apply to one message or call: together, unfinished requests and unread responses could
 * take the native memory that the peer transport needs. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports results to listeners.
final class ClientConnections extends ChannelInitializer<Channel> {
  private static final int MAX_CONNECTIONS = 4096;

  /** {@link JvmSizing} allows as much native memory as heap, and at least twice this minimum. */
  private static final long MAX_BUFFER_BYTES =
      Math.max(128 << 20, Runtime.getRuntime().maxMemory() / 4);

  private record Entry(Channel channel, InetAddress host, ByteBufAllocatorMetric memory) {
    long getByteCount() {
      return memory.usedDirectMemory() + memory.usedHeapMemory();
    }
  }

  private final Semaphore permits = new Semaphore(MAX_CONNECTIONS);
  private final Set<Entry> entries = ConcurrentHashMap.newKeySet();
  private final RateLimitedLog evictions =
      new RateLimitedLog(
          System.getLogger(ClientConnections.class.getName()), System.Logger.Level.WARNING);
  private final long maxBufferBytes;
  private final ServerHooks hooks;

  ClientConnections(ServerHooks hooks) {
    this(MAX_BUFFER_BYTES, hooks);
  }

  ClientConnections(long maxBufferBytes, ServerHooks hooks) {
    this.maxBufferBytes = maxBufferBytes;
    this.hooks = hooks;
  }

  /**
   * Closes connections until their buffers are within the bound. It takes the largest of the host
   * that occupies the most, so that many small connections cannot displace a busy member's.
   */
  void closeExcessConnections() {
    while (countBytes(entries) > maxBufferBytes) {
      entries.stream().collect(Collectors.groupingBy(Entry::host)).values().stream()
          .max(Comparator.comparingLong(ClientConnections::countBytes))
          .map(host -> Collections.max(host, Comparator.comparingLong(Entry::getByteCount)))
          .ifPresent(this::closeConnection);
    }
  }

  @Override
  protected void initChannel(Channel channel) {
    if (!permits.tryAcquire()) {
      channel.close();
      return;
    }
    // An allocator of its own counts the connection's buffers in TLS, HTTP/2 and gRPC alike.
    UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(/* preferDirect= */ true);
    channel.config().setAllocator(allocator);
    InetAddress host = ((InetSocketAddress) channel.remoteAddress()).getAddress();
    Entry entry = new Entry(channel, host, allocator.metric());
    entries.add(entry);
    channel
        .closeFuture()
        .addListener(
            _ -> {
              entries.remove(entry);
              permits.release();
            });
    hooks.onClientAccepted(channel);
  }

  private void closeConnection(Entry entry) {
    entries.remove(entry);
    evictions.logEvent(
        "closed a client connection from %s with %d buffered bytes: all clients may have %d"
            .formatted(entry.host(), entry.getByteCount(), maxBufferBytes));
    // This bypasses gRPC's graceful shutdown, which would wait for the calls.
    ChannelHandlerContext first = entry.channel().pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  private static long countBytes(Collection<Entry> entries) {
    return entries.stream().mapToLong(Entry::getByteCount).sum();
  }
}
