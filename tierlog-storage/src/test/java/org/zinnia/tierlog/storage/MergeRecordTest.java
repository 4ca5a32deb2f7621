package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.storage.ModelReplica.CLUSTER_ID;
import static org.zinnia.tierlog.storage.ModelReplica.MEMBER;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.LogTip;
import org.zinnia.tierlog.core.port.SpanStart;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

class MergeRecordTest {
  /**
   * Bug 1651: after damage, a replayed merge can meet another lower span than it was written for.
   */
  @Test
  void aSpanWithoutAStateDoesNotReplaceTheOneThatHasTheStreamCounters() {
    try (SegmentStore source = openDisk(new MemoryDisk());
        SegmentStore store = openDisk(new MemoryDisk())) {
      new ModelReplica(new SplittableRandom(5)).appendSyncedRecords(source, 60);
      // An empty block advances no counter.
      long height =
          LongStream.rangeClosed(1, source.getCommittedHeight())
              .filter(candidate -> source.readBlock(candidate).runs().isEmpty())
              .max()
              .orElseThrow();
      CommittedBlock block = source.readBlock(height);
      LogTip tip = source.readTip(height);
      store.appendSnapshot(
          new CertifiedSnapshot(
              block.proposal(),
              source.getBoundaries().stream()
                  .filter(boundary -> boundary.checkpoint().height() <= height)
                  .toList(),
              tip.logAccumulator(),
              tip.logAccumulator(),
              tip.nextSequences(),
              ModelReplica.computeSnapshot(height)));
      store.appendSpanStart(
          SpanStart.create(
              source.readBlock(height - 1).proposal(), source.readAccumulator(height - 1)));
      assertThat(store.getSpans()).hasSize(3);

      store.appendMerge(
          new LogRecord.MergeEntry(
              height, height, List.of(IndexedBlock.create(0, block)), /* isFinal= */ true));

      assertThat(tip.nextSequences())
          .isNotEmpty()
          .allSatisfy(
              (stream, sequence) -> assertThat(store.getNextSequence(stream)).isEqualTo(sequence));
    }
  }

  private static SegmentStore openDisk(Disk disk) {
    return SegmentStore.open(disk, CLUSTER_ID, MEMBER, StoreOptions.DEFAULT);
  }
}
