package org.zinnia.tierlog.storage;

import java.util.List;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.BlockRuns;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.LogLeaves;
import org.zinnia.tierlog.core.port.SpanStart;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Proposal;

/** A record of the log. {@link RecordCodec} has the encoding. */
sealed interface LogRecord {
  /** The first record of every segment: whose log this is. */
  record SegmentHeader(Hash clusterId, int member) implements LogRecord {
    @Override
    public String toString() {
      return "member " + member + " of cluster " + clusterId;
    }
  }

  /** The last record of every segment but the newest, which proves that none was cut off. */
  record SegmentEnd() implements LogRecord {}

  record BatchEntry(BatchRecord batch) implements LogRecord {}

  record BlockEntry(Proposal proposal) implements LogRecord {}

  record CommitEntry(CommittedBlock block) implements LogRecord {}

  record SnapshotEntry(CertifiedSnapshot snapshot) implements LogRecord {}

  record SpanStartEntry(SpanStart start) implements LogRecord {}

  record LeavesEntry(LogLeaves leaves) implements LogRecord {}

  record RunsEntry(BlockRuns runs) implements LogRecord {}

  /** Marks an earlier batch as a copy of a peer's orphan. */
  record OrphanEntry(UncommittedState.StoredProposal batch) implements LogRecord {}

  /**
   * Extends the span below the one at {@code baseHeight} by blocks that the latter has. See {@link
   * SpanMerger}.
   *
   * @param isFinal whether it then replaces that span, if both end at the same block
   */
  record MergeEntry(long baseHeight, long firstHeight, List<IndexedBlock> blocks, boolean isFinal)
      implements LogRecord {}

  record SafetyEntry(SafetyState state) implements LogRecord {}
}
