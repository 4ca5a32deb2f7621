package org.zinnia.tierlog.lab.simulation.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Counters of the work of one or more machines. */
public final class Usage {
  private static final List<Counter> COUNTERS = List.of(Counter.values());

  private final long[] counts = new long[COUNTERS.size()];

  public enum Counter {
    /** Microseconds of all cores together. */
    BUSY_US,
    SENT_BYTES,
    SENT_MESSAGES,
    HANDSHAKES,
    /** Opened by the member's client. */
    SUBMIT_CALLS,
    /** Bundles from clients. */
    SUBMITTED_BYTES,
    /** Bundles from other replicas, outside batches. */
    FORWARDED_BYTES,
    /** Batch bodies that the replica has created as a leader. */
    PROPOSED_BYTES,
    /** Batch bodies from other replicas, including duplicates and pulled ones. */
    RECEIVED_BYTES,
    PULLED_BYTES,
    /** Batch bodies from other replicas that were appended to the store. */
    STORED_BYTES
  }

  public static Usage compute(ToLongFunction<Counter> function) {
    Usage usage = new Usage();
    COUNTERS.forEach(counter -> usage.addCount(counter, function.applyAsLong(counter)));
    return usage;
  }

  @SuppressWarnings("EnumOrdinal") // An EnumMap would box a count for each message.
  public long getCount(Counter counter) {
    return counts[counter.ordinal()];
  }

  @SuppressWarnings("EnumOrdinal")
  public void addCount(Counter counter, long increment) {
    counts[counter.ordinal()] += increment;
  }

  @JsonValue
  public Map<Counter, Long> toMap() {
    Map<Counter, Long> map = new EnumMap<>(Counter.class);
    COUNTERS.forEach(counter -> map.put(counter, getCount(counter)));
    return map;
  }
}
