package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.storage.ModelReplica.CLUSTER_ID;
import static org.zinnia.tierlog.storage.ModelReplica.MEMBER;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.ChunkSink;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogTip;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.ChunkList;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Bug 493: a downloaded state had to fit into one log record. */
class LargeStateTest {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final List<Bytes> CHUNKS =
      new ChunkList(
          IntStream.generate(() -> CHUNK_BYTES).limit(17),
          index -> Bytes.wrap(ByteBuffer.allocate(CHUNK_BYTES).putInt(index).array()));

  private final MemoryDisk disk = new MemoryDisk();
  private long height;

  private static SegmentStore openDisk(Disk disk) {
    return SegmentStore.open(disk, CLUSTER_ID, MEMBER, StoreOptions.DEFAULT);
  }

  private void installState(boolean isDownloaded) {
    try (SegmentStore source = openDisk(new MemoryDisk());
        SegmentStore store = openDisk(disk)) {
      ModelReplica model = new ModelReplica(new SplittableRandom(5));
      model.appendSyncedRecords(source, 60);
      model.writeSnapshot(source);
      height = source.getCommittedHeight();
      List<Bytes> chunks = CHUNKS;
      if (isDownloaded) {
        store.openStateDownload(height + 4, Long.MAX_VALUE).appendChunk(CHUNKS.getFirst(), 1);
        ChunkSink sink = store.openStateDownload(height, (long) CHUNKS.size() * CHUNK_BYTES);
        for (int index = 0; index < CHUNKS.size(); index++) {
          sink.appendChunk(CHUNKS.get(index), CHUNKS.size() - 1 - index);
        }
        chunks = sink.finishChunks();
      }
      LogTip tip = source.readTip(height);
      store.appendSnapshot(
          new CertifiedSnapshot(
              source.readBlock(height).proposal(),
              source.getBoundaries(),
              tip.logAccumulator(),
              source
                  .getOutcomeTransfer()
                  .getNodes()
                  .getAccumulator(tip.logAccumulator().leafCount()),
              tip.nextSequences(),
              chunks));
      assertThat(store.getAppendedBytes()).isLessThan(2L * CHUNK_BYTES);
    }
    disk.cutPower(new SplittableRandom(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staysOutOfTheLogAndSurvivesAPowerCut(boolean isDownloaded) {
    installState(isDownloaded);

    try (SegmentStore store = openDisk(disk)) {
      assertThat(store.readBaseState(height)).isEqualTo(CHUNKS);
    }
    assertThat(disk.listFiles())
        .filteredOn(name -> name.startsWith("state-"))
        .containsExactly("state-" + height);
  }

  @Test
  void isUnavailableAfterDamage() {
    installState(true);
    disk.flipByte("state-" + height, 5L * CHUNK_BYTES);

    try (SegmentStore store = openDisk(disk)) {
      assertThat(store.readBaseState(height).getFirst()).isEqualTo(CHUNKS.getFirst());
      assertThatThrownBy(() -> store.readBaseState(height).get(1))
          .isInstanceOf(HistoryUnavailableException.class);
    }
  }
}
