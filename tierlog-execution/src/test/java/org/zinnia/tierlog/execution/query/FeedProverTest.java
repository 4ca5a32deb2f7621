package org.zinnia.tierlog.execution.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.port.EventStore;
import org.zinnia.tierlog.core.port.FastReads;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedHead;

class FeedProverTest {
  private static final int BATCH_COUNT = 20;
  private static final int FIRST_LOCAL_BATCH = 14;

  /** Bug 1184: the search read an archived batch below the first one of the page. */
  @Test
  void readsTheArchiveOnlyForAnArchivedBatch() {
    AtomicInteger archiveReadCount = new AtomicInteger();
    EventStore.Reader reader =
        new EventStore.Reader() {
          @Override
          public FeedBatch readBatch(long number) {
            if (number < FIRST_LOCAL_BATCH) {
              FastReads.checkSlowReadAllowed();
              archiveReadCount.incrementAndGet();
            }
            return new FeedBatch(0, 0, 10 * number, 10 * (number + 1), Bytes.EMPTY);
          }

          @Override
          public Hash getNode(int level, long index) {
            throw new UnsupportedOperationException();
          }
        };
    MerkleAccumulator feed = MerkleAccumulator.EMPTY;
    for (int count = 0; count < BATCH_COUNT; count++) {
      feed = feed.appendLeaf(Hash.ZERO);
    }

    for (long index = 10 * BATCH_COUNT - 1; index >= 0; index--) {
      assertThat(FeedProver.findBatch(reader, new FeedHead(feed, 10 * BATCH_COUNT), index))
          .isEqualTo(index / 10);
      assertThat(archiveReadCount.get() > 0)
          .as("archive read at index %d", index)
          .isEqualTo(index / 10 < FIRST_LOCAL_BATCH);
    }
  }
}
