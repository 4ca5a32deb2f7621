package org.zinnia.tierlog.runtime.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.state.RowPage;
import org.zinnia.tierlog.runtime.state.TrieNode.Branch;
import org.zinnia.tierlog.runtime.state.TrieNode.Leaf;

/**
 * The current rows of all tables. The first write to a page after a snapshot copies the page and
 * its path, and hashing waits for the next snapshot. One thread makes every call.
 */
public final class MerkleState {
  /** A result of {@link #tryReplaceLong} that is not a compact value. */
  public static final long NOT_REPLACED = Long.MIN_VALUE;

  /** About the heap size of a node with its hash, without a page's encoding. */
  private static final int NODE_HEAP_BYTES = 96;

  private final PageCache cache = new PageCache();

  /**
   * Copies that only {@link #cache} has so far. In key order, their paths cost fewer cache misses.
   */
  private final List<RowPage> unlinkedPages = new ArrayList<>();

  private @Nullable TrieNode root;

  /** Continues from {@code snapshot}, which stays unchanged. */
  public MerkleState(StateSnapshot snapshot) {
    root = snapshot.getRoot();
  }

  /** Returns a copy of the value of {@code key}, or null if there is none. */
  public byte @Nullable [] getValue(Table table, byte[] key) {
    table.checkKey(key);
    RowPage page = findPage(table, key);
    return page == null ? null : page.getValue(RowPage.getSlot(key));
  }

  /** Sets the value of {@code key}, and returns the previous one. Null stands for no value. */
  public byte @Nullable [] replaceValue(Table table, byte[] key, byte @Nullable [] value) {
    table.checkKey(key);
    int slot = RowPage.getSlot(key);
    RowPage page = findPage(table, key);
    byte[] previous = page == null ? null : page.getValue(slot);
    if (value != null) {
      Checks.checkRange("value size in bytes", value.length, 0, State.MAX_VALUE_BYTES);
    } else if (previous == null) {
      return null;
    }
    if (page == null) {
      page = RowPage.createEmpty(RowPage.createStem(table, key));
      root = PageTrie.insertPage(linkPages(), page);
      cache.addPage(page);
    } else if (page.isFrozen()) {
      page = copyPage(page);
    }
    if (value != null) {
      page.putValue(slot, value);
    } else {
      page.removeValue(slot);
      if (page.isEmpty()) {
        root = PageTrie.removePage(Objects.requireNonNull(linkPages()), page.getStem());
        cache.replacePage(page, null);
      }
    }
    return previous;
  }

  /** See {@link State#getLong}. */
  public long getLong(Table table, long key, long defaultValue) {
    RowPage page = table.keyBytes() == Long.BYTES ? cache.findPage(table, key) : null;
    if (page != null && page.hasCompactLong(RowPage.getSlot(key))) {
      return page.getCompactLong(RowPage.getSlot(key));
    }
    if (page != null && !page.hasRow(RowPage.getSlot(key))) {
      return defaultValue;
    }
    byte[] value = getValue(table, LongCodec.encodeKey(key));
    return value == null ? defaultValue : LongCodec.decodeValue(value);
  }

  /**
   * Replaces a cached compact value by a compact value in place, and returns the previous one. In
   * any other case it returns {@link #NOT_REPLACED}, and the caller uses {@link #replaceValue}.
   */
  public long tryReplaceLong(Table table, long key, long value) {
    RowPage page = findCompactPage(table, key);
    if (page == null || !LongCodec.isCompact(value)) {
      return NOT_REPLACED;
    }
    if (page.isFrozen()) {
      page = copyPage(page);
    }
    long previous = page.getCompactLong(RowPage.getSlot(key));
    page.setCompactLong(RowPage.getSlot(key), value);
    return previous;
  }

  /** Schedules {@code key} for {@link #loadPrefetches}. */
  public void addPrefetch(Table table, long key) {
    cache.addPrefetch(table, key);
  }

  /** Loads the scheduled rows into the CPU's caches. */
  public void loadPrefetches() {
    cache.loadPrefetches();
  }

  /** Returns the first {@code maxCount} rows that match {@code query}, in key order. */
  public List<Row> listRows(Query query, int maxCount) {
    Checks.checkRange("maxCount", maxCount, 0, Integer.MAX_VALUE);
    byte[] lastStem = RowPage.createStem(query.getTable(), query.getLastKey());
    List<Row> rows = new ArrayList<>();
    PageTrie.visitPagesFrom(
        linkPages(),
        RowPage.createStem(query.getTable(), query.getFirstKey()),
        page -> {
          page.collectRows(query, maxCount, rows);
          return rows.size() < maxCount && page.compareStem(lastStem) < 0;
        });
    return rows;
  }

  /** Captures the current rows, at a cost proportional to the pages changed since the last call. */
  public StateSnapshot createSnapshot() {
    linkPages();
    return new StateSnapshot(root, root == null ? 0 : countMutableBytes(root));
  }

  private static long countMutableBytes(TrieNode node) {
    return switch (node) {
      case Leaf(RowPage page) -> page.isFrozen() ? 0 : NODE_HEAP_BYTES + page.getByteCount();
      case Branch branch when branch.isFrozen() -> 0;
      case Branch branch ->
          NODE_HEAP_BYTES
              + countMutableBytes(branch.getChild(false))
              + countMutableBytes(branch.getChild(true));
    };
  }

  /** Brings the trie up to date, and returns its root. */
  private @Nullable TrieNode linkPages() {
    if (!unlinkedPages.isEmpty()) {
      unlinkedPages.sort(Comparator.comparingLong(RowPage::getStemTag));
      for (RowPage page : unlinkedPages) {
        root = PageTrie.replacePage(Objects.requireNonNull(root), page);
      }
      unlinkedPages.clear();
    }
    return root;
  }

  private RowPage copyPage(RowPage frozen) {
    RowPage page = frozen.copy();
    unlinkedPages.add(page);
    cache.replacePage(frozen, page);
    return page;
  }

  /** Returns the page of {@code key} if it is cached and the value is compact, or else null. */
  private @Nullable RowPage findCompactPage(Table table, long key) {
    RowPage page = table.keyBytes() == Long.BYTES ? cache.findPage(table, key) : null;
    return page != null && page.hasCompactLong(RowPage.getSlot(key)) ? page : null;
  }

  private @Nullable RowPage findPage(Table table, byte[] key) {
    RowPage page = cache.findPage(table, key);
    if (page == null) {
      page = PageTrie.findPage(linkPages(), RowPage.createStem(table, key));
      if (page != null) {
        cache.addPage(page);
      }
    }
    return page;
  }
}
