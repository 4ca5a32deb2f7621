package org.zinnia.tierlog.lab.history;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** The committed logs on the replicas' disks. Several threads read different members at once. */
@FunctionalInterface
public interface LogSource {
  /**
   * One client instruction of a log.
   *
   * @param payloadHash computed from the stored bytes, not taken from stored metadata
   */
  record Entry(long index, InstructionId id, Hash payloadHash) {}

  /** Entries that a replica holds above a gap that it has yet to backfill. */
  record Range(long firstIndex, Consumer<Consumer<Entry>> reader) {}

  /**
   * Passes the member's entries to {@code consumer} in index order, up to its first gap, and
   * returns the rest. Throws on damage.
   */
  List<Range> readLog(int member, Consumer<Entry> consumer) throws IOException;

  /** Returns whether the member's disk is on another host, where the checker cannot read it. */
  default boolean isRemote(int member) {
    return false;
  }

  /**
   * Returns the first index above the member's horizon.
   *
   * @throws InvalidProofException if the log has not outlived that horizon by its retention period
   */
  default long readFirstIndex(int member) throws IOException {
    return 0;
  }
}
