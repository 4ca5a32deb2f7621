package org.zinnia.tierlog.gateway.iso20022;

/** Why one transaction is not settled. */
final class Rejection extends Exception {
  private static final long serialVersionUID = 1;
  private static final int MAX_TEXT_LENGTH = 315;

  /** Values of ISO 20022's {@code ExternalStatusReason1Code}. */
  enum Reason {
    INVALID_FORMAT("FF01"),
    UNKNOWN_BANK("RC01"),
    FORBIDDEN("AG01"),
    WRONG_CURRENCY("AM03"),
    INVALID_AMOUNT("AM12"),
    INVALID_DATE("DT01"),
    DUPLICATE("AM05"),
    UNKNOWN_ACCOUNT("AC01"),
    CLOSED_ACCOUNT("AC04"),
    INSUFFICIENT_FUNDS("AM04"),
    EXPIRED("TM01"),
    NARRATIVE("NARR");

    final String code;

    Reason(String code) {
      this.code = code;
    }
  }

  private final Reason reason;

  Rejection(Reason reason, String message) {
    super(truncateText(message), null, false, false);
    this.reason = reason;
  }

  static Rejection createForJar() {
    return new Rejection(
        Reason.FORBIDDEN, "the cluster runs an application jar, expected the ledger");
  }

  /** Bounds a text that quotes the caller's input. */
  static String truncateText(String text) {
    int[] codePoints = text.codePoints().limit(MAX_TEXT_LENGTH).toArray();
    return new String(codePoints, 0, codePoints.length);
  }

  Reason getReason() {
    return reason;
  }
}
