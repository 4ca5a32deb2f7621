package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.port.EventStore;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedLeaf;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

class EventFilesTest {
  private static final int MEMBER_COUNT = 3;
  private static final int LAST_HEIGHT = 700;

  private final MemoryDisk disk = new MemoryDisk();

  // Both are indexed by height.
  private final List<List<FeedLeaf>> leaves = new ArrayList<>();
  private final List<List<MerkleAccumulator>> feeds = new ArrayList<>();

  private EventFiles store = new EventFiles(disk);

  /** Member 0 has most batches, and member 2 few. */
  EventFilesTest() {
    SplittableRandom random = new SplittableRandom(1);
    List<MerkleAccumulator> current =
        new ArrayList<>(Collections.nCopies(MEMBER_COUNT, MerkleAccumulator.EMPTY));
    for (int height = 0; height <= LAST_HEIGHT; height++) {
      leaves.add(new ArrayList<>());
      for (int count = height == 0 ? 0 : random.nextInt(8); count > 0; count--) {
        int member = random.nextInt(100) == 0 ? 2 : random.nextInt(4) / 3;
        FeedBatch batch =
            new FeedBatch(member, height, 0, height, Bytes.encodeUtf8("x".repeat(count)));
        leaves.getLast().add(new FeedLeaf(current.get(member), batch, batch.computeLeafHash()));
        current.set(member, current.get(member).appendLeaf(batch.computeLeafHash()));
      }
      feeds.add(List.copyOf(current));
    }
  }

  private void executeBlocks(int baseHeight, int lastHeight) {
    EventStore.Writer writer = store.openWriter(baseHeight);
    IntStream.rangeClosed(baseHeight + 1, lastHeight)
        .forEach(
            height ->
                writer.appendEvents(
                    height,
                    leaves.get(height),
                    MEMBER_COUNT,
                    member -> feeds.get(height).get(member).leafCount()));
  }

  /** Returns the heights with an unavailable batch, and checks every other batch and its path. */
  private List<Long> listUnavailableHeights() {
    List<Long> heights = new ArrayList<>();
    for (FeedLeaf leaf : leaves.stream().flatMap(List::stream).toList()) {
      MerkleAccumulator feed = feeds.getLast().get(leaf.batch().member());
      EventStore.Reader reader = store.openReader(leaf.batch().member(), feed);
      long number = leaf.previous().leafCount();
      try {
        assertThat(reader.readBatch(number)).isEqualTo(leaf.batch());
        assertThat(reader.proveLeaf(number, feed.leafCount()).computeRoot(leaf.hash()))
            .isEqualTo(feed.computeRoot());
      } catch (HistoryUnavailableException _) {
        heights.add(leaf.batch().timestampMs());
      }
    }
    return heights;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void executingAgainFromTheSnapshotRestoresWhatAPowerCutHasLost(long seed) {
    executeBlocks(0, 50);
    store.sync();
    executeBlocks(50, 500);
    disk.cutPower(new SplittableRandom(seed));
    store = new EventFiles(disk);
    executeBlocks(40, LAST_HEIGHT);

    assertThat(listUnavailableHeights()).isEmpty();
  }

  @Test
  void batchesAboveAGapHaveProofsBeforeItIsFilled() {
    executeBlocks(333, LAST_HEIGHT);
    assertThat(listUnavailableHeights()).isNotEmpty().allMatch(height -> height <= 333);

    executeBlocks(0, 333);
    assertThat(listUnavailableHeights()).isEmpty();
  }

  @Test
  void pruningKeepsEveryBatchFromItsHeightOn() {
    executeBlocks(0, LAST_HEIGHT);
    store.pruneBelow(400);

    assertThat(listUnavailableHeights()).isNotEmpty().allMatch(height -> height < 400);
  }

  @Test
  void aDamagedByteCostsOnlyBatchesNearIt() {
    executeBlocks(0, LAST_HEIGHT);
    String name = disk.listFiles().getFirst();
    disk.flipByte(name, 8 * Long.BYTES - 1);

    assertThat(listUnavailableHeights()).isNotEmpty().allMatch(height -> height < 20);
  }

  @Test
  void keepsAFileThatReturnsBeforeTheScan() {
    executeBlocks(0, LAST_HEIGHT);
    String name = disk.listFiles().getFirst();
    disk.renameFile(name, "moved");
    store.checkFiles();
    assertThat(store.getGaps().isScanDue()).isTrue();

    disk.renameFile("moved", name);
    finishScan();
    store.checkFiles();

    assertThat(listUnavailableHeights()).isEmpty();
  }

  @Test
  void forgetsADeletedFileOnceItsBatchesAreRestored() {
    executeBlocks(0, LAST_HEIGHT);
    disk.deleteFile(disk.listFiles().getFirst());
    store.checkFiles();
    finishScan();
    assertThat(store.getGaps().ranges()).isNotEmpty();

    store.restoreBatches(leaves.stream().flatMap(List::stream).toList());
    store.checkFiles();
    store = new EventFiles(disk);
    store.checkFiles();

    assertThat(store.getGaps().isScanDue()).isFalse();
    assertThat(store.getGaps().ranges()).isEmpty();
    assertThat(listUnavailableHeights()).isEmpty();
  }

  /** Bug 1221: the next append created the file again, without its first group. */
  @Test
  void noticesTheDeletionOfTheFileThatIsBeingAppendedTo() {
    EventStore.Writer writer = store.openWriter(0);
    for (int height = 1; height <= 20; height++) {
      List<MerkleAccumulator> feed = feeds.get(height);
      writer.appendEvents(
          height, leaves.get(height), MEMBER_COUNT, member -> feed.get(member).leafCount());
      if (height == 10) {
        disk.listFiles().stream()
            .filter(name -> name.matches("events-\\d+"))
            .forEach(disk::deleteFile);
      }
    }

    store.checkFiles();

    assertThat(store.getGaps().isScanDue()).isTrue();
  }

  /** Bug 1301: the appender moved to a new file, but requested no scan. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noticesTheTruncationOfTheFileThatIsBeingAppendedTo(boolean isScanRunning) {
    // An older file keeps the scan from ending in its first step.
    executeBlocks(0, 5);
    EventStore.Writer writer = store.openWriter(5);
    for (int height = 6; height <= 20; height++) {
      if (height == 9) {
        if (isScanRunning) {
          store.createScrubPart().checker().checkItem(0);
        }
        truncateLastFile("events-\\d+");
      }
      List<MerkleAccumulator> feed = feeds.get(height);
      writer.appendEvents(
          height, leaves.get(height), MEMBER_COUNT, member -> feed.get(member).leafCount());
    }

    finishScan();

    assertThat(store.getGaps().ranges()).isNotEmpty();
  }

  /** Bug 1301, for the files of restored batches. */
  @Test
  void noticesTheTruncationOfTheFileOfCopiesThatIsBeingAppendedTo() {
    store.restoreBatches(leaves.subList(0, 10).stream().flatMap(List::stream).toList());
    truncateLastFile("event-copies-\\d+");

    store.restoreBatches(leaves.subList(10, 20).stream().flatMap(List::stream).toList());
    finishScan();

    assertThat(store.getGaps().ranges()).isNotEmpty();
  }

  private void truncateLastFile(String namePattern) {
    String name =
        disk.listFiles().stream()
            .filter(file -> file.matches(namePattern))
            .max(Comparator.naturalOrder())
            .orElseThrow();
    disk.deleteFile(name);
    disk.openFile(name).close();
  }

  /** Bug 1221, for the files of restored batches. */
  @Test
  void restoresNoBatchIntoADeletedFileOfCopies() {
    List<FeedLeaf> feed =
        leaves.stream().flatMap(List::stream).filter(leaf -> leaf.batch().member() == 0).toList();
    EventCopies copies = new EventCopies(disk);
    copies.writeLeaves(feed.subList(0, 10));
    FilePart deleted = copies.getFirstPart();
    disk.deleteFile(deleted.getName());

    copies.writeLeaves(feed.subList(10, 20));

    assertThat(disk.hasFile(deleted.getName())).isFalse();
    assertThat(copies.findSection(copies.listGroups().getLast())).isNotNull();
  }

  private void finishScan() {
    while (store.getGaps().isScanDue()) {
      store.scanNextFile();
    }
  }
}
