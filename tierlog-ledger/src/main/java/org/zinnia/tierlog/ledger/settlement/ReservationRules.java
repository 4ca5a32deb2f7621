package org.zinnia.tierlog.ledger.settlement;

import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.protocol.ledger.EncodedReservation;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Reservation;
import org.zinnia.tierlog.runtime.BuiltInContext;

/**
 * Creates, posts, voids and expires reservations. Each of the last three removes the reservation,
 * and its id is a log index that never recurs in its term, so at most one of them takes effect.
 */
final class ReservationRules {
  /** Bounds the end-of-block hook. The remaining expired reservations wait for the next block. */
  static final int MAX_EXPIRED_LEGS_PER_BLOCK = 1 << 14;

  private final LedgerSettings settings;
  private final Balances balances;

  ReservationRules(LedgerSettings settings, Balances balances) {
    this.settings = settings;
    this.balances = balances;
  }

  Outcome createReservation(BuiltInContext context, long id, Reservation reservation) {
    State state = context.getState();
    if (countPaidLegs(reservation, reservation.member()) == 0) {
      return Outcome.NOT_PAYER_MEMBER;
    }
    if (context.getTimestampMs() > reservation.expiresAtMs()) {
      return Outcome.EXPIRED;
    }
    for (Leg leg : reservation.legs()) {
      Outcome outcome = balances.checkLeg(state, leg);
      if (outcome == null && leg.payer().member() == reservation.member()) {
        outcome = Balances.holdAmount(state, leg);
      }
      if (outcome != null && outcome.isRejection()) {
        return outcome;
      }
    }
    if (!LedgerTotal.RESERVED_LEGS.hasCapacity(
        context,
        settings.getActiveMemberCount(),
        state.getLong(LedgerTables.MEMBERS, reservation.member(), 0),
        reservation.legs().size())) {
      return Outcome.LIMIT_EXCEEDED;
    }
    long legCount = addLegCount(state, reservation.member(), reservation.legs().size());
    if (legCount > settings.getMaxReservedLegCount()) {
      return Outcome.LIMIT_EXCEEDED;
    }
    state.putValue(
        LedgerTables.RESERVATIONS,
        LedgerTables.createReservationKey(id),
        reservation.toBytes().toArray());
    state.putValue(
        LedgerTables.EXPIRIES,
        LedgerTables.createExpiryKey(reservation.expiresAtMs(), id),
        new byte[0]);
    LedgerEvents.emitExecuted(context, reservation.legs());
    return Outcome.RESERVED;
  }

  Outcome postReservation(
      BuiltInContext context, int signer, LedgerInstruction.PostReservation post) {
    State state = context.getState();
    EncodedReservation row = findRow(context, post.reservationId(), post.term());
    if (row == null) {
      return Outcome.UNKNOWN_RESERVATION;
    }
    if (!row.involvesMember(signer)) {
      return Outcome.NOT_PARTY;
    }
    Reservation reservation =
        row.getLegCount() == post.legs().size() ? row.decodeReservation() : null;
    if (reservation == null || !reservation.legs().equals(post.legs())) {
      return Outcome.RESERVATION_MISMATCH;
    }
    for (Leg leg : reservation.legs()) {
      if (leg.payer().member() != signer && leg.payer().member() != reservation.member()) {
        return Outcome.NOT_PAYER_MEMBER;
      }
    }
    if (context.getTimestampMs() > reservation.expiresAtMs()) {
      return Outcome.EXPIRED;
    }
    releaseReservation(state, post.reservationId(), reservation);
    LedgerEvents.emitExecuted(context, reservation.legs());
    return balances.settleLegs(state, reservation.legs());
  }

  Outcome voidReservation(
      BuiltInContext context, int signer, LedgerInstruction.VoidReservation voided) {
    long id = voided.reservationId();
    EncodedReservation row = findRow(context, id, voided.term());
    if (row == null) {
      return Outcome.UNKNOWN_RESERVATION;
    }
    if (!row.involvesMember(signer)) {
      return Outcome.NOT_PARTY;
    }
    Reservation reservation = row.decodeReservation();
    releaseReservation(context.getState(), id, reservation);
    LedgerEvents.emitExecuted(context, reservation.legs());
    return Outcome.VOIDED;
  }

  /** Releases the reservations whose expiry interval has ended, the earliest first. */
  void expireReservations(BlockContext context) {
    long lastExpiryMs = context.getTimestampMs() - LedgerTables.EXPIRY_INTERVAL_MS;
    if (lastExpiryMs < 0) {
      return;
    }
    State state = context.getState();
    Query expired =
        Query.selectRange(
            LedgerTables.EXPIRIES,
            LedgerTables.createExpiryKey(0, 0),
            LedgerTables.createExpiryKey(lastExpiryMs, Long.MAX_VALUE));
    int legCount = 0;
    for (Row row : state.listRows(expired, MAX_EXPIRED_LEGS_PER_BLOCK)) {
      long id = ByteBuffer.wrap(row.getKey()).getLong(Long.BYTES);
      Reservation reservation = Objects.requireNonNull(findReservation(state, id));
      legCount += reservation.legs().size();
      if (legCount > MAX_EXPIRED_LEGS_PER_BLOCK) {
        return;
      }
      releaseReservation(state, id, reservation);
      LedgerEvents.emitExpired(context, id, reservation.legs());
    }
  }

  /** A recovery plan may have given {@code id} to a reservation that the signer does not know. */
  private static @Nullable EncodedReservation findRow(BuiltInContext context, long id, long term) {
    ByteBuffer value =
        context.viewValue(LedgerTables.RESERVATIONS, LedgerTables.createReservationKey(id));
    EncodedReservation row = value == null ? null : new EncodedReservation(value);
    return row != null && row.matchesTerm(term == 0 ? context.getUnnamedTerm() : term) ? row : null;
  }

  private static @Nullable Reservation findReservation(State state, long id) {
    byte[] value = state.getValue(LedgerTables.RESERVATIONS, LedgerTables.createReservationKey(id));
    return value == null ? null : Reservation.parse(value);
  }

  private static void releaseReservation(State state, long id, Reservation reservation) {
    for (Leg leg : reservation.legs()) {
      if (leg.payer().member() == reservation.member()) {
        Balances.releaseAmount(state, leg);
      }
    }
    addLegCount(state, reservation.member(), -reservation.legs().size());
    state.removeValue(LedgerTables.RESERVATIONS, LedgerTables.createReservationKey(id));
    state.removeValue(
        LedgerTables.EXPIRIES, LedgerTables.createExpiryKey(reservation.expiresAtMs(), id));
  }

  /** Changes the leg count of the member's reservations, and returns the new one. */
  private static long addLegCount(State state, int member, int change) {
    long legCount = state.getLong(LedgerTables.MEMBERS, member, 0) + change;
    state.putLong(LedgerTables.MEMBERS, member, legCount);
    LedgerTotal.RESERVED_LEGS.addCount(state, change);
    return legCount;
  }

  private static int countPaidLegs(Reservation reservation, int member) {
    int legCount = 0;
    for (Leg leg : reservation.legs()) {
      legCount += leg.payer().member() == member ? 1 : 0;
    }
    return legCount;
  }
}
