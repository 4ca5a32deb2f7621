package org.zinnia.tierlog.ledger.settlement;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.EventType;
import org.zinnia.tierlog.protocol.ledger.Leg;

/**
 * Emits the ledger's events. Every instruction that is not rejected notifies each of its parties.
 */
final class LedgerEvents {
  /** The instruction concerns the member's accounts. It and its outcome say how. */
  static final EventType EXECUTED = new EventType(0, "executed");

  /** The payload is the id of the reservation. */
  static final EventType RESERVATION_EXPIRED = new EventType(1, "reservation_expired");

  private static final byte[] NO_PAYLOAD = new byte[0];

  private LedgerEvents() {}

  static void emitExecuted(BlockContext context, int firstMember, int secondMember) {
    context.emitEvent(firstMember, EXECUTED, NO_PAYLOAD);
    if (secondMember != firstMember) {
      context.emitEvent(secondMember, EXECUTED, NO_PAYLOAD);
    }
  }

  static void emitExecuted(BlockContext context, List<Leg> legs) {
    emitToParties(context, legs, EXECUTED, NO_PAYLOAD);
  }

  static void emitExpired(BlockContext context, long reservationId, List<Leg> legs) {
    byte[] payload = ByteBuffer.allocate(Long.BYTES).putLong(reservationId).array();
    emitToParties(context, legs, RESERVATION_EXPIRED, payload);
  }

  private static void emitToParties(
      BlockContext context, List<Leg> legs, EventType type, byte[] payload) {
    BitSet members = new BitSet();
    for (Leg leg : legs) {
      members.set(leg.payer().member());
      members.set(leg.payee().member());
    }
    for (int member = members.nextSetBit(0); member >= 0; member = members.nextSetBit(member + 1)) {
      context.emitEvent(member, type, payload);
    }
  }
}
