package org.zinnia.tierlog.lab.ingest;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.bench.TraceRow;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.log.Bundle;

/**
 * The options of {@code bench ingest}.
 *
 * @param directory the parent of the temporary lab
 * @param archiveDirectory null for no archive
 * @param ratePerS null to send as fast as the replica votes
 * @param jvmOptions they follow the lab's own options for the replica's JVM
 */
public record IngestOptions(
    Path directory,
    @Nullable Path archiveDirectory,
    int coreCount,
    @Nullable Integer ratePerS,
    double warmUpS,
    double durationS,
    int memberCount,
    int accountCount,
    int bundleInstructions,
    int payloadBytes,
    double zipfExponent,
    List<String> jvmOptions) {
  private static final int MAX_DURATION_S = 3600;

  public IngestOptions {
    Checks.checkRange("--cores", coreCount, 1, Runtime.getRuntime().availableProcessors());
    if (ratePerS != null) {
      Checks.checkRange("--rate", ratePerS, 1, Integer.MAX_VALUE);
    }
    checkDuration("--warm-up-s", warmUpS);
    checkDuration("--duration-s", durationS);
    Checks.checkRange("--members", memberCount, Limits.MIN_MEMBERS, Limits.MAX_MEMBERS);
    Checks.checkRange("--accounts", accountCount, memberCount, Integer.MAX_VALUE);
    Checks.checkRange(
        "--payload-bytes", payloadBytes, TraceRow.MIN_PAYLOAD_BYTES, Limits.MAX_INSTRUCTION_BYTES);
    Checks.checkRange(
        "--bundle-instructions",
        bundleInstructions,
        1,
        Math.min(
            Limits.MAX_BUNDLE_INSTRUCTIONS,
            (Limits.MAX_BUNDLE_BYTES - Bundle.OVERHEAD_BYTES) / (Integer.BYTES + payloadBytes)));
    jvmOptions = List.copyOf(jvmOptions);
  }

  int getBundleBytes() {
    return Bundle.OVERHEAD_BYTES + bundleInstructions * (Integer.BYTES + payloadBytes);
  }

  private static void checkDuration(String name, double valueS) {
    Checks.checkArgument(
        valueS > 0 && valueS <= MAX_DURATION_S,
        "%s is %s, expected more than 0 and at most %d",
        name,
        valueS,
        MAX_DURATION_S);
  }
}
