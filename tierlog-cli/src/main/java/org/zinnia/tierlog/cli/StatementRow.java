package org.zinnia.tierlog.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.StatementLine;

/** A {@link StatementLine} as commands print it. */
@JsonInclude(JsonInclude.Include.NON_NULL)
record StatementRow(
    long index,
    @Nullable String id,
    String time,
    @Nullable String payer,
    @Nullable String payee,
    @Nullable Long amount,
    @Nullable String outcome,
    @Nullable Integer leg,
    @Nullable String currency,
    String kind,
    @Nullable String account,
    @Nullable Long reservationId) {
  static final String CSV_HEADER =
      "index,id,time,payer,payee,amount,outcome,leg,currency,kind,account,reservation_id";

  /** The columns that a ledger without settings needs, which has only plain transfers. */
  static final String SHORT_CSV_HEADER = "index,id,time,payer,payee,amount,outcome";

  private static final int SHORT_COLUMN_COUNT = 7;

  StatementRow(StatementLine line) {
    this(
        line.index(),
        formatValue(line.id()),
        line.time().toString(),
        formatValue(line.payer()),
        formatValue(line.payee()),
        line.amount(),
        line.outcome() == null ? null : line.outcome().formatName(),
        line.leg(),
        line.currency(),
        line.kind().formatName(),
        formatValue(line.account()),
        line.reservationId());
  }

  private static @Nullable String formatValue(@Nullable Object value) {
    return value == null ? null : value.toString();
  }

  /** Returns the values of the columns of {@link #CSV_HEADER}. */
  @Nullable Object[] listValues() {
    return new @Nullable Object[] {
      index, id, time, payer, payee, amount, outcome, leg, currency, kind, account, reservationId
    };
  }

  String formatCsv(boolean hasAllColumns) {
    return Arrays.stream(listValues())
        .limit(hasAllColumns ? Long.MAX_VALUE : SHORT_COLUMN_COUNT)
        .map(value -> Objects.toString(value, ""))
        .collect(Collectors.joining(","));
  }
}
