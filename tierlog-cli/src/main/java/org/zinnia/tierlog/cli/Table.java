package org.zinnia.tierlog.cli;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.PrintableText;

/** Text in left-aligned columns. A null cell is a dash. */
public final class Table {
  private final List<List<String>> rows = new ArrayList<>();

  public Table(String... headings) {
    rows.add(List.of(headings));
  }

  public void addRow(@Nullable Object... cells) {
    rows.add(
        Arrays.stream(cells)
            .map(cell -> PrintableText.escapeLine(Objects.toString(cell, "-")))
            .toList());
  }

  public String formatText() {
    String rowFormat =
        IntStream.range(0, rows.getFirst().size())
            .mapToObj(column -> "%-" + getWidth(column) + "s")
            .collect(Collectors.joining("  "));
    return rows.stream()
        .map(row -> rowFormat.formatted(row.toArray()).stripTrailing() + "\n")
        .collect(Collectors.joining());
  }

  private int getWidth(int column) {
    return rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow();
  }
}
