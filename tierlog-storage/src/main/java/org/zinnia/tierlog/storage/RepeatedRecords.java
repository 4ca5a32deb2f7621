package org.zinnia.tierlog.storage;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.storage.LogRecord.CommitEntry;

/**
 * Compares the records that describe one block. An audit verifies one of them, but a store that
 * opens the log uses the others too. Memory grows only with the number of such blocks.
 */
final class RepeatedRecords {
  /** How much of its block a record has. */
  private enum Detail {
    PROPOSAL,
    RUNS,
    BATCHES
  }

  private record Copy(long position, ProposalRef ref, Detail detail) {}

  private final SegmentReader reader;
  private final Predicate<StoredBatch> isIntact;
  private final HeightRanges seenHeights = new HeightRanges();
  private final HeightRanges repeatedHeights = new HeightRanges();

  /** The most detailed record so far of each repeated block. */
  private final Map<Long, Copy> copiesByHeight = new HashMap<>();

  RepeatedRecords(SegmentReader reader, Predicate<StoredBatch> isIntact) {
    this.reader = reader;
    this.isIntact = isIntact;
  }

  /** Returns the block that {@code record} states to be committed, or null. */
  static @Nullable Proposal findBlock(@Nullable LogRecord record) {
    return switch (record) {
      case CommitEntry entry -> entry.block().proposal();
      case LogRecord.SnapshotEntry entry -> entry.snapshot().block();
      case LogRecord.SpanStartEntry entry -> entry.start().block();
      case null, default -> null;
    };
  }

  /** Counts a record of the first pass over the log. */
  void addHeight(long height) {
    (seenHeights.containsHeight(height) ? repeatedHeights : seenHeights)
        .addRange(new Span(height - 1, height));
  }

  boolean isEmpty() {
    return repeatedHeights.listRanges().isEmpty();
  }

  /**
   * Checks a record of the second pass.
   *
   * @throws DamagedStoreException if it has an invalid certificate or contradicts an earlier one
   */
  void checkRecord(long position, @Nullable LogRecord record, Predicate<OrderCertificate> isValid) {
    Proposal proposal = findBlock(record);
    if (proposal == null || !repeatedHeights.containsHeight(proposal.getHeight())) {
      return;
    }
    Copy earlier = copiesByHeight.get(proposal.getHeight());
    Detail detail = Detail.PROPOSAL;
    boolean isConsistent = earlier == null || earlier.ref().equals(proposal.getRef());
    if (record instanceof CommitEntry(CommittedBlock block)) {
      detail = getDetail(block);
      isConsistent &=
          Stream.ofNullable(block.getOrderCertificate()).allMatch(isValid)
              && (earlier == null || hasEqualContent(block, earlier));
    } else if (record instanceof LogRecord.SnapshotEntry(CertifiedSnapshot snapshot)) {
      Hash logRoot = proposal.getBlock().checkpoint().logRoot();
      isConsistent &=
          snapshot.boundaries().stream()
                  .allMatch(
                      boundary -> boundary.checkpoint().isBoundary() && isValid.test(boundary))
              && snapshot.logAccumulator().computeRoot().equals(logRoot);
    }
    if (!isConsistent) {
      throw new DamagedStoreException(
          "the record at offset %d of %s contradicts another record of block %d"
              .formatted(
                  Positions.getOffset(position),
                  Positions.getFileName(position),
                  proposal.getHeight()));
    }
    if (earlier == null || detail.compareTo(earlier.detail()) > 0) {
      copiesByHeight.put(proposal.getHeight(), new Copy(position, proposal.getRef(), detail));
    }
  }

  private Detail getDetail(CommittedBlock block) {
    if (block.batches().stream().allMatch(isIntact)) {
      return Detail.BATCHES;
    }
    return block.runs().isEmpty() ? Detail.PROPOSAL : Detail.RUNS;
  }

  /** Compares what both records have. */
  private boolean hasEqualContent(CommittedBlock block, Copy earlier) {
    Detail common = Collections.min(List.of(getDetail(block), earlier.detail()));
    if (common == Detail.PROPOSAL) {
      return true;
    }
    if (!(findRecord(earlier.position()) instanceof CommitEntry(CommittedBlock other))) {
      return false;
    }
    if (common == Detail.RUNS) {
      return listRuns(block).equals(listRuns(other));
    }
    return block.runs().equals(other.runs())
        && block.batches().size() == other.batches().size()
        && IntStream.range(0, block.batches().size())
            .allMatch(
                index -> isEqualBatch(block.batches().get(index), other.batches().get(index)));
  }

  private boolean isEqualBatch(StoredBatch first, StoredBatch second) {
    return first.equals(second)
        || (first.lane() == second.lane()
            && first.ref().equals(second.ref())
            && findRecord(first.position()) instanceof LogRecord.BatchEntry batch
            && batch.equals(findRecord(second.position())));
  }

  private static List<Run> listRuns(CommittedBlock block) {
    return block.runs().stream().map(StoredRun::run).toList();
  }

  private @Nullable LogRecord findRecord(long position) {
    SegmentReader.Result result = reader.readRecord(position);
    return result == null ? null : result.record();
  }
}
