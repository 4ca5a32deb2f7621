package org.zinnia.tierlog.replica.sync;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SnapshotManifest;
import org.zinnia.tierlog.core.message.SyncMessage.SnapshotOffer;
import org.zinnia.tierlog.core.message.SyncMessage.SnapshotRequest;
import org.zinnia.tierlog.core.message.SyncMessage.StateRange;
import org.zinnia.tierlog.core.message.SyncMessage.StateRequest;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogTip;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.execution.CertifiedState;
import org.zinnia.tierlog.execution.StateTransfer;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Offers this replica's certified state to peers. An offered state is <em>pinned</em> in memory, so
 * that its transfer can finish while execution goes on. All peers share a pin until it is half the
 * snapshot lag old, and it is evicted by the second one after it, so no peer can end another's
 * transfer early or make this replica serialise its state more often than that.
 *
 * <p>The protocol thread makes every call. The tasks that they return run on a read thread.
 */
final class SnapshotSource {
  private static final int MAX_PINS = 2;
  static final int PIN_IDLE_TIMEOUT_MS = 60_000;

  private static final class Pin {
    final CertifiedState state;
    final long createdAtMs;
    long lastUseMs;

    /** Set if the state came from a snapshot, whose block the store has only as a span's base. */
    @Nullable LogTip spanBase;

    private @Nullable StateEncoding encoding;

    Pin(CertifiedState state, long createdAtMs) {
      this.state = state;
      this.createdAtMs = createdAtMs;
    }

    long getHeight() {
      return state.summary().block().height();
    }

    boolean satisfies(SnapshotRequest request) {
      return getHeight() >= request.minHeight()
          && state.certificate().checkpoint().epoch() >= request.epoch();
    }

    synchronized StateEncoding getEncoding() {
      if (encoding == null) {
        encoding = new StateEncoding(state.serializer().get());
      }
      return encoding;
    }
  }

  private final StepClock clock;
  private final EpochChain epochs;
  private final ReplicaStore store;
  private final Network network;
  private final StateTransfer states;
  private final SyncOptions options;

  /** In ascending order of height. */
  private final Deque<Pin> pins = new ArrayDeque<>();

  SnapshotSource(
      StepClock clock,
      EpochChain epochs,
      ReplicaStore store,
      Network network,
      StateTransfer states,
      SyncOptions options) {
    this.clock = clock;
    this.epochs = epochs;
    this.store = store;
    this.network = network;
    this.states = states;
    this.options = options;
  }

  LongSupplier prepareOffer(int peer, SnapshotRequest request) {
    Pin pin = pinState(request);
    return () ->
        sendAnswer(
            peer,
            readPin(pin, held -> readOffer(held, (int) request.epoch()), SnapshotOffer.EMPTY));
  }

  LongSupplier prepareRange(int peer, StateRequest request) {
    Pin pin =
        pins.stream().filter(held -> held.getHeight() == request.height()).findAny().orElse(null);
    if (pin != null) {
      pin.lastUseMs = clock.getNowMs();
    }
    return () -> {
      Bytes range =
          readPin(
              pin,
              held -> held.getEncoding().readRange(request.offset(), request.length()),
              Bytes.EMPTY);
      network.send(peer, new PeerMessage.Sync(new StateRange(request, range)));
      return range.getLength();
    };
  }

  /** Returns {@code absent} if there is no pin, or if it has been evicted since the request. */
  private static <T> T readPin(@Nullable Pin pin, Function<Pin, T> reader, T absent) {
    if (pin == null || !pin.state.tryRetain()) {
      return absent;
    }
    try {
      return reader.apply(pin);
    } finally {
      pin.state.release();
    }
  }

  void poll() {
    for (Pin pin : List.copyOf(pins)) {
      if (clock.isDue(pin.lastUseMs + PIN_IDLE_TIMEOUT_MS)) {
        pins.remove(pin);
        pin.state.release();
      }
    }
  }

  private @Nullable Pin pinState(SnapshotRequest request) {
    CertifiedState latest = retainOfferedState(request);
    if (latest == null) {
      return null;
    }
    Pin fresh = new Pin(latest, clock.getNowMs());
    boolean hasBlock = hasBlock(fresh);
    // Age is in time, not in blocks: the log may be stopped until the requester has caught up.
    long minAgeMs = options.computePinMs(epochs.getLatestEpoch().getParameters());
    boolean isDue = pins.isEmpty() || fresh.createdAtMs - pins.getLast().createdAtMs > minAgeMs;
    if (isDue && !hasBlock && fresh.satisfies(request)) {
      fresh.spanBase = findSpanBase(fresh.getHeight());
    }
    if (isDue && (hasBlock || fresh.spanBase != null) && fresh.satisfies(request)) {
      pins.addLast(fresh);
      if (pins.size() > MAX_PINS) {
        pins.removeFirst().state.release();
      }
    } else {
      latest.release();
    }
    Pin pin = pins.peekLast();
    if (pin == null || !pin.satisfies(request)) {
      return null;
    }
    pin.lastUseMs = clock.getNowMs();
    return pin;
  }

  private boolean hasBlock(Pin pin) {
    return store.getContiguousHeight(pin.getHeight() - 1) >= pin.getHeight();
  }

  /** A large state is offered at a height that other peers offer too, so that all can send it. */
  private @Nullable CertifiedState retainOfferedState(SnapshotRequest request) {
    CertifiedState common = states.getCommonState();
    Pin pin = common == null ? null : new Pin(common, 0);
    if (common != null
        && pin != null
        && pin.satisfies(request)
        && hasBlock(pin)
        && common.tryRetain()) {
      if (common.application().getEncodedBytes() >= RangeWindow.MIN_STATE_BYTES) {
        return common;
      }
      common.release();
    }
    return states.retainCertifiedState();
  }

  private @Nullable LogTip findSpanBase(long height) {
    try {
      return store.getSpans().stream().anyMatch(span -> span.baseHeight() == height)
          ? store.readTip(height)
          : null;
    } catch (HistoryUnavailableException _) {
      return null;
    }
  }

  private SnapshotOffer readOffer(Pin pin, int firstEpoch) {
    OrderCertificate certificate = pin.state.certificate();
    List<OrderCertificate> boundaries =
        store.getBoundaries().subList(firstEpoch, (int) certificate.checkpoint().epoch());
    if (boundaries.size() > SnapshotOffer.MAX_BOUNDARIES) {
      return new SnapshotOffer(boundaries.subList(0, SnapshotOffer.MAX_BOUNDARIES), null);
    }
    LogTip base = pin.spanBase;
    return new SnapshotOffer(
        boundaries,
        new SnapshotManifest(
            certificate,
            pin.state.summary(),
            (base == null
                    ? store.readBlock(pin.getHeight())
                    : Objects.requireNonNull(base.lastBlock()))
                .proposal(),
            base == null ? store.readAccumulator(pin.getHeight()) : base.logAccumulator(),
            pin.getEncoding().getByteCount()));
  }

  private long sendAnswer(int peer, SnapshotOffer offer) {
    network.send(peer, new PeerMessage.Sync(offer));
    return offer.toBytes().getLength();
  }
}
