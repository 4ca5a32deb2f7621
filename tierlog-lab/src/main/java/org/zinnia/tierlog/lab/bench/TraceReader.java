package org.zinnia.tierlog.lab.bench;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.dataformat.csv.CsvMapper;

/**
 * Parses a trace one row at a time. The header may have any letter case, column order and extra
 * columns; blank rows are skipped.
 */
final class TraceReader implements AutoCloseable {
  private static final List<String> COLUMNS =
      List.of("offset_us", "member", "payload_bytes", "key");
  private static final int OFFSET = 0;
  private static final int MEMBER = 1;
  private static final int PAYLOAD_BYTES = 2;
  private static final int KEY = 3;
  private static final int MAX_FIELDS = 1024;
  private static final int MAX_QUOTED_CHARS = 80;
  private static final CsvMapper MAPPER = new CsvMapper();

  private final Path file;
  private final int memberCount;
  private final JsonParser parser;
  private final List<String> fields = new ArrayList<>();
  private List<String> header = List.of();

  /** The position in a row of each of {@link #COLUMNS}. */
  private int[] positions = {};

  private long line = 1;
  private long previousOffsetUs;

  TraceReader(Path file, int memberCount) throws IOException {
    this.file = file;
    this.memberCount = memberCount;
    parser = MAPPER.createParser(Files.newInputStream(file));
  }

  /**
   * Returns the next row, or null after the last.
   *
   * @throws IllegalArgumentException naming the line and the cause
   */
  @Nullable TraceRow readRow() {
    try {
      if (header.isEmpty() && readFields()) {
        parseHeader();
      }
      return readFields() ? parseRow() : null;
    } catch (JacksonException e) {
      throw new IllegalArgumentException(
          file + " line " + line + ": invalid CSV: " + e.getOriginalMessage(), e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + " line " + line + ": " + e.getMessage(), e);
    }
  }

  /** Reads the next record that is not blank. Returns false at the end of the file. */
  private boolean readFields() {
    while (parser.nextToken() == JsonToken.START_ARRAY) {
      line = parser.currentLocation().getLineNr();
      fields.clear();
      boolean isBlank = true;
      while (parser.nextToken() == JsonToken.VALUE_STRING) {
        fields.add(parser.getString().strip());
        isBlank &= fields.getLast().isEmpty();
        Checks.checkRange("number of fields", fields.size(), 0, MAX_FIELDS);
      }
      if (!isBlank) {
        return true;
      }
    }
    return false;
  }

  private void parseHeader() {
    header = fields.stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
    positions = COLUMNS.stream().mapToInt(header::indexOf).toArray();
    for (String column : COLUMNS) {
      Checks.checkArgument(
          header.contains(column),
          "the header %s has no column %s; expected the comma-separated header %s",
          quoteText(String.join(",", fields)),
          column,
          String.join(",", COLUMNS));
      Checks.checkArgument(
          header.indexOf(column) == header.lastIndexOf(column),
          "the header repeats the column %s",
          column);
    }
  }

  private TraceRow parseRow() {
    for (int i = header.size(); i < fields.size(); i++) {
      Checks.checkArgument(
          fields.get(i).isEmpty(),
          "the row has %d fields, but the header has %d",
          fields.size(),
          header.size());
    }
    long offsetUs = parseField(OFFSET, 0, TraceRow.MAX_OFFSET_US);
    if (offsetUs < previousOffsetUs) {
      throw new IllegalArgumentException(
          "offset_us is %d, less than the previous row's %d; sort the trace by offset_us"
              .formatted(offsetUs, previousOffsetUs));
    }
    previousOffsetUs = offsetUs;
    return new TraceRow(
        offsetUs,
        (int) parseField(MEMBER, 0, memberCount - 1),
        (int) parseField(PAYLOAD_BYTES, TraceRow.MIN_PAYLOAD_BYTES, Limits.MAX_INSTRUCTION_BYTES),
        parseField(KEY, Long.MIN_VALUE, Long.MAX_VALUE));
  }

  private long parseField(int columnIndex, long minimum, long maximum) {
    String column = COLUMNS.get(columnIndex);
    int position = positions[columnIndex];
    String text = position < fields.size() ? fields.get(position) : "";
    try {
      long value = parseInteger(text, columnIndex != KEY);
      Checks.checkRange(column, value, minimum, maximum);
      return value;
    } catch (NumberFormatException | ArithmeticException e) {
      throw new IllegalArgumentException(
          column
              + " is "
              + (text.isEmpty() ? "missing" : quoteText(text))
              + ", expected a 64-bit integer",
          e);
    }
  }

  /**
   * Also accepts whole numbers such as {@code 400.0}. A spreadsheet rounds a long number when it
   * writes an exponent, which would merge distinct keys.
   */
  private static long parseInteger(String text, boolean isRoundingAllowed) {
    Long plainValue = Longs.tryParse(text);
    if (plainValue != null) {
      return plainValue;
    }
    Checks.checkRange("field length", text.length(), 0, MAX_QUOTED_CHARS);
    BigDecimal value = new BigDecimal(text);
    Checks.checkArgument(
        isRoundingAllowed || value.scale() >= 0,
        "%s may have been rounded; write all its digits",
        text);
    return value.longValueExact();
  }

  private static String quoteText(String text) {
    String prefix =
        text.length() > MAX_QUOTED_CHARS ? text.substring(0, MAX_QUOTED_CHARS) + "..." : text;
    return '"' + prefix.replace("\t", "\\t").replaceAll("\\p{Cc}", "?") + '"';
  }

  @Override
  public void close() {
    parser.close();
  }
}
