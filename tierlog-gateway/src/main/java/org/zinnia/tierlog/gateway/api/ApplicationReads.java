package org.zinnia.tierlog.gateway.api;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.EventType;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.client.EventBatches;
import org.zinnia.tierlog.client.Proven;
import org.zinnia.tierlog.client.ProvenQuery;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.gateway.writer.MemberIdentity;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.Reservation;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.state.EventPage;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedCursor;
import org.zinnia.tierlog.protocol.state.FeedEvent;
import org.zinnia.tierlog.protocol.state.LocatedEvent;

/**
 * Reads any application's certified state. Each answer reflects everything that was saved before
 * the call. It blocks. Thread-safe.
 */
public final class ApplicationReads {
  /** A page has up to 1 MiB and is far larger once it is decoded, so it counts as several calls. */
  private static final int CALLS_PER_PAGE = 8;

  /** Charged to the request for each row or event, which it holds until the caller has read it. */
  private static final int ELEMENT_OVERHEAD_BYTES = 64;

  private static final int MAX_PAGE_OVERHEAD_BYTES = 16 << 20;

  /** Lets one proof fit into its quota, however long the chain is. */
  private static final int MAX_BOUNDARY_CHARGE_BYTES = 24 << 20;

  /** A page ends with the batch that reaches this count. */
  private static final int EVENTS_PER_PAGE = 10_000;

  /** {@code schema} has the declarations of all versions of the application. */
  public record Description(ApplicationSpec spec, Schema schema) {}

  /** A reservation that is pending after the instructions below {@code logSize}. */
  public record PendingReservation(
      long reservationId,
      long term,
      int member,
      List<LegFields> legs,
      @Nullable Instant expiresAt,
      long logSize) {}

  /** {@code index} is null if no instruction has emitted the event. */
  public record Event(@Nullable Long index, String type, Bytes payload, Instant time) {}

  /** Whole batches of a member's events. The next read starts at {@code nextCursor}. */
  public record Events(
      List<Event> events, long nextBatch, String nextCursor, long batchCount, long logSize) {}

  private final TierlogClient client;
  private final MemberIdentity identity;
  private final FreshCheckpoints checkpoints;
  private final ReadLimiter reads;
  private final Duration timeout;

  ApplicationReads(
      TierlogClient client,
      MemberIdentity identity,
      FreshCheckpoints checkpoints,
      ReadLimiter reads,
      Duration timeout) {
    this.client = client;
    this.identity = identity;
    this.checkpoints = checkpoints;
    this.reads = reads;
    this.timeout = timeout;
  }

  public Description describeApplication() {
    Schema schema = reads.runRead(1, client::getSchema, refreshFloor());
    return new Description(identity.getConfiguration().application(), schema);
  }

  /**
   * Reads from the lowest key that starts with {@code firstKey} to the highest that starts with
   * {@code lastKey}.
   */
  public ProvenQuery queryRows(
      String tableName, Bytes firstKey, Bytes lastKey, IntConsumer chargeBytes) {
    long deadlineNs = refreshFloor();
    List<Table> tables = reads.runRead(1, client::getSchema, deadlineNs).tables();
    Table table =
        tables.stream()
            .filter(other -> other.name().equalsIgnoreCase(tableName))
            .findAny()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "table is \"%s\", expected one of %s"
                            .formatted(tableName, tables.stream().map(Table::name).toList())));
    Checks.checkRange("size of first_key in bytes", firstKey.getLength(), 0, table.keyBytes());
    Checks.checkRange("size of last_key in bytes", lastKey.getLength(), 0, table.keyBytes());
    Query query =
        Query.selectRange(
            table,
            Query.selectPrefix(table, firstKey.toArray()).getFirstKey(),
            Query.selectPrefix(table, lastKey.toArray()).getLastKey());
    ProvenQuery proven = reads.runRead(CALLS_PER_PAGE, () -> client.proveQuery(query), deadlineNs);
    chargeBytes.accept(
        proven.file().proof().toBytes().getLength()
            + countBoundaryBytes(proven.file().epochBoundaries())
            + Math.min(
                MAX_PAGE_OVERHEAD_BYTES,
                ELEMENT_OVERHEAD_BYTES * proven.answer().value().rows().size()));
    return proven;
  }

  /** Returns the charge for the boundaries of an offline proof, which each epoch makes longer. */
  static int countBoundaryBytes(List<OrderCertificate> boundaries) {
    return (int)
        Math.min(
            MAX_BOUNDARY_CHARGE_BYTES,
            boundaries.stream().mapToLong(boundary -> boundary.toBytes().getLength()).sum());
  }

  /** Reads from {@code cursor}, or if that is empty from {@code firstBatch}. */
  public Events readEvents(int member, String cursor, long firstBatch, IntConsumer chargeBytes) {
    Checks.checkArgument(
        cursor.isEmpty() || firstBatch == 0, "expected only one of cursor and first_batch");
    FeedCursor start =
        cursor.isEmpty() ? FeedCursor.createAtBatch(firstBatch) : FeedCursor.parse(cursor);
    long deadlineNs = refreshFloor();
    Proven<EventBatches> answer =
        reads.runRead(CALLS_PER_PAGE, () -> client.readEvents(member, start), deadlineNs);
    EventPage page = answer.value().page();
    Map<Integer, EventType> types =
        Maps.uniqueIndex(
            reads.runRead(1, client::getSchema, deadlineNs).eventTypes(), EventType::id);
    List<Event> events = new ArrayList<>();
    long nextBatch = page.firstBatch();
    for (FeedBatch batch : page.batches()) {
      if (events.size() >= EVENTS_PER_PAGE) {
        break;
      }
      Instant time = Instant.ofEpochMilli(batch.timestampMs());
      for (LocatedEvent located : answer.value().selectEvents(nextBatch)) {
        FeedEvent event = located.event();
        EventType type = types.get(event.typeId());
        events.add(
            new Event(
                event.index() == FeedEvent.NO_INDEX ? null : event.index(),
                type == null ? Integer.toString(event.typeId()) : type.name(),
                event.payload(),
                time));
      }
      chargeBytes.accept(batch.encodedEvents().getLength());
      nextBatch++;
    }
    chargeBytes.accept(ELEMENT_OVERHEAD_BYTES * events.size());
    return new Events(
        events,
        nextBatch,
        answer.value().cursor().moveToBatch(nextBatch).toString(),
        page.feedSize(),
        answer.logSize());
  }

  public PendingReservation getReservation(long reservationId) {
    Proven<Optional<Reservation>> proven =
        reads.runRead(
            1,
            () -> {
              checkLedger();
              return client.findReservation(reservationId);
            },
            refreshFloor());
    checkLedger();
    Reservation reservation =
        proven
            .value()
            .orElseThrow(
                () ->
                    new ApiException(
                        ApiException.Kind.NOT_FOUND,
                        "reservation %d is not pending at log size %d"
                            .formatted(reservationId, proven.logSize())));
    return new PendingReservation(
        reservationId,
        reservation.getTermOrFirst(),
        reservation.member(),
        reservation.legs().stream().map(LegFields::fromLeg).toList(),
        FeedPayment.convertExpiry(reservation.expiresAtMs()),
        proven.logSize());
  }

  private void checkLedger() {
    ApplicationSpec spec = identity.getConfiguration().application();
    Checks.checkArgument(
        spec.jarSha256() == null,
        "this read needs the built-in ledger, but the cluster runs %s",
        spec.formatJar());
  }

  /** Waits for one commit, and returns the request's deadline on {@link System#nanoTime}. */
  private long refreshFloor() {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    checkpoints.fetchCheckpoint(deadlineNs);
    return deadlineNs;
  }
}
