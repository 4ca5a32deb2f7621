package org.zinnia.tierlog.server.transport;

import io.netty.channel.EventLoop;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.zinnia.tierlog.server.runtime.CoalescingTask;

/**
 * The links that one event loop owns, all of one traffic class. They share one flush task and one
 * timer, so the loop wakes once for all of them. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Scheduled tasks end with their loop.
final class LinkGroup {
  private final EventLoop loop;
  private final MessageReceiver receiver;
  private final Map<Integer, PeerLink> linksByPeer = new ConcurrentHashMap<>();
  private final BitSet pendingPeers = new BitSet();
  private final CoalescingTask flushTask;
  private final CoalescingTask resumeTask;

  LinkGroup(EventLoop loop, MessageReceiver receiver) {
    this.loop = loop;
    this.receiver = receiver;
    Runnable flush = () -> runGuarded(this::flushLinks);
    this.flushTask = new CoalescingTask(loop, flush);
    // A scheduled task runs only after the loop has polled its sockets again.
    this.resumeTask = new CoalescingTask(task -> loop.schedule(task, 0, TimeUnit.SECONDS), flush);
  }

  void addLink(PeerLink link) {
    linksByPeer.put(link.getPeer(), link);
  }

  PeerLink getLink(int peer) {
    return Objects.requireNonNull(linksByPeer.get(peer));
  }

  MessageReceiver getReceiver() {
    return receiver;
  }

  EventLoop getLoop() {
    return loop;
  }

  void startTimer(int tickMs) {
    loop.scheduleWithFixedDelay(
        () -> runGuarded(this::tickLinks), tickMs, tickMs, TimeUnit.MILLISECONDS);
  }

  /** Closes the connections that the peer's link has after {@code delayMs}. */
  void disconnectLater(int peer, int delayMs) {
    loop.schedule(
        () -> runGuarded(getLink(peer)::closeConnections), delayMs, TimeUnit.MILLISECONDS);
  }

  /** Includes the peer's link in the next flush. */
  synchronized void markPending(int peer) {
    pendingPeers.set(peer);
  }

  void requestFlush() {
    if (hasPendingPeers()) {
      flushTask.requestRun();
    }
  }

  /** Continues a long queue, without keeping the loop from reading. */
  void resumeLater(int peer) {
    markPending(peer);
    resumeTask.requestRun();
  }

  private synchronized boolean hasPendingPeers() {
    return !pendingPeers.isEmpty();
  }

  private synchronized int[] takePendingPeers() {
    int[] peers = pendingPeers.stream().toArray();
    pendingPeers.clear();
    return peers;
  }

  private void flushLinks() {
    for (int peer : takePendingPeers()) {
      getLink(peer).flushQueue();
    }
  }

  private void tickLinks() {
    long nowNs = System.nanoTime();
    for (PeerLink link : linksByPeer.values()) {
      link.onTick(nowNs);
    }
  }

  /** Netty would swallow the exception, and the replica would go on without its timer. */
  private void runGuarded(Runnable action) {
    try {
      if (!loop.isShuttingDown()) {
        action.run();
      }
    } catch (RuntimeException | Error e) {
      receiver.onTransportFailure(e);
    }
  }
}
