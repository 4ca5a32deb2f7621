package org.zinnia.tierlog.lab.ingest;

import java.util.Map;

/**
 * The result of {@code bench ingest}. CPU time is user plus system time of the replica's process.
 *
 * @param relayedBytesPerInstruction what the replica pushed to the receivers of its own lane
 * @param threadCpuUsPerInstruction by thread name, without its number
 * @param heapBeforeBytes the live heap after the warm-up
 * @param heapAfterBytes the live heap after the measurement
 */
public record IngestResult(
    long instructionCount,
    long blockCount,
    double instructionsPerS,
    double relayedBytesPerInstruction,
    double usedCores,
    double cpuUsPerInstruction,
    Map<String, Double> threadCpuUsPerInstruction,
    long heapBeforeBytes,
    long heapAfterBytes) {}
