package org.zinnia.tierlog.cli;

import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.json.Json;
import tools.jackson.core.JsonGenerator;

/** Prints records as they arrive: as CSV, or as an array within one JSON document. */
final class RecordWriter {
  private final PrintWriter out;
  private final @Nullable JsonGenerator json;
  private final List<String> columns;

  RecordWriter(Output output, String arrayName, String... columns) {
    this.out = output.getOut();
    this.columns = List.of(columns);
    this.json = output.isJson ? Json.MAPPER.createGenerator(out) : null;
    if (json == null) {
      out.println(String.join(",", columns));
    } else {
      json.writeStartObject().writeArrayPropertyStart(arrayName);
    }
  }

  /** Each value is a number, null, or text that needs no quoting in CSV. */
  void writeRecord(@Nullable Object... values) {
    if (json == null) {
      out.append(
              Arrays.stream(values)
                  .map(value -> Objects.toString(value, ""))
                  .collect(Collectors.joining(",")))
          .append('\n');
      return;
    }
    json.writeStartObject();
    for (int index = 0; index < values.length; index++) {
      json.writePOJOProperty(columns.get(index), values[index]);
    }
    json.writeEndObject();
  }

  /** Returns false once standard output is closed. */
  boolean flushRecords() {
    if (json != null) {
      json.flush();
    }
    return !Output.hasWriteFailed(out);
  }

  /** Completes the JSON document with {@code fields}. A failed read leaves it incomplete. */
  void finishDocument(Map<String, ?> fields) {
    if (json != null) {
      json.writeEndArray();
      new TreeMap<>(fields).forEach(json::writePOJOProperty);
      json.writeEndObject().writeRaw('\n');
    }
    flushRecords();
  }
}
