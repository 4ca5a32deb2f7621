package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.Proven;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.state.QueryResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog query}. */
@Command(
    name = "query",
    sortOptions = false,
    description =
        "Read verified rows of a table of the application, or without --table its schema.")
final class QueryCommand implements Callable<Integer> {
  @Mixin ClientOptions clientOptions = new ClientOptions();
  @Mixin Output output = new Output();

  @Option(names = "--table", paramLabel = "NAME", description = "The table to read.")
  @Nullable String tableName;

  @Option(
      names = "--prefix",
      paramLabel = "HEX",
      description = "Read only the rows whose keys start with these bytes.")
  String keyPrefix = "";

  @Option(
      names = "--long-values",
      description =
          "Print each value as the number that putLong has stored, instead of in hexadecimal.")
  boolean hasLongValues;

  @Override
  public Integer call() throws IOException {
    byte[] prefix = InstructionFiles.parseHex("--prefix", keyPrefix).toArray();
    Checks.checkArgument(
        tableName != null || (prefix.length == 0 && !hasLongValues),
        "--prefix and --long-values need --table");
    try (ClientContext context = clientOptions.createContext()) {
      TierlogClient client = clientOptions.newClient(context).setStreams(0, 0).connect().join();
      long term = context.getVerifier().getLatestTerm();
      Schema schema = client.getSchema().join();
      if (tableName == null) {
        output.printResult(schema, () -> formatSchema(schema));
      } else {
        printRows(
            client,
            Query.selectPrefix(findTable(schema), prefix),
            () ->
                Checks.checkState(
                    context.getVerifier().getLatestTerm() == term,
                    "a recovery plan has resumed the log, so earlier rows may be of a discarded state; repeat the query"));
      }
    }
    return ExitCodes.SUCCESS;
  }

  private Table findTable(Schema schema) {
    return schema.tables().stream()
        .filter(table -> table.name().equalsIgnoreCase(tableName))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "--table is \"%s\", expected one of %s"
                        .formatted(tableName, schema.tables().stream().map(Table::name).toList())));
  }

  /** A large range takes several answers, so each row has the log size of its own. */
  private void printRows(TierlogClient client, Query query, Runnable termCheck) {
    RecordWriter writer = new RecordWriter(output, "rows", "key", "value", "log_size");
    for (Query next = query; next != null && writer.flushRecords(); ) {
      Proven<QueryResult> answer = client.queryState(next).join();
      termCheck.run();
      for (Row row : answer.value().rows()) {
        writer.writeRecord(
            Bytes.wrap(row.getKey()).toHex(),
            hasLongValues
                ? LongCodec.decodeValue(row.getValue())
                : Bytes.wrap(row.getValue()).toHex(),
            answer.logSize());
      }
      next = answer.value().remainder();
    }
    writer.finishDocument(Map.of());
  }

  private static String formatSchema(Schema schema) {
    List<String> lines = new ArrayList<>();
    schema
        .outcomes()
        .forEach(
            outcome ->
                lines.add(
                    "%s %d %s"
                        .formatted(
                            outcome.isRejection() ? "rejection" : "success",
                            outcome.code(),
                            outcome.name())));
    schema.eventTypes().forEach(type -> lines.add("event %d %s".formatted(type.id(), type.name())));
    schema
        .tables()
        .forEach(
            table ->
                lines.add(
                    "table %d %s, with keys of %d bytes"
                        .formatted(table.id(), table.name(), table.keyBytes())));
    return String.join("\n", lines);
  }
}
