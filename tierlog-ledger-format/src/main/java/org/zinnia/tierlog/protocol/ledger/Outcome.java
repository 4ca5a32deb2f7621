package org.zinnia.tierlog.protocol.ledger;

import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.zinnia.tierlog.application.OutcomeCode;

/**
 * What executing an instruction did. Only {@link #SETTLED} changes balances. Where several causes
 * of rejection apply, docs/reference/ledger.md gives their precedence.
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
  UNREADABLE_MESSAGE(7),
  OPENED(16),
  CLOSED(17),
  /** The amounts are held. The instruction's log index is the id of the reservation. */
  RESERVED(18),
  VOIDED(19),
  /** An account that it names has been closed. */
  ACCOUNT_CLOSED(20),
  /** An account has another currency than it names, or for a plain transfer, than the default. */
  CURRENCY_MISMATCH(21),
  /** Governance has not named the default currency, or the currency of a new account. */
  UNKNOWN_CURRENCY(22),
  /** The signing member does not own the account that it opens or closes. */
  NOT_ACCOUNT_OWNER(23),
  /** The account is open, or has been closed. */
  ACCOUNT_EXISTS(24),
  ACCOUNT_NOT_EMPTY(25),
  NOT_ISSUER(26),
  /**
   * The reservation has never existed, or has been posted, voided or released by its expiry, or is
   * of another term.
   */
  UNKNOWN_RESERVATION(27),
  /** The legs differ from those of the reservation. */
  RESERVATION_MISMATCH(28),
  /** The signing member neither pays nor receives a leg of the reservation. */
  NOT_PARTY(29),
  /** It would exceed a limit on a member's accounts or reserved legs, or on a reserved amount. */
  LIMIT_EXCEEDED(30),

  /** The operator has assigned an agent, or its member has chosen an account for it. */
  AGENT_UPDATED(200),

  /** The directory does not give an agent the member or the account that the instruction names. */
  AGENT_MISMATCH(201),

  NOT_OPERATOR(202),

  /** Governance has assigned the agent, so the operator cannot. */
  AGENT_GOVERNED(203),
  /** It was signed for another application than the one that ran at its index. */
  WRONG_APPLICATION(254),
  /** The application threw an exception, and the instruction's writes were rolled back. */
  APPLICATION_ERROR(255);

  private static final Map<Byte, Outcome> BY_CODE =
      Stream.of(values()).collect(Collectors.toMap(Outcome::getCode, outcome -> outcome));

  private final byte code;

  Outcome(int code) {
    this.code = (byte) code;
  }

  public static Outcome fromCode(byte code) {
    Outcome outcome = BY_CODE.get(code);
    if (outcome == null) {
      throw new IllegalArgumentException(
          "outcome code is " + Byte.toUnsignedInt(code) + ", which this build does not know");
    }
    return outcome;
  }

  /** Parses a result of {@link #formatName}, in any letter case. */
  public static Outcome parseName(String name) {
    return Stream.of(values())
        .filter(outcome -> outcome.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "\"%s\" is unknown, expected one of %s"
                        .formatted(name, Stream.of(values()).map(Outcome::formatName).toList())));
  }

  /** Returns the name that files and commands use. */
  public String formatName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the byte that {@link BlockOutcomes} records. */
  public byte getCode() {
    return code;
  }

  public OutcomeCode toOutcomeCode() {
    return new OutcomeCode(Byte.toUnsignedInt(code), formatName(), isRejection());
  }

  /** Returns whether the instruction has had no effect. */
  public boolean isRejection() {
    return switch (this) {
      case SETTLED, OPENED, CLOSED, RESERVED, VOIDED, AGENT_UPDATED -> false;
      default -> true;
    };
  }
}
