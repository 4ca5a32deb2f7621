package org.zinnia.tierlog.lab.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

class InjectedIndexDamageTest {
  private static final String FILE_NAME = "heights.index";
  private static final int ENTRY_BYTES = 28;

  private final MemoryDisk disk = new MemoryDisk();
  private final InjectedIndexDamage damage = new InjectedIndexDamage();

  @Test
  void explainsEachChangedEntryOnceAndNoOtherEntry() {
    disk.openFile(FILE_NAME).write(0, List.of(Bytes.wrap(new byte[4 * ENTRY_BYTES])));
    damage.applyDamage(
        disk,
        _ -> {
          disk.flipByte(FILE_NAME, ENTRY_BYTES);
          disk.flipByte(FILE_NAME, 4 * ENTRY_BYTES - 1);
        });

    assertThat(tryExplainEntry("8-" + FILE_NAME, 1)).isFalse();
    assertThat(List.of(0, 1, 1, 2, 3, 3))
        .map(index -> tryExplainEntry(FILE_NAME, index))
        .containsExactly(false, true, false, false, true, false);
  }

  private boolean tryExplainEntry(String fileName, long index) {
    return damage.tryExplainError(
        disk,
        new DamagedStoreException(
            "an entry of " + fileName + " is damaged", fileName, index * ENTRY_BYTES, ENTRY_BYTES));
  }
}
