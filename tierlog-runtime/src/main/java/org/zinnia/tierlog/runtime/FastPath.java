package org.zinnia.tierlog.runtime;

import java.util.List;
import org.zinnia.tierlog.application.Application;
import org.zinnia.tierlog.application.EventType;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.runtime.state.MerkleState;

/**
 * Lets a built-in {@link Application} execute its most frequent instructions without transactions.
 * Their outcomes, rows and events must equal those of {@link Application#executeInstruction}, which
 * executes all others. A jar cannot see this interface. See journal/merkle-state.md.
 */
public interface FastPath {
  /**
   * Executes the first of {@code payloads}, up to one that it does not handle, and returns how many
   * it has executed. Each of those has the outcome code 0.
   *
   * @param payloads at most {@link #MAX_INSTRUCTION_COUNT} consecutive instructions of {@code
   *     member}
   */
  int executePrefix(long firstIndex, int member, List<Bytes> payloads, Context context);

  /** Enough to overlap memory latency, and few enough for the rows to stay in the L1 cache. */
  int MAX_INSTRUCTION_COUNT = 32;

  /** Access to the state and the feeds. No write can be rolled back. */
  final class Context {
    private final MerkleState state;
    private final FeedWriter feeds;
    private final long timestampMs;

    Context(MerkleState state, FeedWriter feeds, long timestampMs) {
      this.state = state;
      this.feeds = feeds;
      this.timestampMs = timestampMs;
    }

    public MerkleState getState() {
      return state;
    }

    public long getTimestampMs() {
      return timestampMs;
    }

    /** Emits an event without a payload. */
    public void emitEvent(int member, long index, EventType type) {
      feeds.commitEmptyEvent(member, index, type);
    }
  }
}
