package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/**
 * Opens a store that release 0.2.0 wrote in its simulator: the new disk of member 0, after all four
 * replicas had lost a batch of block 39. It has a span start there, a snapshot at height 84, and an
 * index checkpoint.
 */
class ReleasedSpanStartTest {
  private static final Hash CLUSTER_ID =
      Hash.parseHex("ef5326f8a3b2748523edc4f0c73740380463d801f02e7eeb9865fbeaca098ae5");
  private static final long LAST_HEIGHT = 144;

  @ParameterizedTest(name = "isRebuilt={0}")
  @ValueSource(booleans = {false, true})
  void provesEveryBlockOnBothSidesOfTheLostOne(boolean isRebuilt) throws IOException {
    MemoryDisk disk = readFixture();
    if (isRebuilt) {
      VerifyFlag.setDurably(disk);
    }

    try (SegmentStore store = SegmentStore.open(disk, CLUSTER_ID, 0, StoreOptions.TINY)) {
      assertThat(store.getRepairReport().isPresent()).isEqualTo(isRebuilt);
      assertThat(store.startScrub().checkNextBytes(Long.MAX_VALUE)).isFalse();
      assertThat(store.getSpans())
          .containsExactly(new Span(0, 38), new Span(39, 84), new Span(84, LAST_HEIGHT));
      assertThat(store.getMissingBlockCount()).isOne();
      assertThat(store.getOutcomeTransfer().countBlocksWithoutOutcomes()).isPositive();
      for (Span span : store.getSpans()) {
        LongStream.rangeClosed(span.baseHeight() + 1, span.endHeight())
            .forEach(height -> checkBlock(store, height));
      }
    }
  }

  private static void checkBlock(SegmentStore store, long height) {
    CommittedBlock block = store.readBlock(height);
    new BlockContents(store, block)
        .forEachInstruction(
            (index, stream, sequence, _) -> {
              assertThat(store.findHeightByIndex(index)).hasValue(height);
              assertThat(store.findHeightBySequence(stream, sequence)).hasValue(height);
            });
    if (!block.runs().isEmpty()) {
      Hash leaf = Run.computeBlockRoot(block.runs().stream().map(StoredRun::run).toList());
      assertThat(store.proveBlock(height, LAST_HEIGHT).computeRoot(leaf))
          .isEqualTo(store.readBlock(LAST_HEIGHT).getCheckpoint().logRoot());
    }
  }

  private static MemoryDisk readFixture() throws IOException {
    MemoryDisk disk = new MemoryDisk();
    try (ZipInputStream zip =
        new ZipInputStream(
            ReleasedSpanStartTest.class.getResourceAsStream("/release-0.2.0/span-start.zip"))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        disk.openFile(entry.getName()).write(0, List.of(Bytes.wrap(zip.readAllBytes())));
      }
    }
    return disk;
  }
}
