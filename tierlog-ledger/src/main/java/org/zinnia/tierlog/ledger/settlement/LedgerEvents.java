package org.zinnia.tierlog.ledger.settlement;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.EventType;
import org.zinnia.tierlog.protocol.ledger.LedgerEventTypes;
import org.zinnia.tierlog.protocol.ledger.Leg;

/**
 * Emits the ledger's events. Every instruction that is not rejected notifies each of its parties.
 */
final class LedgerEvents {

  private static final byte[] NO_PAYLOAD = new byte[0];

  private LedgerEvents() {}

  static void emitExecuted(BlockContext context, int firstMember, int secondMember) {
    context.emitEvent(firstMember, LedgerEventTypes.EXECUTED, NO_PAYLOAD);
    if (secondMember != firstMember) {
      context.emitEvent(secondMember, LedgerEventTypes.EXECUTED, NO_PAYLOAD);
    }
  }

  /** Skips a member that is negative or repeated. */
  static void emitExecuted(BlockContext context, int signer, int secondMember, int thirdMember) {
    IntStream.of(signer, secondMember, thirdMember)
        .filter(member -> member >= 0)
        .distinct()
        .forEach(member -> context.emitEvent(member, LedgerEventTypes.EXECUTED, NO_PAYLOAD));
  }

  static void emitExecuted(BlockContext context, List<Leg> legs) {
    emitToParties(context, legs, LedgerEventTypes.EXECUTED, NO_PAYLOAD);
  }

  static void emitRejected(BlockContext context, int member, int outcomeCode) {
    context.emitEvent(member, LedgerEventTypes.TRANSFER_REJECTED, new byte[] {(byte) outcomeCode});
  }

  static void emitExpired(BlockContext context, long reservationId, List<Leg> legs) {
    byte[] payload = ByteBuffer.allocate(Long.BYTES).putLong(reservationId).array();
    emitToParties(context, legs, LedgerEventTypes.RESERVATION_EXPIRED, payload);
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
