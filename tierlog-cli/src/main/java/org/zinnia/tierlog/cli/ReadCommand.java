package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.client.LogFollower;
import org.zinnia.tierlog.client.LogPage;
import org.zinnia.tierlog.client.Proven;
import org.zinnia.tierlog.client.Receipt;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.json.Json;
import org.zinnia.tierlog.protocol.ledger.Account;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Reservation;
import org.zinnia.tierlog.protocol.state.FeedCursor;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamWriteFeature;

/**
 * Reads entries, an instruction by its identifier, an outcome or a balance. Every answer is
 * verified.
 */
@Command(
    name = "read",
    sortOptions = false,
    description =
        "Read or follow the log, look up an instruction, or read an outcome or a balance.")
final class ReadCommand implements Callable<Integer> {
  private static final long DEFAULT_COUNT = 100;
  private static final String CSV_HEADER = "index,member,stream,sequence,payload_hex";

  record Row(long index, int member, int stream, long sequence, String payloadHex) {
    Row(LogEntry entry) {
      this(
          entry.index(),
          entry.id().member(),
          entry.id().stream(),
          entry.id().sequence(),
          entry.instruction().toHex());
    }

    String formatCsv() {
      return index + "," + member + "," + stream + "," + sequence + "," + payloadHex;
    }
  }

  record LookUpReport(@Nullable Row entry, long logSize, @Nullable String outcome) {}

  record OutcomeReport(long index, String outcome) {}

  record BalanceReport(
      String account,
      long balance,
      @Nullable String currency,
      long reserved,
      boolean closed,
      long logSize) {
    String formatText() {
      return (closed ? "closed account " : "account ")
          + account
          + " has "
          + balance
          + (currency == null ? "" : " minor units of " + currency)
          + (reserved == 0 ? "" : ", of which " + reserved + " are reserved,")
          + " at log size "
          + logSize;
    }
  }

  record ReservationFields(
      long term, int member, String expiresAt, List<InstructionFields.LegFields> legs) {
    ReservationFields(Reservation reservation) {
      this(
          reservation.getTermOrFirst(),
          reservation.member(),
          Instant.ofEpochMilli(reservation.expiresAtMs()).toString(),
          InstructionFields.LegFields.convertLegs(reservation.legs()));
    }
  }

  record ReservationReport(long id, @Nullable ReservationFields reservation, long logSize) {
    String formatText() {
      return reservation == null
          ? "reservation " + id + " is not pending at log size " + logSize
          : "reservation %s of member %d expires at %s: %s"
              .formatted(
                  new ReservationId(id, reservation.term),
                  reservation.member,
                  reservation.expiresAt,
                  InstructionFields.LegFields.formatLegs(reservation.legs));
    }
  }

  @Mixin ClientOptions clientOptions = new ClientOptions();
  @Mixin Output output = new Output();

  @Option(
      names = "--from",
      paramLabel = "INDEX|CURSOR",
      description = "The first index to read, or a next_cursor (default: 0).")
  @Nullable String start;

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "How many entries to read (default: 100; no limit with --follow).")
  @Nullable Long count;

  @Option(names = "--follow", description = "Wait for new entries at the end of the log.")
  boolean isFollowing;

  @Option(
      names = "--id",
      paramLabel = "M:STREAM:SEQUENCE",
      description = "Look up one instruction.")
  @Nullable String id;

  @Option(
      names = "--receipt",
      paramLabel = "FILE",
      description = "With --id: write the instruction's self-contained receipt.")
  @Nullable Path receiptFile;

  @Option(names = "--wait-outcome", description = "With --receipt: also prove the outcome.")
  boolean waitsForOutcome;

  @Option(
      names = "--ids",
      paramLabel = "FILE",
      description = "Print the index and outcome of each identifier in a file, one to a line.")
  @Nullable Path idFile;

  @Option(
      names = "--outcome",
      paramLabel = "INDEX",
      description = "Read the outcome of the instruction at an index.")
  @Nullable Long outcomeIndex;

  @Option(names = "--balance", paramLabel = "M:ACCOUNT", description = "Read an account's balance.")
  @Nullable String account;

  @Option(names = "--reservation", paramLabel = "ID", description = "Read a pending reservation.")
  @Nullable String reservationId;

  @Option(
      names = "--replica",
      paramLabel = "M",
      description = "The replica to ask first (default: the member's own).")
  @Nullable Integer replica;

  @Override
  public Integer call() throws IOException {
    boolean readsRange = start != null || count != null || isFollowing;
    Checks.checkArgument(
        Stream.of(id, idFile, outcomeIndex, account, reservationId).filter(Objects::nonNull).count()
                + (readsRange ? 1 : 0)
            <= 1,
        "expected only one of --id, --ids, --outcome, --balance, --reservation and a range (--from, --count, --follow)");
    Checks.checkArgument(receiptFile == null || id != null, "--receipt needs --id");
    Checks.checkArgument(!waitsForOutcome || receiptFile != null, "--wait-outcome needs --receipt");
    try (ClientContext context = clientOptions.createContext()) {
      TierlogClient client =
          clientOptions.newClient(context, isFollowing).setStreams(0, 0).connect().join();
      if (replica != null) {
        client.setReadReplica(replica);
      }
      if (id != null) {
        return printInstruction(
            client, new ReceiptWriter(context.getVerifier()), InstructionId.parse(id));
      }
      if (reservationId != null) {
        return printReservation(client, reservationId);
      }
      if (idFile != null) {
        InstructionStatuses statuses = InstructionStatuses.readStatuses(client, idFile);
        output.printResult(statuses, statuses::formatCsv);
      } else if (outcomeIndex != null) {
        String outcome = client.getOutcomeCode(outcomeIndex).join().name();
        output.printResult(new OutcomeReport(outcomeIndex, outcome), () -> outcome);
      } else if (account != null) {
        printBalance(client, AccountId.parse(account));
      } else {
        printRange(client);
      }
      return ExitCodes.SUCCESS;
    }
  }

  private int printInstruction(
      TierlogClient client, ReceiptWriter writer, InstructionId instructionId) throws IOException {
    // An absence is proven for this floor, which the answer may raise.
    long floor = client.getFloor();
    Receipt receipt = client.lookUp(instructionId).join().orElse(null);
    if (receipt == null) {
      output.printResult(
          new LookUpReport(null, floor, null), () -> instructionId + " is not in the log");
      return ExitCodes.FAILURE;
    }
    if (waitsForOutcome) {
      receipt = client.proveOutcome(receipt).join();
    }
    if (receiptFile != null) {
      Checks.checkArgument(
          writer.tryWriteFile(receiptFile, receipt, /* isSelfContained= */ true),
          "--receipt %s exists, and is not a receipt of %s",
          receiptFile,
          instructionId);
    }
    Optional<OutcomeCode> outcome = receipt.getOutcomeCode();
    outcome.ifPresent(proven -> output.printProgress("The outcome is " + proven.name() + "."));
    Row row = new Row(receipt.getEntry());
    output.printResult(
        new LookUpReport(row, client.getFloor(), outcome.map(OutcomeCode::name).orElse(null)),
        () -> CSV_HEADER + "\n" + row.formatCsv());
    return outcome.filter(OutcomeCode::isRejection).isPresent()
        ? ExitCodes.FAILURE
        : ExitCodes.SUCCESS;
  }

  private void printBalance(TierlogClient client, AccountId accountId) {
    Proven<Account> proven = client.getAccount(accountId).join();
    Account value = proven.value();
    BalanceReport report =
        new BalanceReport(
            accountId.toString(),
            value.balance(),
            value.currency() == null ? null : value.currency().toString(),
            value.reserved(),
            value.isClosed(),
            proven.logSize());
    output.printResult(report, report::formatText);
  }

  private int printReservation(TierlogClient client, String text) {
    ReservationId id = ReservationId.parse(text);
    long index = id.index();
    Predicate<Reservation> hasTerm =
        found -> !text.contains("@") || found.term() == null || found.term() == id.term();
    Proven<Optional<Reservation>> proven =
        client.findReservation(index).join().mapValue(found -> found.filter(hasTerm));
    ReservationReport report =
        new ReservationReport(
            index, proven.value().map(ReservationFields::new).orElse(null), proven.logSize());
    output.printResult(report, report::formatText);
    return proven.value().isPresent() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  /** Prints each page as it arrives, so memory does not grow with the range. */
  private void printRange(TierlogClient client) {
    FeedCursor first =
        client.resolveCursor(
            start == null
                ? FeedCursor.createInCurrentTerm(client.findFirstIndex().join())
                : CursorOption.parseCursor(start));
    long maxCount = Objects.requireNonNullElse(count, isFollowing ? Long.MAX_VALUE : DEFAULT_COUNT);
    Checks.checkRange("--count", maxCount, 1, Long.MAX_VALUE);
    PrintWriter out = output.getOut();
    if (!output.isJson) {
      out.println(CSV_HEADER);
      readEntries(
          client, first, maxCount, row -> out.append(row.formatCsv()).append('\n'), out::flush);
      return;
    }
    try (JsonGenerator json =
        Json.MAPPER
            .writer()
            .without(StreamWriteFeature.AUTO_CLOSE_TARGET)
            // A failed read must not leave a complete document.
            .without(StreamWriteFeature.AUTO_CLOSE_CONTENT)
            .createGenerator(out)) {
      json.writeStartObject().writeArrayPropertyStart("entries");
      FeedCursor next = readEntries(client, first, maxCount, json::writePOJO, json::flush);
      json.writeEndArray()
          .writeNumberProperty("log_size", client.getFloor())
          .writeStringProperty("next_cursor", next.toString())
          .writeEndObject()
          .writeRaw('\n');
    }
  }

  /** Returns the cursor after the printed entries. */
  private FeedCursor readEntries(
      TierlogClient client,
      FeedCursor first,
      long maxCount,
      Consumer<Row> printRow,
      Runnable flush) {
    long startIndex = first.getLogIndex();
    FeedCursor cursor = client.resolveCursor(FeedCursor.createInCurrentTerm(startIndex));
    Checks.checkArgument(
        first.term() <= cursor.term(),
        "--from is of term %d, but the log is in term %d",
        first.term(),
        cursor.term());
    try (LogFollower follower = client.follow(first)) {
      LongFunction<CompletableFuture<LogPage>> fetchPage =
          offset ->
              isFollowing
                  ? follower.readNextPage()
                  : client.readRange(
                      startIndex + offset, Math.clamp(maxCount - offset, 1, Integer.MAX_VALUE));
      long readCount = 0;
      CompletableFuture<LogPage> nextPage = fetchPage.apply(0);
      while (nextPage != null && !Output.hasWriteFailed(output.getOut())) {
        LogPage page = nextPage.join();
        List<LogEntry> entries =
            page.entries().subList(0, (int) Math.min(maxCount - readCount, page.entries().size()));
        readCount += entries.size();
        // Unlike a follower, separate reads do not notice a recovery plan between two pages.
        cursor =
            client.resolveCursor(
                (isFollowing ? follower.getNextCursor() : cursor)
                    .moveToIndex(startIndex + readCount));
        boolean isLast =
            readCount == maxCount
                || (!isFollowing && startIndex + readCount >= page.checkpoint().logSize());
        // The next page is fetched and verified while this one is printed.
        nextPage = isLast ? null : fetchPage.apply(readCount);
        entries.forEach(entry -> printRow.accept(new Row(entry)));
        flush.run();
      }
    }
    return cursor;
  }
}
