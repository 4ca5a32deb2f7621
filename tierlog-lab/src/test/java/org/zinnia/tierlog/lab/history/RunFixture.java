package org.zinnia.tierlog.lab.history;

import com.google.common.collect.Range;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.lab.fault.FaultAction;
import org.zinnia.tierlog.lab.history.HistoryEvent.Completion;
import org.zinnia.tierlog.lab.history.HistoryEvent.Submit;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * A correct run of 8 members in 2 committees, for a test to alter. Instruction i belongs to member
 * i % 2, is sent at i seconds, and has index i half a second later.
 */
final class RunFixture {
  static final long SECOND_US = 1_000_000;
  static final int INSTRUCTION_COUNT = 6;
  static final List<List<Integer>> COMMITTEES = List.of(List.of(0, 1, 2, 3), List.of(4, 5, 6, 7));

  final List<HistoryEvent> events = new ArrayList<>();
  final List<List<LogSource.Entry>> logs = new ArrayList<>();
  final Map<Integer, List<LogSource.Entry>> entriesAboveGap = new HashMap<>();
  final Set<Integer> unreadableMembers = new HashSet<>();
  boolean includesLiars;

  /** Each member's first index above its horizon. */
  IntToLongFunction firstIndexes = _ -> 0;

  /** Runs before each read of a member's log. */
  IntConsumer onRead = _ -> {};

  RunFixture() {
    for (int member = 0; member < 8; member++) {
      logs.add(new ArrayList<>());
    }
    for (int i = 0; i < INSTRUCTION_COUNT; i++) {
      appendEntry(createId(i), createHash(i));
      events.add(createSubmit(i, i * SECOND_US + SECOND_US / 2, i));
    }
  }

  static InstructionId createId(int instruction) {
    return new InstructionId(instruction % 2, 0, instruction / 2);
  }

  static Hash createHash(int instruction) {
    return Hash.compute(Bytes.encodeUtf8("payload " + instruction));
  }

  static Submit createSubmit(int instruction, long completedUs, long index) {
    return createSubmit(instruction, new Completion(completedUs, index));
  }

  static Submit createSubmit(int instruction, Completion completion) {
    long sentUs = instruction * SECOND_US;
    return new Submit(
        instruction % 2,
        instruction,
        createId(instruction),
        createHash(instruction),
        sentUs,
        sentUs,
        completion);
  }

  void appendEntry(InstructionId id, Hash payloadHash) {
    logs.forEach(log -> log.add(new LogSource.Entry(log.size(), id, payloadHash)));
  }

  /** Removes the entries from {@code firstIndex} to {@code endIndex}, exclusive, from one log. */
  void createGap(int member, int firstIndex, int endIndex) {
    List<LogSource.Entry> log = logs.get(member);
    entriesAboveGap.put(member, new ArrayList<>(log.subList(endIndex, log.size())));
    log.subList(firstIndex, log.size()).clear();
  }

  void replaceEntry(int index, InstructionId id, Hash payloadHash) {
    logs.forEach(log -> log.set(index, new LogSource.Entry(index, id, payloadHash)));
  }

  void addRead(int reader, double atS, long logSize, HistoryEvent.ReadEntry entry) {
    long completedUs = (long) (atS * SECOND_US);
    events.add(new HistoryEvent.Read(reader, 3, completedUs - 1, completedUs, logSize, entry));
  }

  void addFault(FaultAction action, long startS, Long endS, Integer... members) {
    events.add(
        new HistoryEvent.Fault(
            action, List.of(members), startS * SECOND_US, endS == null ? null : endS * SECOND_US));
  }

  void writeHistory(Path file) throws IOException {
    try (HistoryWriter writer = new HistoryWriter(file)) {
      events.forEach(writer::writeEvent);
    }
  }

  CheckReport checkHistory(Path file) throws IOException {
    return HistoryChecker.checkHistory(
        file,
        COMMITTEES,
        new LogSource() {
          @Override
          public long readFirstIndex(int member) {
            return firstIndexes.applyAsLong(member);
          }

          @Override
          public List<Range> readLog(int member, Consumer<Entry> consumer) {
            onRead.accept(member);
            if (unreadableMembers.contains(member)) {
              throw new IllegalStateException("checksum mismatch");
            }
            logs.get(member).stream()
                .filter(entry -> entry.index() >= firstIndexes.applyAsLong(member))
                .forEach(consumer);
            List<LogSource.Entry> later = entriesAboveGap.getOrDefault(member, List.of());
            return later.isEmpty()
                ? List.of()
                : List.of(new LogSource.Range(later.getFirst().index(), later::forEach));
          }
        },
        includesLiars);
  }
}
