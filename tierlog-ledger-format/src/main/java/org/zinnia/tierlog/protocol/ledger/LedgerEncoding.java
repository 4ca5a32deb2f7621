package org.zinnia.tierlog.protocol.ledger;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Limits;

/**
 * Validates the fields of a {@link LedgerInstruction} without an exception, which would cost ten
 * times as much as a payment. Lanes charge a member only for bytes.
 */
final class LedgerEncoding {
  private static final int ACCOUNT_BYTES = 2 * Integer.BYTES;

  private LedgerEncoding() {}

  /** Each of these methods consumes its field if it is valid. */
  static boolean skipAccount(ByteBuffer in) {
    return in.remaining() >= ACCOUNT_BYTES && AccountId.isValid(in.getInt(), in.getInt());
  }

  static boolean skipCurrency(ByteBuffer in) {
    for (int index = 0; index < CurrencyCode.BYTES; index++) {
      int letter = in.hasRemaining() ? in.get() : 0;
      if (letter < 'A' || letter > 'Z') {
        return false;
      }
    }
    return true;
  }

  static boolean skipAmount(ByteBuffer in) {
    return skipLong(in, 1, Long.MAX_VALUE);
  }

  static boolean skipExpiry(ByteBuffer in) {
    return skipLong(in, 0, Transfer.NO_EXPIRY);
  }

  static boolean skipReservationId(ByteBuffer in) {
    return skipLong(in, 0, Limits.MAX_COUNTER);
  }

  static boolean skipLegs(ByteBuffer in, int maxPayingMemberCount) {
    int legCount = in.remaining() >= Integer.BYTES ? in.getInt() : 0;
    if (legCount < 1 || legCount > Leg.MAX_COUNT || in.remaining() < legCount * Leg.BYTES) {
      return false;
    }
    BitSet payingMembers = new BitSet();
    for (int index = 0; index < legCount; index++) {
      int payingMember = in.getInt(in.position());
      if (!skipLeg(in)) {
        return false;
      }
      payingMembers.set(payingMember);
    }
    return payingMembers.cardinality() <= maxPayingMemberCount;
  }

  static boolean skipLeg(ByteBuffer in) {
    boolean hasValidPayer = skipAccount(in);
    return hasValidPayer && skipAccount(in) && skipAmount(in) && skipCurrency(in);
  }

  static boolean skipAgent(ByteBuffer in) {
    if (!skipAgentName(in)) {
      return false;
    }
    String alias = readName(in);
    return alias != null && (alias.isEmpty() || AgentId.isValidName(alias));
  }

  static boolean skipAgentName(ByteBuffer in) {
    String name = readName(in);
    return name != null && AgentId.isValidName(name);
  }

  static boolean skipHolder(ByteBuffer in) {
    int member = in.remaining() >= Integer.BYTES ? in.getInt() : Limits.MAX_MEMBERS;
    return member >= AgentRow.NO_MEMBER && member < Limits.MAX_MEMBERS;
  }

  private static @Nullable String readName(ByteBuffer in) {
    int length = in.remaining() >= Integer.BYTES ? in.getInt() : -1;
    if (length < 0 || length > Math.min(AgentId.MAX_NAME_LENGTH, in.remaining())) {
      return null;
    }
    byte[] name = new byte[length];
    in.get(name);
    return new String(name, StandardCharsets.ISO_8859_1);
  }

  private static boolean skipLong(ByteBuffer in, long min, long max) {
    if (in.remaining() < Long.BYTES) {
      return false;
    }
    long value = in.getLong();
    return min <= value && value <= max;
  }
}
