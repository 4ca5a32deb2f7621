package org.zinnia.tierlog.server.runtime;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A replica's network threads. The control loop is also the protocol thread, so a vote is read,
 * handled and answered without waking another thread. The bulk loops do what scales with bytes.
 * Each has a verifier thread, which starts on first use.
 */
public final class EventLoops implements AutoCloseable {
  private static final int MAX_BULK_LOOPS = 8;
  private static final int SHUTDOWN_TIMEOUT_S = 5;

  private final EventLoopGroup controlGroup;
  private final EventLoopGroup bulkGroup;
  private final List<EventLoop> bulkLoops;
  private final List<ScheduledExecutorService> verifiers;

  /** Creates the control loop, and a bulk loop for each further core. */
  public EventLoops(int coreCount) {
    int bulkLoopCount = Math.clamp(coreCount - 1, 1, MAX_BULK_LOOPS);
    controlGroup = createGroup("protocol", 1);
    bulkGroup = createGroup("bulk", bulkLoopCount);
    bulkLoops = Stream.generate(bulkGroup::next).limit(bulkLoopCount).toList();
    ThreadFactory threads = new DefaultThreadFactory("verifier");
    verifiers =
        bulkLoops.stream().map(_ -> Executors.newSingleThreadScheduledExecutor(threads)).toList();
  }

  private static EventLoopGroup createGroup(String name, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(name), EpollIoHandler.newFactory());
  }

  public EventLoop getControlLoop() {
    return controlGroup.next();
  }

  public EventLoopGroup getBulkGroup() {
    return bulkGroup;
  }

  public List<EventLoop> getBulkLoops() {
    return bulkLoops;
  }

  public ScheduledExecutorService getVerifier(EventLoop bulkLoop) {
    return verifiers.get(bulkLoops.indexOf(bulkLoop));
  }

  /** Closes every channel and waits for the threads. It must not be called on one of them. */
  @Override
  public void close() {
    // The bulk loops stop first, since they hand accepted connections to the control loop.
    bulkGroup.shutdownGracefully(0, SHUTDOWN_TIMEOUT_S, TimeUnit.SECONDS).awaitUninterruptibly();
    // Otherwise close waits for the delayed tasks of peers that are over their CPU budget.
    verifiers.forEach(ExecutorService::shutdownNow);
    verifiers.forEach(ExecutorService::close);
    controlGroup.shutdownGracefully(0, SHUTDOWN_TIMEOUT_S, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
