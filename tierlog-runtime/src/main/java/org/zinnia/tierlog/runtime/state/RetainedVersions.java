package org.zinnia.tierlog.runtime.state;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Frees each replaced node when the last snapshot that has it is released. The latest such snapshot
 * lists the node, and hands it to the one before. So a snapshot that is held for long retains its
 * own nodes, and none of the later versions. Only the writing thread makes calls.
 */
final class RetainedVersions {
  /** A node, the version that created it, and its number of lines. */
  private static final int ENTRY_INTS = 3;

  /** Keeps each array cheap for the collector to copy. */
  private static final int MAX_BLOCK_INTS = ENTRY_INTS << 12;

  private static final class Version {
    final int number;
    final WeakReference<TreeSnapshot> snapshot;
    final List<int[]> fullBlocks = new ArrayList<>();
    int[] entries = new int[0];
    int intCount;

    Version(int number, TreeSnapshot snapshot) {
      this.number = number;
      this.snapshot = new WeakReference<>(snapshot);
    }

    boolean isReleased() {
      TreeSnapshot reachable = snapshot.get();
      return reachable == null || reachable.isReleased();
    }

    void addEntry(int node, int createdVersion, int lineCount) {
      if (intCount == MAX_BLOCK_INTS) {
        fullBlocks.add(entries);
        entries = new int[MAX_BLOCK_INTS];
        intCount = 0;
      } else if (intCount == entries.length) {
        entries = Arrays.copyOf(entries, Math.max(16 * ENTRY_INTS, 4 * intCount));
      }
      entries[intCount++] = node;
      entries[intCount++] = createdVersion;
      entries[intCount++] = lineCount;
    }
  }

  private final LineAllocator allocator;
  private List<Version> versions = List.of();
  private @Nullable Version latest;

  RetainedVersions(LineAllocator allocator) {
    this.allocator = allocator;
  }

  /** Also frees the nodes of the snapshots that have been released since the last call. */
  void addVersion(int number, TreeSnapshot snapshot) {
    List<Version> retained = new ArrayList<>(versions.size() + 1);
    latest = null;
    for (Version version : versions) {
      if (version.isReleased()) {
        version.fullBlocks.forEach(block -> discardNodes(block, block.length));
        discardNodes(version.entries, version.intCount);
      } else {
        retained.add(version);
        latest = version;
      }
    }
    latest = new Version(number, snapshot);
    retained.add(latest);
    versions = retained;
  }

  private void discardNodes(int[] entries, int intCount) {
    for (int index = 0; index < intCount; index += ENTRY_INTS) {
      discardNode(entries[index], entries[index + 1], entries[index + 2]);
    }
  }

  void discardNode(int node, int createdVersion, int lineCount) {
    if (latest == null || latest.number < createdVersion) {
      allocator.freeLines(node, lineCount);
    } else {
      latest.addEntry(node, createdVersion, lineCount);
    }
  }
}
