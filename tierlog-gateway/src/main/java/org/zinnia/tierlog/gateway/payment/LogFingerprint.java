package org.zinnia.tierlog.gateway.payment;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Tells a log from another one with the same genesis, however much of either is pruned. A member's
 * first writer orders one record on each of eight random streams. Their counters are certified
 * state, and every key table stores them. Two logs share all eight with a probability of 10^-14.
 */
final class LogFingerprint {
  private static final int STREAM_COUNT = 8;

  private LogFingerprint() {}

  /** Returns the streams that still need a record, each in a group that has no other. */
  static List<Integer> drawMissingStreams(IntToLongFunction nextSequences, RandomGenerator random) {
    List<Integer> unusedGroups = new ArrayList<>();
    int missingCount = STREAM_COUNT;
    for (int group : listGroups()) {
      long usedCount = StreamSet.countUsedInGroup(group, nextSequences);
      if (usedCount == 0) {
        unusedGroups.add(group);
      } else if (usedCount == 1) {
        missingCount--;
      }
    }
    Collections.shuffle(unusedGroups, random);
    return unusedGroups.stream()
        .limit(Math.max(0, missingCount))
        .map(group -> group + random.nextInt(StreamSet.WRITABLE_STREAM_COUNT))
        .toList();
  }

  /**
   * Returns whether the log has all of the fingerprint that a table with {@code tableSequences}
   * has. It blocks.
   */
  static boolean isInLog(LogAccess log, int member, IntToLongFunction tableSequences) {
    log.refreshFloor().join();
    Map<Integer, Long> nextSequences = StreamSet.createReserved(member).fetchNextSequences(log);
    return listGroups().stream()
        .flatMapToInt(group -> IntStream.range(group, group + StreamSet.WRITABLE_STREAM_COUNT))
        .allMatch(
            stream ->
                tableSequences.applyAsLong(stream) == 0
                    || nextSequences.getOrDefault(stream, 0L) > 0);
  }

  /** Returns the first stream of each group between the writable one and the last one. */
  private static List<Integer> listGroups() {
    return IntStream.iterate(
            StreamSet.FIRST_GATEWAY_STREAM + StreamSet.WRITABLE_STREAM_COUNT,
            group -> group + StreamSet.WRITABLE_STREAM_COUNT <= StreamSet.START_STREAM,
            group -> group + StreamSet.WRITABLE_STREAM_COUNT)
        .boxed()
        .toList();
  }
}
