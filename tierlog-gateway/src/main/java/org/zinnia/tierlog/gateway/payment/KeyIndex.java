package org.zinnia.tierlog.gateway.payment;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Keeps a member's key table in step with the log. Its methods block. Only a call of {@link
 * #updateTable} that {@link #startWriter} awaits may overlap another call.
 */
public final class KeyIndex {
  private final LogAccess log;
  private final int member;
  private final KeyTable table;
  private final MessageCipher cipher;
  private final Duration retention;
  private volatile boolean hasReadRetiredStreams;

  public KeyIndex(
      LogAccess log, int member, KeyTable table, MessageCipher cipher, Duration retention) {
    this.log = log;
    this.member = member;
    this.table = table;
    this.cipher = cipher;
    this.retention = retention;
  }

  /** Reads the keys that other processes have saved. No writer may be using the table. */
  public void updateTable() {
    StreamSet streams = StreamSet.createReserved(member);
    Map<Integer, Long> endSequences = fetchNextSequences(streams);
    endSequences.entrySet().removeIf(end -> end.getValue() <= table.getNextSequence(end.getKey()));
    long cutoffMs = log.getCertifiedTimeMs() - retention.toMillis();
    new KeyRecovery(log, streams, table, cipher, endSequences).recoverKeys(cutoffMs);
    table.removeExpiredRows(cutoffMs);
    hasReadRetiredStreams = true;
  }

  /**
   * Fences the streams that the instances of earlier versions wrote, each with its own keys, so
   * that none of their payments can be ordered after the table has read them.
   *
   * @param termCount the election stream's next sequence when the caller found no writer there. A
   *     later value could count another gateway's first announcement, which must not be fenced. If
   *     0 is stale, the caller's announcement at sequence 0 loses, and it reads the stream again.
   */
  public void retireStreams(long termCount) {
    StreamSet streams = StreamSet.createReserved(member);
    Map<Integer, Long> nextSequences = fetchNextSequences(streams);
    StreamSet.createWritable(member).getStreams().forEach(nextSequences::remove);
    nextSequences.put(StreamSet.ELECTION_STREAM, termCount);
    nextSequences.values().removeIf(sequence -> sequence == 0);
    StreamFence.retireStreams(log, streams, List.copyOf(nextSequences.keySet()));
  }

  /** Like {@link PaymentWriter#start}. The writer owns the table until its executor has ended. */
  public PaymentWriter startWriter(CompletableFuture<?> tableUpdate, Executor executor) {
    if (!hasReadRetiredStreams) {
      tableUpdate.join();
      updateTable();
    }
    return PaymentWriter.start(
        log, StreamSet.createWritable(member), table, tableUpdate, cipher, retention, executor);
  }

  private Map<Integer, Long> fetchNextSequences(StreamSet streams) {
    List<Long> sequences = log.getNextSequences(streams.getStreams()).join();
    Map<Integer, Long> nextSequences = new TreeMap<>();
    for (int i = 0; i < sequences.size(); i++) {
      nextSequences.put(streams.firstStream() + i, sequences.get(i));
    }
    return nextSequences;
  }
}
