package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.storage.ModelReplica.createFormattedDisk;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.port.EventStore;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedLeaf;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Which calls of the archive a feed makes, once all but the newest event files have moved. */
class ArchivedEventsTest {
  private static final int FILE_COUNT = 12;
  private static final int LOCAL_FILE_COUNT = 3;
  private static final int BATCHES_PER_FILE = 20;

  private final List<String> archiveCalls = new ArrayList<>();
  private final List<FeedLeaf> leaves = new ArrayList<>();
  private MerkleAccumulator feed = MerkleAccumulator.EMPTY;
  private EventFiles events;

  @BeforeEach
  void archiveEventFiles() {
    Archive archive = new DiskArchive(new MemoryDisk());
    Archive observedArchive =
        (Archive)
            Proxy.newProxyInstance(
                Archive.class.getClassLoader(),
                new Class<?>[] {Archive.class},
                (_, method, arguments) -> {
                  archiveCalls.add(method.getName());
                  return method.invoke(archive, arguments);
                });
    MemoryDisk local = createFormattedDisk();
    TieredDisk disk = new TieredDisk(local, _ -> observedArchive);
    events = new EventFiles(disk);
    for (int file = 0; file < FILE_COUNT; file++) {
      EventStore.Writer writer = events.openWriter(leaves.size());
      for (int count = 0; count < BATCHES_PER_FILE; count++) {
        int height = leaves.size() + 1;
        FeedBatch batch = new FeedBatch(0, height, 0, height, Bytes.encodeUtf8("event"));
        leaves.add(new FeedLeaf(feed, batch, batch.computeLeafHash()));
        feed = feed.appendLeaf(batch.computeLeafHash());
        writer.appendEvents(height, List.of(leaves.getLast()), 1, _ -> 0);
      }
      events.sync();
    }
    Archiver archiver = new Archiver(disk, 2, 1 << 16);
    while (archiver.runStep()) {}
    assertThat(local.listFiles())
        .filteredOn(name -> name.startsWith(EventFile.NAME_PREFIX))
        .hasSize(LOCAL_FILE_COUNT);
    archiveCalls.clear();
  }

  /** Bug 1050. */
  @Test
  void provesTheBatchesOfLocalFilesWithoutTheArchive() {
    leaves
        .subList((FILE_COUNT - LOCAL_FILE_COUNT) * BATCHES_PER_FILE, leaves.size())
        .forEach(this::checkLeaf);

    assertThat(archiveCalls).isEmpty();
  }

  /** Bug 1059: on S3, {@code getSize} is a request, and evicts the object's cached pages. */
  @Test
  void provesArchivedBatchesWithCacheableReadsAlone() {
    leaves.forEach(this::checkLeaf);

    assertThat(archiveCalls.stream().distinct()).containsExactly("read");
  }

  private void checkLeaf(FeedLeaf leaf) {
    EventStore.Reader reader = events.openReader(0, feed);
    long number = leaf.previous().leafCount();
    assertThat(reader.readBatch(number)).isEqualTo(leaf.batch());
    assertThat(reader.proveLeaf(number, feed.leafCount()).computeRoot(leaf.hash()))
        .isEqualTo(feed.computeRoot());
  }
}
