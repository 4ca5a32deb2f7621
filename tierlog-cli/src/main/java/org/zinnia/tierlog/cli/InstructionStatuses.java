package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.SmallFiles;

/** The result of {@code read --ids}. */
record InstructionStatuses(List<Row> instructions) {
  private static final int MAX_FILE_BYTES = 16 << 20;

  /** {@code index} and {@code outcome} are null if the instruction is not in the log. */
  record Row(String id, @Nullable Long index, @Nullable String outcome) {}

  static InstructionStatuses readStatuses(TierlogClient client, Path idFile) throws IOException {
    List<InstructionId> ids = readIds(idFile);
    List<OptionalLong> indexes = client.findIndexes(ids).join();
    Iterator<OutcomeCode> outcomes =
        client
            .getOutcomeCodes(indexes.stream().flatMapToLong(OptionalLong::stream).boxed().toList())
            .join()
            .iterator();
    List<Row> rows = new ArrayList<>();
    for (OptionalLong index : indexes) {
      String id = ids.get(rows.size()).toString();
      rows.add(
          index.isEmpty()
              ? new Row(id, null, null)
              : new Row(id, index.getAsLong(), outcomes.next().name()));
    }
    return new InstructionStatuses(rows);
  }

  private static List<InstructionId> readIds(Path file) throws IOException {
    List<String> lines =
        SmallFiles.readText(file, "identifier file", MAX_FILE_BYTES).lines().toList();
    List<InstructionId> ids = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      try {
        if (!lines.get(index).isBlank()) {
          ids.add(InstructionId.parse(lines.get(index).strip()));
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "identifier file %s, line %d: %s".formatted(file, index + 1, e.getMessage()), e);
      }
    }
    return ids;
  }

  String formatCsv() {
    return instructions.stream()
        .map(
            row ->
                String.join(
                    ",",
                    row.id(),
                    Objects.toString(row.index(), ""),
                    Objects.toString(row.outcome(), "")))
        .collect(Collectors.joining("\n", "id,index,outcome\n", ""));
  }
}
