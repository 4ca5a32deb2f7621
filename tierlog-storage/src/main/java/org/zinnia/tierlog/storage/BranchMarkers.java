package org.zinnia.tierlog.storage;

import java.util.HexFormat;
import java.util.List;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Shows a data directory that another copy of it has replaced parts in their common archive. The
 * entries of such a part have valid checksums, and the other copy's positions. So a copy archives a
 * file with a new random name before it replaces a part, and keeps the names that it has seen.
 */
record BranchMarkers(Disk local) {
  private static final String NAME_PREFIX = "branch-";

  static List<String> listNames(FileSource files) {
    return files.listFiles().stream()
        .filter(name -> name.matches(NAME_PREFIX + "[0-9a-f]{16}"))
        .toList();
  }

  void createMarker() {
    writeMarker(NAME_PREFIX + HexFormat.of().toHexDigits(local.drawSecret()));
  }

  /**
   * Returns false if the directory has all of {@code archivedNames}. Otherwise the next opening
   * rebuilds the indexes, which in turn replaces the other copy's parts.
   */
  boolean requestRebuildIfUnknown(List<String> archivedNames) {
    if (archivedNames.stream().allMatch(local::hasFile)) {
      return false;
    }
    VerifyFlag.setDurably(local);
    createMarker();
    adoptMarkers(archivedNames);
    return true;
  }

  void adoptMarkers(List<String> archivedNames) {
    archivedNames.stream().filter(name -> !local.hasFile(name)).forEach(this::writeMarker);
  }

  /** An upload needs at least one byte. */
  private void writeMarker(String name) {
    ChunkFile file = new ChunkFile(local, name);
    file.writeDraft(List.of(Bytes.EMPTY));
    file.publishDraft();
  }
}
