package org.zinnia.tierlog.gateway.writer;

import com.google.common.util.concurrent.RateLimiter;
import io.grpc.Attributes;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.lang.System.Logger;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.zinnia.tierlog.client.listener.InboundConnections;

/** A gRPC server of a gateway, whose connections and their buffers are bounded. */
public final class BoundedServer {
  /** A transport attribute to which an interceptor reports the authenticated member. */
  static final Attributes.Key<IntConsumer> CALLER_LISTENER =
      Attributes.Key.create("caller listener");

  private static final Logger LOGGER = System.getLogger(BoundedServer.class.getName());

  /** Twice what 64 MiB of uploads were seen to occupy: each frame retains a larger read buffer. */
  private static final long MAX_BUFFER_BYTES = 512 << 20;

  private static final long BUFFER_CHECK_INTERVAL_MS = 50;
  private static final int THREAD_COUNT = 4;
  private static final int KEEP_ALIVE_S = 60;

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          THREAD_COUNT,
          Thread.ofPlatform().name("gateway-grpc").daemon().factory(),
          EpollIoHandler.newFactory());
  private final RateLimiter logLimiter = RateLimiter.create(1);
  private final Server server;

  /** Starts the server of {@code builder}. */
  public BoundedServer(NettyServerBuilder builder, int maxConnectionCount) throws IOException {
    InboundConnections connections =
        new InboundConnections(maxConnectionCount, MAX_BUFFER_BYTES, _ -> {}, this::logEviction);
    try {
      server =
          builder
              .channelFactory(connections::createServerChannel)
              .bossEventLoopGroup(loops)
              .workerEventLoopGroup(loops)
              .withOption(ChannelOption.SO_REUSEADDR, true)
              .addTransportFilter(connections.createTransportFilter(CALLER_LISTENER))
              .executor(Executors.newVirtualThreadPerTaskExecutor())
              .keepAliveTime(KEEP_ALIVE_S, TimeUnit.SECONDS)
              .build()
              .start();
    } catch (IOException e) {
      stopLoops();
      throw e;
    }
    var _ =
        loops.scheduleWithFixedDelay(
            connections::closeExcessConnections,
            0,
            BUFFER_CHECK_INTERVAL_MS,
            TimeUnit.MILLISECONDS);
  }

  public int getPort() {
    return server.getPort();
  }

  /** Cancels the calls that are still in progress after {@code timeout}. */
  public void stopServer(Duration timeout) {
    try {
      server.shutdown().awaitTermination(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    server.shutdownNow();
    stopLoops();
  }

  private void stopLoops() {
    var _ = loops.shutdownGracefully();
  }

  private void logEviction(String message) {
    if (logLimiter.tryAcquire()) {
      LOGGER.log(Logger.Level.WARNING, message);
    }
  }
}
