package org.zinnia.tierlog.lab.history;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.lab.fault.FaultAction;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** One line of a history. Times are microseconds from the start of the run. */
public sealed interface HistoryEvent {
  /**
   * One trace row.
   *
   * @param id null if the SDK refused the instruction until the end of the run
   * @param completion null if the row got no receipt
   */
  record Submit(
      int member,
      long key,
      @Nullable InstructionId id,
      Hash payloadHash,
      long scheduledUs,
      long sentUs,
      @Nullable Completion completion)
      implements HistoryEvent {}

  /** A verified receipt, and the time of its verification. */
  record Completion(long completedUs, long index) {}

  /**
   * One verified answer to a reader.
   *
   * @param entry one of the entries that the answer returned, or null if it had none
   */
  record Read(
      int reader,
      int replica,
      long sentUs,
      long completedUs,
      long logSize,
      @Nullable ReadEntry entry)
      implements HistoryEvent {}

  record ReadEntry(long index, Hash payloadHash) {}

  /** An epoch after the first. {@code startUs} is 0 if it began before the run. */
  record EpochStart(long epoch, long startUs, List<List<Integer>> committees)
      implements HistoryEvent {}

  /**
   * A fault as it was applied.
   *
   * @param endUs null if it was never undone
   */
  record Fault(FaultAction action, List<Integer> members, long startUs, @Nullable Long endUs)
      implements HistoryEvent {}
}
