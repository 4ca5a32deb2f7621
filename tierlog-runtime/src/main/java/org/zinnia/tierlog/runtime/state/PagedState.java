package org.zinnia.tierlog.runtime.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.state.RowLeaf;
import org.zinnia.tierlog.protocol.state.RowPage;
import org.zinnia.tierlog.runtime.state.TrieNode.Branch;
import org.zinnia.tierlog.runtime.state.TrieNode.Leaf;

/**
 * The state of protocol versions 4 and 5, in the heap. The first write to a page after a snapshot
 * copies the page and its path, and hashing waits for the next snapshot.
 */
final class PagedState implements MerkleState {
  /** About the heap size of a node with its hash, without a page's encoding. */
  private static final int NODE_HEAP_BYTES = 96;

  private final PageCache cache = new PageCache();

  /**
   * By table id: copies that only {@link #cache} has so far. They are linked as late as possible,
   * since their paths cost fewer cache misses together and in key order.
   */
  private final Map<Integer, List<RowPage>> unlinkedPages = new HashMap<>();

  private @Nullable TrieNode root;

  PagedState(PagedSnapshot snapshot) {
    root = snapshot.getRoot();
  }

  @Override
  public byte @Nullable [] getValue(Table table, byte[] key) {
    table.checkKey(key);
    RowPage page = findPage(table, key);
    return page == null ? null : page.getValue(RowPage.getSlot(key));
  }

  @Override
  public @Nullable ByteBuffer viewValue(Table table, byte[] key) {
    table.checkKey(key);
    RowPage page = findPage(table, key);
    return page == null ? null : page.viewValue(RowPage.getSlot(key));
  }

  @Override
  public RowLeaf.@Nullable Entry replaceRow(
      Table table, byte[] key, byte @Nullable [] value, OwnerRule rule) {
    byte[] previous = replaceValue(table, key, value);
    return previous == null ? null : new RowLeaf.Entry(key, previous, RowLeaf.NO_OWNER);
  }

  @Override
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
      root = PageTrie.insertPage(linkPages(table), page);
      cache.addPage(page);
    } else if (page.isFrozen()) {
      page = copyPage(table, page);
    }
    if (value != null) {
      page.putValue(slot, value);
    } else {
      page.removeValue(slot);
      if (page.isEmpty()) {
        root = PageTrie.removePage(Objects.requireNonNull(linkPages(table)), page.getStem());
        cache.replacePage(page, null);
      }
    }
    return previous;
  }

  @Override
  public long getLong(Table table, long key, long defaultValue) {
    RowPage page = table.keyBytes() == Long.BYTES ? cache.findPage(table, key) : null;
    if (page != null) {
      int offset = page.findCompactOffset(RowPage.getSlot(key));
      if (offset >= 0) {
        return page.getCompactLong(offset);
      }
      if (!page.hasRow(RowPage.getSlot(key))) {
        return defaultValue;
      }
    }
    byte[] value = getValue(table, LongCodec.encodeKey(key));
    return value == null ? defaultValue : LongCodec.decodeValue(value);
  }

  @Override
  public long tryReplaceLong(Table table, long key, long value) {
    RowPage page = table.keyBytes() == Long.BYTES ? cache.findPage(table, key) : null;
    int offset = page == null ? -1 : page.findCompactOffset(RowPage.getSlot(key));
    if (page == null || offset < 0 || !LongCodec.isCompact(value)) {
      return NOT_REPLACED;
    }
    if (page.isFrozen()) {
      page = copyPage(table, page);
    }
    long previous = page.getCompactLong(offset);
    page.setCompactLong(offset, value);
    return previous;
  }

  @Override
  public boolean tryMoveAmount(Table table, long sourceKey, long targetKey, long amount) {
    RowPage source = findPage(table, sourceKey);
    RowPage target = findPage(table, targetKey);
    if (source == null || target == null || sourceKey == targetKey) {
      return false;
    }
    int sourceOffset = source.findCompactOffset(RowPage.getSlot(sourceKey));
    int targetOffset = target.findCompactOffset(RowPage.getSlot(targetKey));
    if (sourceOffset < 0 || targetOffset < 0) {
      return false;
    }
    long sourceValue = source.getCompactLong(sourceOffset);
    long targetValue = target.getCompactLong(targetOffset);
    if (sourceValue < amount || targetValue < 0 || !LongCodec.isCompact(targetValue + amount)) {
      return false;
    }
    if (source.isFrozen()) {
      source = copyPage(table, source);
    }
    if (source.getStemTag() == target.getStemTag()) {
      target = source;
    } else if (target.isFrozen()) {
      target = copyPage(table, target);
    }
    source.setCompactLong(sourceOffset, sourceValue - amount);
    target.setCompactLong(targetOffset, targetValue + amount);
    return true;
  }

  @Override
  public void addPrefetch(Table table, long key) {
    cache.addPrefetch(table, key);
  }

  @Override
  public void loadPrefetches() {
    cache.loadPrefetches();
  }

  @Override
  public List<Row> listRows(Query query, int maxCount) {
    Checks.checkRange("maxCount", maxCount, 0, Integer.MAX_VALUE);
    byte[] lastStem = RowPage.createStem(query.getTable(), query.getLastKey());
    List<Row> rows = new ArrayList<>();
    PageTrie.visitPagesFrom(
        linkPages(query.getTable()),
        RowPage.createStem(query.getTable(), query.getFirstKey()),
        page -> {
          page.collectRows(query, maxCount, rows);
          return rows.size() < maxCount && page.compareStem(lastStem) < 0;
        });
    return rows;
  }

  @Override
  public StateSnapshot createSnapshot() {
    unlinkedPages.values().forEach(this::replacePages);
    return new PagedSnapshot(root, root == null ? 0 : countMutableBytes(root));
  }

  @Override
  public StateSnapshot createFinalSnapshot() {
    return createSnapshot();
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

  /** Brings the trie's pages of {@code table} up to date, and returns its root. */
  private @Nullable TrieNode linkPages(Table table) {
    List<RowPage> pages = unlinkedPages.get(table.id());
    if (pages != null) {
      replacePages(pages);
    }
    return root;
  }

  private void replacePages(List<RowPage> pages) {
    pages.sort((first, second) -> Long.compare(first.getStemTag(), second.getStemTag()));
    for (RowPage page : pages) {
      root = PageTrie.replacePage(Objects.requireNonNull(root), page);
    }
    pages.clear();
  }

  private RowPage copyPage(Table table, RowPage frozen) {
    RowPage page = frozen.copy();
    unlinkedPages.computeIfAbsent(table.id(), _ -> new ArrayList<>()).add(page);
    cache.replacePage(frozen, page);
    return page;
  }

  private @Nullable RowPage findPage(Table table, long key) {
    RowPage page = cache.findPage(table, key);
    return page == null ? findPage(table, LongCodec.encodeKey(key)) : page;
  }

  private @Nullable RowPage findPage(Table table, byte[] key) {
    RowPage page = cache.findPage(table, key);
    if (page == null) {
      page = PageTrie.findPage(linkPages(table), RowPage.createStem(table, key));
      if (page != null) {
        cache.addPage(page);
      }
    }
    return page;
  }
}
