package org.zinnia.tierlog.runtime.state;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.state.RowPage;

/**
 * Finds current pages without a descent of the trie. A page is in one of a few consecutive entries,
 * or absent, so keys that are chosen to collide cost no more than a descent.
 */
final class PageCache {
  /** Enough for the pages of 10 million rows with consecutive keys. */
  private static final int MAX_INDEX_BITS = 17;

  private static final int PROBE_COUNT = 4;

  /** The table grows with the pages, so that it stays in the CPU's cache as long as possible. */
  private int indexBits = 8;

  private @Nullable RowPage[] pages = new RowPage[(1 << indexBits) + PROBE_COUNT];
  private int pageCount;

  /** The slot and the first cache index of each pending prefetch. */
  private final int[] prefetches = new int[128];

  private int prefetchCount;

  /** {@code table} has keys of 8 bytes. */
  @Nullable RowPage findPage(Table table, long key) {
    long tag = RowPage.computeStemTag(table.id(), key);
    int firstIndex = computeFirstIndex(tag);
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      RowPage page = pages[firstIndex + probe];
      if (page != null && page.coversLongKey(tag)) {
        return page;
      }
    }
    return null;
  }

  @Nullable RowPage findPage(Table table, byte[] key) {
    long tag = RowPage.computeStemTag(table.id(), key);
    int firstIndex = computeFirstIndex(tag);
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      RowPage page = pages[firstIndex + probe];
      if (page != null && page.coversKey(tag, key)) {
        return page;
      }
    }
    return null;
  }

  /** Adds a page that is not cached. It may evict another. */
  void addPage(RowPage page) {
    if (indexBits < MAX_INDEX_BITS && 3 * pageCount > 1 << indexBits) {
      @Nullable RowPage[] previous = pages;
      pages = new RowPage[(1 << ++indexBits) + PROBE_COUNT];
      pageCount = 0;
      Arrays.stream(previous).filter(Objects::nonNull).forEach(this::addPage);
    }
    int firstIndex = computeFirstIndex(page.getStemTag());
    if (!replaceEntry(firstIndex, null, page)) {
      pages[firstIndex] = page;
    }
  }

  /** Replaces {@code page} by its copy, or removes it if {@code replacement} is null. */
  void replacePage(RowPage page, @Nullable RowPage replacement) {
    replaceEntry(computeFirstIndex(page.getStemTag()), page, replacement);
  }

  private boolean replaceEntry(
      int firstIndex, @Nullable RowPage expected, @Nullable RowPage replacement) {
    for (int index = firstIndex; index < firstIndex + PROBE_COUNT; index++) {
      if (Objects.equals(expected, pages[index])) {
        pages[index] = replacement;
        pageCount += (replacement == null ? 0 : 1) - (expected == null ? 0 : 1);
        return true;
      }
    }
    return false;
  }

  /** Drops keys beyond the size of the queue. */
  void addPrefetch(Table table, long key) {
    if (prefetchCount < prefetches.length) {
      int firstIndex = computeFirstIndex(RowPage.computeStemTag(table.id(), key));
      prefetches[prefetchCount++] = (firstIndex << Byte.SIZE) | RowPage.getSlot(key);
    }
  }

  /**
   * Java has no prefetch instruction, but the CPU overlaps the misses of a short loop. Each loop
   * follows one more reference. Storing the sum keeps the compiler from removing them.
   */
  void loadPrefetches() {
    int sum = 0;
    for (int index = 0; index < prefetchCount; index++) {
      sum += pages[prefetches[index] >> Byte.SIZE] == null ? 0 : 1;
    }
    for (int index = 0; index < prefetchCount; index++) {
      RowPage page = pages[prefetches[index] >> Byte.SIZE];
      sum += page == null ? 0 : page.getByteCount();
    }
    for (int index = 0; index < prefetchCount; index++) {
      RowPage page = pages[prefetches[index] >> Byte.SIZE];
      sum += page == null ? 0 : page.touchSlot(prefetches[index] & (RowPage.SLOT_COUNT - 1));
    }
    prefetches[0] = sum;
    prefetchCount = 0;
  }

  /** Fibonacci hashing, which spreads consecutive stems evenly. */
  private int computeFirstIndex(long tag) {
    return (int)
        ((Long.rotateRight(tag, Byte.SIZE) * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - indexBits));
  }
}
