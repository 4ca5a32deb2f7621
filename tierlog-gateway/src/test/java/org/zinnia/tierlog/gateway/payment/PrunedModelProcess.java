package org.zinnia.tierlog.gateway.payment;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.client.Horizons;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.client.PrunedHistoryException;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * A process with a table and checkpoints on disk, on a {@link ModelLog} whose lost indexes are a
 * pruned prefix.
 */
final class PrunedModelProcess extends ModelProcess
    implements KeyCheckpoints.ReceiptAccess, AutoCloseable {
  /** A receipt is a position in this list. It stays valid after a recovery plan. */
  private static final List<LogEntry> RECEIPTS = Collections.synchronizedList(new ArrayList<>());

  final RocksKeyTable rocksTable;
  final KeyCheckpoints checkpoints;
  final KeyIndex keys;
  Optional<Duration> retention = Optional.of(Duration.ofHours(1));
  Optional<Duration> lastRetention = retention;

  /** A term that the log does not descend from, of which it proves no entry to be kept. */
  long discardedTerm = -1;

  /** If false, the lost indexes are those of lost blocks, of which no horizon is proven. */
  boolean isPruning = true;

  int firstProtocolVersion = ProtocolVersion.LATEST;

  private final ModelLog modelLog;

  PrunedModelProcess(ModelLog log, Path dataDirectory, Path checkpointDirectory)
      throws IOException {
    super(log, new MemoryKeyTable(), new Random(1));
    modelLog = log;
    hasExactSequences = true;
    rocksTable = RocksKeyTable.open(dataDirectory, Hash.ZERO, ModelLog.MEMBER);
    checkpoints =
        new KeyCheckpoints(
            this,
            ModelLog.MEMBER,
            rocksTable,
            new CheckpointDirectory(checkpointDirectory, Hash.ZERO, ModelLog.MEMBER));
    keys =
        new KeyIndex(
            this, ModelLog.MEMBER, rocksTable, Payments.CIPHER, Duration.ofHours(1), checkpoints);
  }

  PrunedModelProcess takeOver() {
    start(keys);
    return this;
  }

  CompletableFuture<SubmitResult> submitPayment(String key) {
    return trySubmit(List.of(Payments.createPayment(key, 1))).orElseThrow().getFirst();
  }

  SubmitResult.Status savePayment(String key) {
    CompletableFuture<SubmitResult> result = submitPayment(key);
    drainSubmissions();
    return result.resultNow().status();
  }

  void writeCheckpoint() throws IOException {
    checkpoints.writeCheckpoint(
        instruction -> {
          CompletableFuture<SavedPayment> saved = writer.orderCheckpoint(instruction);
          drainSubmissions();
          return saved;
        });
  }

  /** Does what {@link KeyIndex#updateTable()} does once it has looked for another gateway. */
  void skipPrunedRecords() {
    for (int stream : StreamSet.createWritable(ModelLog.MEMBER).getStreams()) {
      checkpoints
          .findGap(new InstructionId(ModelLog.MEMBER, stream, rocksTable.getNextSequence(stream)))
          .ifPresent(keys::skipRecords);
    }
  }

  @Override
  public Optional<Duration> findLogRetention() {
    return retention;
  }

  @Override
  public Optional<Duration> findLastLogRetention() {
    return lastRetention;
  }

  @Override
  public long getTermEndIndex(long logTerm) {
    return logTerm == discardedTerm ? 0 : super.getTermEndIndex(logTerm);
  }

  @Override
  public int getProtocolVersion() {
    return ProtocolVersion.LATEST;
  }

  @Override
  public int getFirstProtocolVersion() {
    return firstProtocolVersion;
  }

  @Override
  public CompletableFuture<Optional<PrunedHistoryException>> findHorizonAbove(InstructionId id) {
    long firstIndex = modelLog.lostIndexes.size();
    long firstSequence =
        modelLog.getStream(id.stream()).stream()
            .filter(entry -> entry.index() < firstIndex)
            .count();
    return CompletableFuture.completedFuture(
        Optional.of(Horizons.createError(firstIndex, firstSequence, modelLog.timeMs))
            .filter(_ -> isPruning && id.sequence() < firstSequence));
  }

  @Override
  public CompletableFuture<Optional<PrunedHistoryException>> findLowestHorizonAbove(
      InstructionId id) {
    return findHorizonAbove(id);
  }

  @Override
  public CompletableFuture<Bytes> fetchReceipt(InstructionId id) {
    LogEntry entry = modelLog.getStream(id.stream()).get((int) id.sequence());
    RECEIPTS.add(entry);
    return CompletableFuture.completedFuture(
        new Encoder().writeInt(RECEIPTS.indexOf(entry)).toBytes());
  }

  @Override
  public LogEntry verifyReceipt(Bytes receipt) {
    return RECEIPTS.get(Decoder.decodeAll(receipt, Decoder::readInt));
  }

  @Override
  public void close() {
    rocksTable.close();
  }
}
