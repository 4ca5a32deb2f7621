package org.zinnia.tierlog.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.StatementBound;
import org.zinnia.tierlog.client.StatementReader;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.json.Json;
import org.zinnia.tierlog.protocol.proof.ApplicationHistory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.core.JsonGenerator;

/**
 * {@code tierlog statement}. It prints each payment as it is read, so memory does not grow with
 * them.
 */
@Command(
    name = "statement",
    sortOptions = false,
    description =
        "Print the member's certified balances as of a time or index, and the payments before.")
final class StatementCommand implements Callable<Integer> {
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record AccountRow(String account, long opening, long closing, @Nullable String currency) {
    static final String CSV_HEADER = "account,opening,closing";

    String formatCsv(boolean hasCurrencies) {
      return account
          + ","
          + opening
          + ","
          + closing
          + (hasCurrencies ? "," + Objects.toString(currency, "") : "");
    }
  }

  @Mixin ClientOptions clientOptions = new ClientOptions();
  @Mixin Output output = new Output();

  @Option(
      names = "--as-of",
      paramLabel = "INDEX|TIME",
      description =
          "Close below this index, or after the last block up to this ISO 8601 time (default: now).")
  @Nullable String end;

  @Option(
      names = "--since",
      paramLabel = "INDEX|TIME",
      description = "Open there, and list the payments since (default: --as-of).")
  @Nullable String start;

  @Override
  public Integer call() throws IOException {
    try (ClientContext context = clientOptions.createContext()) {
      TierlogClient client = clientOptions.newClient(context).setStreams(0, 0).connect().join();
      long term = context.getEpochs().getLatestTerm();
      StatementBound asOf =
          end == null
              ? StatementBound.createAtPresent(client.getFloor())
              : StatementReader.resolveBound(client, clientOptions.member, "--as-of", end);
      StatementBound since =
          start == null
              ? asOf
              : StatementReader.resolveBound(client, clientOptions.member, "--since", start);
      Checks.checkRange("index of --as-of", asOf.index(), 0, client.getFloor());
      Checks.checkRange("index of --since", since.index(), 0, asOf.index());
      if (output.isJson) {
        printJson(client, since, asOf, term);
      } else {

        printCsv(
            client, since, asOf, ApplicationHistory.create(context.getEpochs()).hasHadSettings());
      }
      output.getOut().flush();
      return ExitCodes.SUCCESS;
    }
  }

  /** A ledger without settings has one currency and no legs, and its rows have no such columns. */
  private void printCsv(
      TierlogClient client, StatementBound since, StatementBound asOf, boolean hasCurrencies) {
    PrintWriter out = output.getOut();
    out.println(hasCurrencies ? StatementRow.CSV_HEADER : StatementRow.SHORT_CSV_HEADER);
    Stream<AccountRow> accounts =
        readRows(client, since, asOf, row -> out.append(row.formatCsv(hasCurrencies)).append('\n'));
    out.println();
    out.println(AccountRow.CSV_HEADER + (hasCurrencies ? ",currency" : ""));
    accounts.forEach(row -> out.append(row.formatCsv(hasCurrencies)).append('\n'));
  }

  /** The generator is not closed, since that would complete the document after a failed read. */
  private void printJson(
      TierlogClient client, StatementBound since, StatementBound asOf, long term) {
    JsonGenerator json = Json.MAPPER.createGenerator(output.getOut());
    json.writeStartObject()
        .writeNumberProperty("first_index", since.index())
        .writeNumberProperty("end_index", asOf.index())
        .writeNumberProperty("term", term)
        .writeArrayPropertyStart("payments");
    Stream<AccountRow> accounts = readRows(client, since, asOf, json::writePOJO);
    json.writeEndArray().writeArrayPropertyStart("accounts");
    accounts.forEach(json::writePOJO);
    json.writeEndArray().writeEndObject().writeRaw('\n').flush();
  }

  private Stream<AccountRow> readRows(
      TierlogClient client,
      StatementBound since,
      StatementBound asOf,
      Consumer<StatementRow> printRow) {
    return StatementReader.readStatement(
            client,
            clientOptions.member,
            since,
            asOf,
            line -> printRow.accept(new StatementRow(line)))
        .stream()
        .map(
            row ->
                new AccountRow(
                    row.account().toString(), row.opening(), row.closing(), row.currency()));
  }
}
