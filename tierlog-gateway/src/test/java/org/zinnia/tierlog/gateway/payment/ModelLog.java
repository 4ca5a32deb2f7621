package org.zinnia.tierlog.gateway.payment;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.proof.BlockBounds;

/** The log's sequencing rules, and a replica that keeps every signed bundle for later. */
final class ModelLog {
  static final int MEMBER = 0;

  record SignedBundle(
      InstructionId firstId, List<Bytes> instructions, WriterGeneration generation) {
    long getEndSequence() {
      return firstId.sequence() + instructions.size();
    }

    boolean isRevokedIn(long term) {
      return createHeader().isRevokedIn(term);
    }

    BundleHeader createHeader() {
      return new BundleHeader(
          new StreamId(MEMBER, firstId.stream()),
          generation.logTerm(),
          firstId.sequence(),
          generation.number(),
          instructions.size(),
          Hash.ZERO);
    }
  }

  final List<LogEntry> entries = new ArrayList<>();
  long timeMs = 1_000_000;
  long term;

  /** Draws the fingerprint. Another log of the same test needs another seed. */
  final Random fingerprintRandom = new Random(1);

  /** The size to which a plan has truncated the log, by the term that it ended. */
  final NavigableMap<Long, Long> termEndIndexes = new TreeMap<>();

  /** The indexes that no replica serves. Each entry has a block of its own. */
  final Set<Long> lostIndexes = new HashSet<>();

  /** Selects the times after which no replica serves the next block. */
  LongPredicate isLostTime = _ -> false;

  private final NavigableMap<Long, Long> jumpEndsByStartMs = new TreeMap<>();
  final List<Long> entryTimes = new ArrayList<>();

  private final Map<Integer, List<LogEntry>> entriesByStream = new HashMap<>();
  private final List<SignedBundle> signedBundles = new ArrayList<>();

  List<LogEntry> getStream(int stream) {
    return entriesByStream.computeIfAbsent(stream, _ -> new ArrayList<>());
  }

  SignedBundle signBundle(InstructionId firstId, List<Bytes> instructions) {
    return signBundle(firstId, instructions, new WriterGeneration(term, getGeneration()));
  }

  SignedBundle signBundle(
      InstructionId firstId, List<Bytes> instructions, WriterGeneration generation) {
    signedBundles.add(new SignedBundle(firstId, instructions, generation));
    return signedBundles.getLast();
  }

  int getGeneration() {
    return getStream(StreamSet.GENERATION_STREAM).size();
  }

  private boolean isValid(SignedBundle bundle) {
    return !bundle.isRevokedIn(term)
        && bundle.createHeader().matchesGeneration(id -> getStream(id.stream()).size());
  }

  boolean isDecided(SignedBundle bundle) {
    return bundle.getEndSequence() <= getStream(bundle.firstId().stream()).size();
  }

  List<LogEntry> getWinners(SignedBundle bundle) {
    return List.copyOf(
        getStream(bundle.firstId().stream())
            .subList((int) bundle.firstId().sequence(), (int) bundle.getEndSequence()));
  }

  /** Returns the bundles that hold their stream's next sequence, in the order of signing. */
  List<SignedBundle> findOrderableBundles() {
    signedBundles.removeIf(this::isDecided);
    return signedBundles.stream()
        .filter(this::isValid)
        .filter(
            bundle -> bundle.firstId().sequence() <= getStream(bundle.firstId().stream()).size())
        .toList();
  }

  /** Trims the bundle's duplicates, or drops it if it follows a gap or is revoked. */
  void orderBundle(SignedBundle bundle) {
    if (!isValid(bundle)) {
      return;
    }
    InstructionId firstId = bundle.firstId();
    List<LogEntry> stream = getStream(firstId.stream());
    while (firstId.sequence() <= stream.size() && stream.size() < bundle.getEndSequence()) {
      Bytes instruction = bundle.instructions().get((int) (stream.size() - firstId.sequence()));
      InstructionId id = new InstructionId(MEMBER, firstId.stream(), stream.size());
      entries.add(new LogEntry(entries.size(), id, instruction));
      entryTimes.add(timeMs);
      stream.add(entries.getLast());
    }
  }

  /** Orders an instruction of another member, under the same stream and sequence as {@code id}. */
  void orderForeignInstruction(InstructionId id, Bytes instruction) {
    InstructionId foreignId = new InstructionId(MEMBER + 1, id.stream(), id.sequence());
    entries.add(new LogEntry(entries.size(), foreignId, instruction));
    entryTimes.add(timeMs);
  }

  List<String> listPaidKeys() {
    return entries.stream()
        .filter(entry -> entry.id().member() == MEMBER)
        .flatMap(entry -> Payments.readRecord(entry).map(GatewayRecord::payment).stream())
        .map(Payment::idempotencyKey)
        .toList();
  }

  List<Long> listCutoffs() {
    return entries.stream()
        .flatMap(entry -> GatewayRecord.parseCutoffMs(entry.instruction()).stream())
        .toList();
  }

  boolean hasCutoffAbove(String key) {
    return listCutoffs().stream().anyMatch(cutoffMs -> DatedKeys.isDatedBefore(key, cutoffMs));
  }

  /** Advances the time without any block in between, as an outage or a wrong quorum does. */
  void skipTime(long durationMs) {
    jumpEndsByStartMs.put(timeMs, timeMs + durationMs);
    timeMs += durationMs;
  }

  /** Outside its jumps, the log has an empty block at the start of each millisecond. */
  BlockBounds getBlockAfter(long afterMs) {
    long index = entryTimes.stream().filter(entryMs -> entryMs <= afterMs).count();
    Map.Entry<Long, Long> jump = jumpEndsByStartMs.floorEntry(afterMs);
    if (jump != null && afterMs < jump.getValue()) {
      return new BlockBounds(index, index, jump.getKey(), jump.getValue());
    }
    return new BlockBounds(index, index, afterMs, afterMs + 1);
  }

  /** Drops the entries from {@code size} on, and all unordered bundles, as a recovery plan can. */
  void truncateLog(int size) {
    entries.subList(size, entries.size()).clear();
    entryTimes.subList(size, entryTimes.size()).clear();
    entriesByStream.values().forEach(stream -> stream.removeIf(entry -> entry.index() >= size));
    signedBundles.clear();
    termEndIndexes.put(term++, (long) size);
  }
}
