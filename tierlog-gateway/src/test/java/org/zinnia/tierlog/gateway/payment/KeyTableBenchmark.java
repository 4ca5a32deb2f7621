package org.zinnia.tierlog.gateway.payment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * Looks up and adds new UUID keys as fast as possible, through one and a half retentions, and
 * prints the time for a key and the resident memory. Arguments: {@code NEW_DIRECTORY
 * RETAINED_KEY_COUNT}
 */
public final class KeyTableBenchmark {
  private static final StreamSet STREAMS = StreamSet.createWritable(0);
  private static final int BATCH_SIZE = 100;
  private static final int REPORT_COUNT = 6;

  private KeyTableBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    // One key is accepted in each millisecond.
    long retainedCount = Long.parseLong(arguments[1]);
    long reportedCount = retainedCount / 4;
    SplittableRandom random = new SplittableRandom();
    try (RocksKeyTable table =
        RocksKeyTable.open(
            Path.of(arguments[0]), Hash.ZERO, STREAMS.member(), Duration.ofMillis(retainedCount))) {
      long number = 0;
      for (int report = 1; report <= REPORT_COUNT; report++) {
        long findNs = 0;
        long addNs = 0;
        for (; number < report * reportedCount; number += BATCH_SIZE) {
          List<KeyTable.Row> rows =
              LongStream.range(number, number + BATCH_SIZE)
                  .mapToObj(sequence -> createRow(random, sequence))
                  .toList();
          long startNs = System.nanoTime();
          List<String> keys = rows.stream().map(KeyTable.Row::key).toList();
          Checks.checkState(table.findPayments(keys).isEmpty(), "a new key is in the table");
          long middleNs = System.nanoTime();
          table.addRows(rows, Map.of(STREAMS.firstStream(), number + BATCH_SIZE));
          table.removeExpiredRows(number - retainedCount);
          findNs += middleNs - startNs;
          addNs += System.nanoTime() - middleNs;
        }
        System.out.printf(
            "%d keys: look-up %d ns, insertion %d ns, %s%n",
            number, findNs / reportedCount, addNs / reportedCount, readResidentMemory());
      }
    }
  }

  private static KeyTable.Row createRow(SplittableRandom random, long sequence) {
    return new KeyTable.Row(
        new UUID(random.nextLong(), random.nextLong()).toString(),
        sequence,
        new SavedPayment(
            STREAMS.createId(STREAMS.firstStream(), sequence), sequence, Bytes.wrap(new byte[16])));
  }

  private static String readResidentMemory() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("VmRSS"))
        .findFirst()
        .orElseThrow();
  }
}
