package org.zinnia.tierlog.gateway.iso20022;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.iso20022.Rejection.Reason;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** A transaction's {@code IntrBkSttlmDt}, {@code FrTm} and {@code RjctTm}, each "" if absent. */
record SettlementTimes(String date, String fromTime, String rejectTime) {
  private static final ZoneOffset EARLIEST_ZONE = ZoneOffset.ofHours(14);
  private static final ZoneOffset LATEST_ZONE = ZoneOffset.ofHours(-12);

  /** Parses 24:00:00 as midnight with one excess day. */
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ISO_TIME.withResolverStyle(ResolverStyle.SMART);

  /** The ledger cannot hold a payment back, so one that must not settle yet is rejected. */
  void checkStarted(Instant now) throws Rejection {
    if (!date.isEmpty() && resolveTime("IntrBkSttlmDt", "00:00:00", EARLIEST_ZONE).isAfter(now)) {
      throw new Rejection(
          Reason.INVALID_DATE,
          "IntrBkSttlmDt " + date + " is in the future, and the ledger settles at once");
    }
    if (!fromTime.isEmpty() && resolveTime("FrTm", fromTime, LATEST_ZONE).isAfter(now)) {
      throw new Rejection(
          Reason.INVALID_DATE,
          "FrTm "
              + fromTime
              + " is in the future or lacks its offset, and the ledger settles at once");
    }
  }

  long computeExpiryMs() throws Rejection {
    return rejectTime.isEmpty()
        ? Transfer.NO_EXPIRY
        : Math.max(0, resolveTime("RjctTm", rejectTime, null).toEpochMilli());
  }

  private Instant resolveTime(String name, String text, @Nullable ZoneOffset defaultOffset)
      throws Rejection {
    try {
      TemporalAccessor time = TIME_FORMAT.parse(text);
      ZoneOffset ownOffset = time.query(TemporalQueries.offset());
      ZoneOffset offset = ownOffset != null ? ownOffset : defaultOffset;
      if (offset == null || !date.matches("[0-9]{4}-.*")) {
        throw new Rejection(
            Reason.INVALID_DATE,
            name + " needs its offset from UTC, and an IntrBkSttlmDt as YYYY-MM-DD");
      }
      return LocalDate.parse(date, DateTimeFormatter.ISO_DATE)
          .plus(time.query(DateTimeFormatter.parsedExcessDays()))
          .atTime(LocalTime.from(time))
          .toInstant(offset);
    } catch (DateTimeException e) {
      throw new Rejection(Reason.INVALID_DATE, name + ": " + e.getMessage());
    }
  }

  /** Parses an {@code XpryDtTm}, or "" for none. */
  static long parseExpiryMs(String text) {
    try {
      // An xs:dateTime may name the end of a day as 24:00:00.
      String dayStart = text.replaceFirst("T24:00:00(\\.0+)?(?=[Z+-])", "T00:00:00");
      return text.isEmpty()
          ? Transfer.NO_EXPIRY
          : Math.max(
              0,
              OffsetDateTime.parse(dayStart)
                  .plusDays(dayStart.equals(text) ? 0 : 1)
                  .toInstant()
                  .toEpochMilli());
    } catch (DateTimeException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "XpryDtTm is " + text + ", expected a time with an offset, such as 2030-01-31T17:00:00Z",
          e);
    }
  }
}
