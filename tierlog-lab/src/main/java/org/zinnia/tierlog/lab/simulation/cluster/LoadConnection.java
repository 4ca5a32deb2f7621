package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.server.transport.TransportSettings;

/**
 * One direction of a connection between machines with a {@link Processor}. Like the server's
 * transport it dials on demand, bounds its queue, and fails when its data goes unanswered.
 */
final class LoadConnection {
  /** What the socket buffers of both ends hold. */
  private static final int WINDOW_BYTES = 4 << 20;

  private static final int SYN_INTERVAL_MS = 1000;
  private static final int MIN_REDIAL_DELAY_MS = 50;
  private static final int MAX_REDIAL_DELAY_MS = 800;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final TransportSettings settings;
  private final Machine from;
  private final Machine to;
  private final TrafficClass trafficClass;
  private final int number;
  private final Deque<QueuedFrame> queue = new ArrayDeque<>(0);
  private State state;

  /** Changes with the state, which cancels the events of the previous one. */
  private int generation;

  private long queuedBytes;
  private long unansweredBytes;
  private long lastAnswerMs;
  private boolean isTimerSet;
  private int redialDelayMs = MIN_REDIAL_DELAY_MS;

  private enum State {
    CLOSED,
    DIALING,
    OPEN,
    BACKING_OFF
  }

  private record QueuedFrame(InboundMessage message, int byteCount, long enqueuedMs) {}

  LoadConnection(
      Cluster cluster,
      TransportSettings settings,
      Machine from,
      Machine to,
      TrafficClass trafficClass,
      int number) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.network = cluster.getNetwork();
    this.settings = settings;
    this.from = from;
    this.to = to;
    this.trafficClass = trafficClass;
    this.number = number;
    // The run starts from a cluster that has had the time to open its connections in advance.
    boolean isPreconnected =
        settings.preconnectIntervalMs() > 0 && from.getStopCount() + to.getStopCount() == 0;
    this.state = isPreconnected ? State.OPEN : State.CLOSED;
  }

  void sendMessage(InboundMessage message, int byteCount) {
    if (state == State.OPEN && queuedBytes == 0 && unansweredBytes < WINDOW_BYTES) {
      transmit(message, byteCount);
      return;
    }
    expireFrames();
    long maxBytes =
        (trafficClass == TrafficClass.CONTROL ? settings.controlBounds() : settings.bulkBounds())
            .peerBytes();
    if (queuedBytes == 0 || queuedBytes + byteCount <= maxBytes) {
      queue.add(new QueuedFrame(message, byteCount, scheduler.getNowMs()));
      queuedBytes += byteCount;
    }
    flushQueue();
  }

  /** Discards the state of a sender whose process has ended. */
  void onSenderStopped() {
    queue.clear();
    queuedBytes = 0;
    setState(State.CLOSED);
  }

  /** Fails an open connection once the reset from the receiver's kernel has arrived. */
  void onReceiverStopped() {
    if (state == State.OPEN) {
      scheduleInState(network.getDelayMs(to, from) + Machine.PROCESS_EXIT_MS, this::onReset);
    }
  }

  private void flushQueue() {
    while (state == State.OPEN && queuedBytes > 0 && unansweredBytes < WINDOW_BYTES) {
      QueuedFrame frame = queue.removeFirst();
      queuedBytes -= frame.byteCount();
      transmit(frame.message(), frame.byteCount());
    }
    if (state == State.CLOSED && queuedBytes > 0) {
      setState(State.DIALING);
      dial(scheduler.getNowMs() + settings.networkTimeoutMs());
    }
  }

  private void expireFrames() {
    while (state != State.OPEN
        && queuedBytes > 0
        && queue.getFirst().enqueuedMs() < scheduler.getNowMs() - settings.queueTimeoutMs()) {
      queuedBytes -= queue.removeFirst().byteCount();
    }
  }

  /** TCP and TLS take a round trip each. A paused receiver holds up the second. */
  private void dial(long deadlineMs) {
    int roundTripMs = 2 * network.getDelayMs(from, to);
    if (scheduler.getNowMs() >= deadlineMs) {
      fail();
    } else if (network.isBlocked(from, to) || network.isBlocked(to, from)) {
      scheduleInState(SYN_INTERVAL_MS, () -> dial(deadlineMs));
    } else if (to.getProcess() == null) {
      scheduleInState(roundTripMs, this::onReset);
    } else {
      Runnable completion = bindToState(() -> scheduleInState(0, this::completeHandshake));
      scheduleInState(
          2 * roundTripMs,
          () ->
              to.getProcessor()
                  .performHandshake(
                      number, () -> from.getProcessor().performHandshake(number, completion)));
    }
  }

  private void completeHandshake() {
    if (to.getProcess() == null) {
      onReset();
      return;
    }
    open();
    LoadConnection reverse = network.getLoadConnection(to, from, trafficClass);
    if (reverse.state != State.OPEN) {
      reverse.scheduleInState(network.getDelayMs(from, to), bindToState(reverse::open));
    }
  }

  private void open() {
    expireFrames();
    setState(State.OPEN);
    redialDelayMs = MIN_REDIAL_DELAY_MS;
    flushQueue();
  }

  /** Only a reset is reported to the replica. A timeout may mean that the peer is busy. */
  private void onReset() {
    fail();
    if (trafficClass == TrafficClass.CONTROL) {
      from.reportConnectionLost(to.getSiteId());
    }
  }

  private void fail() {
    setState(State.BACKING_OFF);
    scheduleInState(
        cluster.getRandom().nextInt(redialDelayMs / 2, redialDelayMs),
        () -> {
          setState(State.CLOSED);
          expireFrames();
          flushQueue();
        });
    redialDelayMs = Math.min(2 * redialDelayMs, MAX_REDIAL_DELAY_MS);
  }

  private void transmit(InboundMessage message, int byteCount) {
    if (unansweredBytes == 0) {
      lastAnswerMs = scheduler.getNowMs();
    }
    unansweredBytes += byteCount;
    if (!isTimerSet) {
      isTimerSet = true;
      scheduleInState(settings.networkTimeoutMs(), this::checkLiveness);
    }
    from.getProcessor().sendMessage(number, byteCount, new Transmission(message, byteCount));
  }

  private void checkLiveness() {
    boolean isKernelSilent = network.isBlocked(from, to) || unansweredBytes >= WINDOW_BYTES;
    int timeoutMs = isKernelSilent ? settings.networkTimeoutMs() : settings.silenceTimeoutMs();
    int silenceMs = (int) (scheduler.getNowMs() - lastAnswerMs);
    if (unansweredBytes == 0) {
      isTimerSet = false;
    } else if (silenceMs >= timeoutMs) {
      fail();
    } else {
      scheduleInState(
          Math.max(settings.tickMs(), settings.networkTimeoutMs() - silenceMs),
          this::checkLiveness);
    }
  }

  private void setState(State next) {
    state = next;
    generation++;
    unansweredBytes = 0;
    isTimerSet = false;
  }

  private void scheduleInState(int delayMs, Runnable event) {
    scheduler.scheduleAfter(delayMs, bindToState(event));
  }

  private Runnable bindToState(Runnable event) {
    int expectedGeneration = generation;
    return () -> {
      if (generation == expectedGeneration) {
        event.run();
      }
    };
  }

  private enum Stage {
    SENDER_CPU,
    UPLINK,
    PROPAGATION,
    DOWNLINK,
    RECEIVER_CPU
  }

  /** A message in transit. It runs at the end of each {@link Stage}. */
  private final class Transmission implements Runnable {
    private final InboundMessage message;
    private final int byteCount;
    private final int sentGeneration = generation;
    private final int senderStopCount = from.getStopCount();
    private final int receiverStopCount = to.getStopCount();
    private Stage stage = Stage.SENDER_CPU;

    Transmission(InboundMessage message, int byteCount) {
      this.message = message;
      this.byteCount = byteCount;
    }

    @Override
    public void run() {
      switch (stage) {
        case SENDER_CPU -> enterLink(Stage.UPLINK, network.getUplink(from));
        case UPLINK -> {
          stage = Stage.PROPAGATION;
          if (from.getStopCount() == senderStopCount && !network.isBlocked(from, to)) {
            network.propagateWithLoss(number, byteCount, this);
          }
        }
        case PROPAGATION -> enterLink(Stage.DOWNLINK, network.getDownlink(to));
        case DOWNLINK -> {
          stage = Stage.RECEIVER_CPU;
          to.getProcessor().receiveMessage(number, byteCount, message, this);
        }
        case RECEIVER_CPU -> deliver();
      }
    }

    private void enterLink(Stage next, @Nullable SharedLink link) {
      stage = next;
      if (link == null) {
        run();
      } else {
        link.transmit(number, byteCount, this);
      }
    }

    private void deliver() {
      if (to.getStopCount() != receiverStopCount) {
        return;
      }
      to.deliverMessage(from.getSiteId(), message);
      if (generation == sentGeneration) {
        unansweredBytes -= byteCount;
        lastAnswerMs = scheduler.getNowMs();
        if (queuedBytes > 0) {
          scheduleInState(0, LoadConnection.this::flushQueue);
        }
      }
    }
  }
}
