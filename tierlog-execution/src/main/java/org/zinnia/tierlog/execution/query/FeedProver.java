package org.zinnia.tierlog.execution.query;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.zinnia.tierlog.core.port.EventStore;
import org.zinnia.tierlog.core.port.FastReads;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.execution.CertifiedState;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.proof.EntriesProof;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.MerkleRangeProof;
import org.zinnia.tierlog.protocol.state.EventPage;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedCursor;
import org.zinnia.tierlog.protocol.state.FeedHead;
import org.zinnia.tierlog.protocol.state.FeedProof;
import org.zinnia.tierlog.protocol.state.LocatedEvent;
import org.zinnia.tierlog.protocol.state.StateProof;

/** Builds the proofs of a member's events, and of their instructions. Thread-safe. */
public record FeedProver(EventStore store, LogStore log, BlockCache blocks, LongSupplier clockNs) {
  /** A proof gets no further batch once its events have this size. */
  private static final int TARGET_BYTES = 1 << 20;

  /**
   * About 20,000 events without payload, whose instructions fill a proof even if they are small.
   */
  private static final int TARGET_BYTES_WITH_INSTRUCTIONS = 64 << 10;

  /**
   * How long a page reads its batches, and then its instructions. An archive can take a request for
   * each block, and the answer must arrive within the client's timeout.
   */
  static final long TARGET_READ_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** {@code entries} is an encoded {@link EntriesProof}, or is empty. */
  public record Page(FeedProof events, Bytes entries) {}

  /**
   * Proves events from {@code cursor} on, and the instructions of those below {@code endIndex}.
   *
   * @throws HistoryUnavailableException if the stores lack the first event, its path or its
   *     instruction
   */
  public Page provePage(CertifiedState state, int member, FeedCursor cursor, long endIndex) {
    Hash digest = state.application().getDigest();
    StateProof row =
        Decoder.decodeAll(
            state.application().proveRows(FeedBatch.selectAccumulator(member)), StateProof::decode);
    FeedProof empty = new FeedProof(row, List.of(), null);
    FeedHead head = empty.verifyHead(member, digest);
    if (!cursor.precedesHead(head)) {
      return new Page(empty, Bytes.EMPTY);
    }
    EventStore.Reader reader = store.openReader(member, head.accumulator());
    long firstBatch =
        cursor.batch() > 0 || cursor.firstIndex() == 0
            ? cursor.batch()
            : findBatch(reader, head, cursor.firstIndex());
    EventPage page =
        readBatches(
            reader,
            head,
            firstBatch,
            endIndex == 0 ? TARGET_BYTES : TARGET_BYTES_WITH_INSTRUCTIONS);
    FeedProof proof = proveBatches(reader, row, page, page.getNextBatch() - 1);
    try {
      proof.verifyBatches(member, cursor, digest);
    } catch (InvalidProofException _) {
      // An earlier batch is missing, or a restored backup has files of a discarded log.
      throw new HistoryUnavailableException(
          "the events of member " + member + " from cursor " + cursor);
    }
    if (endIndex == 0) {
      return new Page(proof, Bytes.EMPTY);
    }

    List<LocatedEvent> events =
        cursor.selectEvents(page).stream().filter(LocatedEvent::hasInstruction).toList();
    EntriesProver prover =
        new EntriesProver(
            log,
            blocks,
            state.certificate().checkpoint(),
            events.stream()
                .map(LocatedEvent::position)
                .filter(index -> index < endIndex)
                .distinct()
                .toList());
    Bytes entries = prover.provePrefix(clockNs);
    long omittedIndex = Math.min(endIndex, prover.getFirstOmittedIndex());
    return new Page(
        events.stream()
            .filter(event -> event.position() >= omittedIndex)
            .findFirst()
            .map(omitted -> proveBatches(reader, row, page, omitted.cursor().batch()))
            .orElse(proof),
        entries);
  }

  /**
   * Returns the first batch that ends above {@code index}, as the last one does. It searches the
   * local batches first, so a recent index reads no archived file.
   */
  static long findBatch(EventStore.Reader reader, FeedHead head, long index) {
    long firstLocal =
        searchBatches(
            head, number -> testLocalBatch(reader, number, batch -> batch.endIndex() > index));
    return testLocalBatch(reader, firstLocal, batch -> batch.previousEndIndex() <= index)
        ? firstLocal
        : searchBatches(
            head, number -> testBatch(reader, number, batch -> batch.endIndex() > index));
  }

  /**
   * Returns the first of the last batches that pass {@code isLater}, in doubling steps from the
   * end.
   */
  private static long searchBatches(FeedHead head, LongPredicate isLater) {
    long number = head.getBatchCount() - 1;
    long step = 1;
    for (; isLater.test(number - step); step *= 2) {
      number -= step;
    }
    for (step /= 2; step > 0; step /= 2) {
      if (isLater.test(number - step)) {
        number -= step;
      }
    }
    return number;
  }

  private static boolean testLocalBatch(
      EventStore.Reader reader, long number, Predicate<FeedBatch> condition) {
    try {
      return FastReads.callFastOnly(() -> testBatch(reader, number, condition));
    } catch (FastReads.SlowReadException _) {
      return false;
    }
  }

  /** A missing batch counts as an earlier one. If that is wrong, the proof fails its check. */
  private static boolean testBatch(
      EventStore.Reader reader, long number, Predicate<FeedBatch> condition) {
    try {
      return number >= 0 && condition.test(reader.readBatch(number));
    } catch (HistoryUnavailableException _) {
      return false;
    }
  }

  private EventPage readBatches(
      EventStore.Reader reader, FeedHead head, long firstBatch, int targetBytes) {
    long maxCount = Math.min(FeedProof.MAX_BATCHES, head.getBatchCount() - firstBatch);
    List<FeedBatch> batches = new ArrayList<>();
    try {
      long startNs = clockNs.getAsLong();
      int byteCount = 0;
      do {
        batches.add(reader.readBatch(firstBatch + batches.size()));
        byteCount += batches.getLast().encodedEvents().getLength();
      } while (batches.size() < maxCount
          && byteCount < targetBytes
          && clockNs.getAsLong() - startNs < TARGET_READ_NS);
    } catch (HistoryUnavailableException e) {
      if (batches.isEmpty()) {
        throw e;
      }
    }
    return new EventPage(firstBatch, batches, head.getBatchCount(), head.endIndex());
  }

  private static FeedProof proveBatches(
      EventStore.Reader reader, StateProof row, EventPage page, long lastBatch) {
    return new FeedProof(
        row,
        page.batches().subList(0, Math.toIntExact(lastBatch + 1 - page.firstBatch())),
        new MerkleRangeProof(
            reader.proveLeaf(page.firstBatch(), page.feedSize()),
            reader.proveLeaf(lastBatch, page.feedSize())));
  }
}
