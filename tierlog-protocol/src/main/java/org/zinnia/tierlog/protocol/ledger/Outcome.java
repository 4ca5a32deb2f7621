package org.zinnia.tierlog.protocol.ledger;

import java.util.List;
import java.util.Locale;
import org.zinnia.tierlog.protocol.Checks;

/**
 * What executing an instruction did. Only {@link #SETTLED} changes balances. Where several causes
 * of rejection apply, the outcome is the first one in this order.
 */
public enum Outcome {
  SETTLED(0),
  /** The instruction is shorter than a header, has another version, or its amount is below 1. */
  MALFORMED(1),
  /** The member that signed the instruction does not own the payer's account. */
  NOT_PAYER_MEMBER(2),
  /** The payer or payee does not exist, or its member has been removed. */
  UNKNOWN_ACCOUNT(3),
  INSUFFICIENT_FUNDS(4),
  /** The payee's balance would exceed {@link Long#MAX_VALUE}. */
  BALANCE_OVERFLOW(5),
  /** The timestamp of its block is after its expiry. It precedes {@link #UNKNOWN_ACCOUNT}. */
  EXPIRED(6),
  /**
   * Its attachment is a gateway's message that is encrypted for none of the payee's current client
   * keys. It precedes {@link #INSUFFICIENT_FUNDS}.
   */
  UNREADABLE_MESSAGE(7);

  private static final List<Outcome> BY_CODE = List.of(values());

  private final byte code;

  Outcome(int code) {
    this.code = (byte) code;
  }

  public static Outcome fromCode(byte code) {
    Checks.checkRange("outcome code", code, 0, BY_CODE.size() - 1);
    return BY_CODE.get(code);
  }

  /** Parses a result of {@link #formatName}, in any letter case. */
  public static Outcome parseName(String name) {
    return BY_CODE.stream()
        .filter(outcome -> outcome.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "\"%s\" is unknown, expected one of %s"
                        .formatted(name, BY_CODE.stream().map(Outcome::formatName).toList())));
  }

  /** Returns the name that files and commands use. */
  public String formatName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the byte that {@link BlockOutcomes} records. */
  public byte getCode() {
    return code;
  }
}
