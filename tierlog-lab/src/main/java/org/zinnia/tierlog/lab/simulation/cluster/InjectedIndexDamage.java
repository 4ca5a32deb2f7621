package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** The bytes of index files that a fault has changed, which only a read of them discovers. */
final class InjectedIndexDamage {
  private record ChangedByte(String fileName, int offset, Bytes value) {}

  private final List<ChangedByte> changedBytes = new ArrayList<>();

  /** Runs {@code damage}, and records each byte that it has changed in an index file. */
  void applyDamage(MemoryDisk disk, Consumer<MemoryDisk> damage) {
    Map<String, Bytes> originals = readIndexes(disk);
    damage.accept(disk);
    readIndexes(disk)
        .forEach(
            (name, content) -> {
              Bytes original = originals.getOrDefault(name, content);
              int length = Math.min(original.getLength(), content.getLength());
              for (int offset = 0; offset < length; offset++) {
                if (content.getByte(offset) != original.getByte(offset)) {
                  changedBytes.add(new ChangedByte(name, offset, content.slice(offset, 1)));
                }
              }
            });
  }

  /** Returns true, once for each change, if the entry of {@code error} still has a changed byte. */
  boolean tryExplainError(MemoryDisk disk, DamagedStoreException error) {
    return changedBytes.removeIf(
        changed ->
            error.coversByte(changed.fileName(), changed.offset())
                && disk.read(changed.fileName(), changed.offset(), 1).equals(changed.value()));
  }

  private static Map<String, Bytes> readIndexes(MemoryDisk disk) {
    return disk.listFiles().stream()
        .filter(name -> name.endsWith(".index"))
        .collect(
            Collectors.toMap(
                name -> name,
                name -> Bytes.wrap(disk.read(name, 0, (int) disk.getSize(name)).toArray())));
  }
}
