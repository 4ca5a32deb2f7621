package org.zinnia.tierlog.gateway.payment;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.zinnia.tierlog.application.Row;

/**
 * Times the operations of a {@link KeyTable} that use its disk, which may hang instead of failing.
 */
final class MonitoredKeyTable implements KeyTable {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(3);

  private final KeyTable table;
  private final Map<Thread, Long> startTimesNs = new ConcurrentHashMap<>();

  MonitoredKeyTable(KeyTable table) {
    this.table = table;
  }

  /** Describes an operation that is overdue. The caller may be any thread. */
  Optional<String> findStall() {
    long nowNs = System.nanoTime();
    return startTimesNs.values().stream()
        .filter(startNs -> nowNs - startNs > STALL_TIMEOUT.toNanos())
        .findAny()
        .map(
            _ ->
                "the disk of the key table has not answered for "
                    + STALL_TIMEOUT.toSeconds()
                    + " s");
  }

  @Override
  public Map<String, SavedPayment> findPayments(List<String> keys) {
    return callTimed(() -> table.findPayments(keys));
  }

  @Override
  public long getNextSequence(int stream) {
    return table.getNextSequence(stream);
  }

  @Override
  public OptionalLong findLatestKeyTimeMs(long endMs) {
    return callTimed(() -> table.findLatestKeyTimeMs(endMs));
  }

  @Override
  public long getCutoffMs() {
    return table.getCutoffMs();
  }

  @Override
  public Optional<TableAnchor> getAnchor() {
    return table.getAnchor();
  }

  @Override
  public void raiseAnchor(TableAnchor anchor) {
    table.raiseAnchor(anchor);
  }

  @Override
  public Optional<KeyGap> getGap() {
    return table.getGap();
  }

  @Override
  public void setGap(KeyGap gap) {
    table.setGap(gap);
  }

  @Override
  public void addRows(List<Row> rows, Map<Integer, Long> nextSequences) {
    runTimed(() -> table.addRows(rows, nextSequences));
  }

  @Override
  public void addSignedKeys(List<SignedKeys> bundles) {
    runTimed(() -> table.addSignedKeys(bundles));
  }

  @Override
  public void raiseCutoff(long cutoffMs) {
    runTimed(() -> table.raiseCutoff(cutoffMs));
  }

  @Override
  public void clearTable(boolean keepsSignedKeys) {
    runTimed(() -> table.clearTable(keepsSignedKeys));
  }

  @Override
  public Optional<LegacyTable> findLegacyTable() {
    return table.findLegacyTable();
  }

  @Override
  public void deletePreviousTables() {
    runTimed(table::deletePreviousTables);
  }

  private void runTimed(Runnable operation) {
    callTimed(
        () -> {
          operation.run();
          return true;
        });
  }

  private <T> T callTimed(Supplier<T> operation) {
    startTimesNs.put(Thread.currentThread(), System.nanoTime());
    try {
      return operation.get();
    } finally {
      startTimesNs.remove(Thread.currentThread());
    }
  }
}
