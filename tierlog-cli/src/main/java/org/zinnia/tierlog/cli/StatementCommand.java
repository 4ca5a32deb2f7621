package org.zinnia.tierlog.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.ExecutedPayment;
import org.zinnia.tierlog.client.StatementReader;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.json.Json;
import org.zinnia.tierlog.protocol.ledger.AccountId;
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
  record PaymentRow(
      long index,
      String id,
      String time,
      String payer,
      String payee,
      long amount,
      String outcome,
      @Nullable Integer leg,
      @Nullable String currency) {
    static final String CSV_HEADER = "index,id,time,payer,payee,amount,outcome";

    PaymentRow(ExecutedPayment payment) {
      this(
          payment.entry().index(),
          payment.entry().id().toString(),
          Instant.ofEpochMilli(payment.timestampMs()).toString(),
          payment.transfer().payer().toString(),
          payment.transfer().payee().toString(),
          payment.transfer().amount(),
          payment.outcome().formatName(),
          payment.leg() == null ? null : payment.leg().index(),
          payment.leg() == null ? null : payment.leg().currency().toString());
    }

    String formatCsv(boolean hasCurrencies) {
      return index
          + ","
          + id
          + ","
          + time
          + ","
          + payer
          + ","
          + payee
          + ","
          + amount
          + ","
          + outcome
          + (hasCurrencies
              ? "," + Objects.toString(leg, "") + "," + Objects.toString(currency, "")
              : "");
    }
  }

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
      long endIndex =
          end == null
              ? client.getFloor()
              : StatementReader.resolveIndex(client, clientOptions.member, "--as-of", end);
      long firstIndex =
          start == null
              ? endIndex
              : StatementReader.resolveIndex(client, clientOptions.member, "--since", start);
      Checks.checkRange("index of --as-of", endIndex, 0, client.getFloor());
      Checks.checkRange("index of --since", firstIndex, 0, endIndex);
      if (output.isJson) {
        printJson(client, firstIndex, endIndex);
      } else {
        Configuration configuration = context.getEpochs().getLatestEpoch().getConfiguration();
        printCsv(client, firstIndex, endIndex, AccountId.allowsOpenedAccounts(configuration));
      }
      output.getOut().flush();
      return ExitCodes.SUCCESS;
    }
  }

  /** A ledger without settings has one currency and no legs, and its rows have no such columns. */
  private void printCsv(
      TierlogClient client, long firstIndex, long endIndex, boolean hasCurrencies) {
    PrintWriter out = output.getOut();
    out.println(PaymentRow.CSV_HEADER + (hasCurrencies ? ",leg,currency" : ""));
    Stream<AccountRow> accounts =
        readRows(
            client,
            firstIndex,
            endIndex,
            row -> out.append(row.formatCsv(hasCurrencies)).append('\n'));
    out.println();
    out.println(AccountRow.CSV_HEADER + (hasCurrencies ? ",currency" : ""));
    accounts.forEach(row -> out.append(row.formatCsv(hasCurrencies)).append('\n'));
  }

  /** The generator is not closed, since that would complete the document after a failed read. */
  private void printJson(TierlogClient client, long firstIndex, long endIndex) {
    JsonGenerator json = Json.MAPPER.createGenerator(output.getOut());
    json.writeStartObject()
        .writeNumberProperty("first_index", firstIndex)
        .writeNumberProperty("end_index", endIndex)
        .writeArrayPropertyStart("payments");
    Stream<AccountRow> accounts = readRows(client, firstIndex, endIndex, json::writePOJO);
    json.writeEndArray().writeArrayPropertyStart("accounts");
    accounts.forEach(json::writePOJO);
    json.writeEndArray().writeEndObject().writeRaw('\n').flush();
  }

  private Stream<AccountRow> readRows(
      TierlogClient client, long firstIndex, long endIndex, Consumer<PaymentRow> printRow) {
    return StatementReader.readStatement(
            client,
            clientOptions.member,
            firstIndex,
            endIndex,
            payment -> printRow.accept(new PaymentRow(payment)))
        .stream()
        .map(
            row ->
                new AccountRow(
                    row.account().toString(), row.opening(), row.closing(), row.currency()));
  }
}
