package org.zinnia.tierlog.protocol.ledger;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Table;

/** The tables of the ledger's state. A number has the encoding of {@link LongCodec}. */
public final class LedgerTables {
  /** From {@link #createAccountKey} to the number {@link AccountRow#encodeAmount}. */
  public static final Table ACCOUNTS = new Table(0, "accounts", Long.BYTES);

  /** From an account's key to the number {@link AccountRow#encodeProfile}, unless that is 0. */
  public static final Table ACCOUNT_PROFILES = new Table(1, "account_profiles", Long.BYTES);

  /** From an account's key to the number of minor units that reservations hold, unless it is 0. */
  public static final Table RESERVED_AMOUNTS = new Table(2, "reserved_amounts", Long.BYTES);

  /** From {@link #createReservationKey} to a {@link Reservation}. */
  public static final Table RESERVATIONS = new Table(3, "reservations", Long.BYTES + 1);

  /** From {@link #createExpiryKey} to an empty value. */
  public static final Table EXPIRIES = new Table(4, "expiries", 2 * Long.BYTES);

  /** From each member whose opening accounts exist to the number of legs in its reservations. */
  public static final Table MEMBERS = new Table(5, "members", Long.BYTES);

  /** From 0 to the number {@link CurrencyCode#packed} of the default currency, once it has one. */
  public static final Table DEFAULT_CURRENCY = new Table(6, "default_currency", Long.BYTES);

  /** From 0 to the number of opened accounts, and from 1 to that of all reserved legs. */
  public static final Table TOTALS = new Table(7, "totals", Long.BYTES);

  /**
   * From this key plus a member's id, {@link #TOTALS} has that member's part of the opened
   * accounts.
   */
  public static final long FIRST_MEMBER_TOTAL_KEY = 256;

  /** Under this key, {@link #TOTALS} has the number of rows in {@link #AGENTS}. */
  public static final long AGENT_COUNT_KEY = 2;

  /** Under this key, {@link #TOTALS} has the highest {@link AgentRow#revision}. */
  public static final long AGENT_REVISION_KEY = 3;

  /** From {@link #createAgentKey} to an {@link AgentRow}. */
  public static final Table AGENTS = new Table(200, "agents", AgentId.MAX_NAME_LENGTH + 1);

  /**
   * The rows of {@link #AGENTS} by their revision, so that one query returns what has changed since
   * an earlier one.
   */
  public static final Table AGENT_CHANGES = new Table(201, "agent_changes", Long.BYTES);

  /** Reservations that expire within one such interval share pages of {@link #EXPIRIES}. */
  public static final int EXPIRY_INTERVAL_MS = 1000;

  /** A page of reservations spans 2 to this power of ids. See journal/merkle-state.md. */
  private static final int RESERVATION_SLOT_BITS = 5;

  private LedgerTables() {}

  public static List<Table> listTables() {
    return List.of(
        ACCOUNTS,
        ACCOUNT_PROFILES,
        RESERVED_AMOUNTS,
        RESERVATIONS,
        EXPIRIES,
        MEMBERS,
        DEFAULT_CURRENCY,
        TOTALS,
        AGENTS,
        AGENT_CHANGES);
  }

  /** Returns the encoding of an {@link AccountId}, as one integer. */
  public static long createAccountKey(int member, int index) {
    return ((long) member << Integer.SIZE) | Integer.toUnsignedLong(index);
  }

  /** Pads a valid name with zeros. */
  public static byte[] createAgentKey(String name) {
    return Arrays.copyOf(name.getBytes(StandardCharsets.US_ASCII), AGENTS.keyBytes());
  }

  public static byte[] createReservationKey(long reservationId) {
    return ByteBuffer.allocate(RESERVATIONS.keyBytes())
        .putLong(reservationId >> RESERVATION_SLOT_BITS)
        .put((byte) (reservationId & ((1 << RESERVATION_SLOT_BITS) - 1)))
        .array();
  }

  public static byte[] createExpiryKey(long expiresAtMs, long reservationId) {
    return ByteBuffer.allocate(EXPIRIES.keyBytes())
        .putLong(expiresAtMs / EXPIRY_INTERVAL_MS)
        .putLong(reservationId)
        .array();
  }
}
