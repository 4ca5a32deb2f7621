package org.zinnia.tierlog.gateway.payment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * Looks up and adds new keys as fast as possible, and prints the time and the disk space for a key,
 * and the resident memory. Arguments: {@code NEW_DIRECTORY KEY_COUNT [RETAINED_COUNT]}. With a
 * retained count the keys are dated, and the cutoff follows at that distance.
 */
public final class KeyTableBenchmark {
  private static final StreamSet STREAMS = StreamSet.createWritable(0);
  private static final int BATCH_SIZE = 100;
  private static final int REPORT_COUNT = 6;

  private KeyTableBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    long reportedCount = Long.parseLong(arguments[1]) / REPORT_COUNT;
    boolean isDated = arguments.length > 2;
    long retainedCount = isDated ? Long.parseLong(arguments[2]) : 0;
    SplittableRandom random = new SplittableRandom();
    try (RocksKeyTable table =
        RocksKeyTable.open(Path.of(arguments[0]), Hash.ZERO, STREAMS.member())) {
      long number = 0;
      for (int report = 1; report <= REPORT_COUNT; report++) {
        long findNs = 0;
        long addNs = 0;
        for (; number < report * reportedCount; number += BATCH_SIZE) {
          List<KeyTable.Row> rows =
              LongStream.range(number, number + BATCH_SIZE)
                  .mapToObj(sequence -> createRow(random, sequence, isDated))
                  .toList();
          long startNs = System.nanoTime();
          List<String> keys = rows.stream().map(KeyTable.Row::key).toList();
          Checks.checkState(table.findPayments(keys).isEmpty(), "a new key is in the table");
          long middleNs = System.nanoTime();
          table.addRows(rows, Map.of(STREAMS.firstStream(), number + BATCH_SIZE));
          if (isDated && number % (retainedCount / 10) == 0) {
            table.raiseCutoff(number - retainedCount);
          }
          findNs += middleNs - startNs;
          addNs += System.nanoTime() - middleNs;
        }
        System.out.printf(
            "%d keys: look-up %d ns, insertion %d ns, %d MB on disk, %s%n",
            number,
            findNs / reportedCount,
            addNs / reportedCount,
            countBytes(Path.of(arguments[0])) / 1_000_000,
            readResidentMemory());
      }
    }
  }

  /** One dated key is created in each millisecond. */
  private static KeyTable.Row createRow(SplittableRandom random, long sequence, boolean isDated) {
    byte[] digest = new byte[Payment.DIGEST_BYTES];
    random.nextBytes(digest);
    return new KeyTable.Row(
        isDated
            ? Payments.createDatedKey(sequence, sequence)
            : new UUID(random.nextLong() & ~0x1000L, random.nextLong()).toString(),
        new SavedPayment(
            STREAMS.createId(STREAMS.firstStream(), sequence), sequence, Bytes.wrap(digest)),
        false);
  }

  private static long countBytes(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private static String readResidentMemory() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("VmRSS"))
        .findFirst()
        .orElseThrow();
  }
}
