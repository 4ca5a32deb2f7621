package org.zinnia.tierlog.protocol.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * One transfer with its attachment, in any encoding: a plain transfer, linked transfers with one
 * leg, or a payment between agents.
 *
 * @param currency null for a plain transfer
 * @param agents null unless it is a {@link LedgerInstruction.AgentPayment}
 */
public record SingleTransfer(
    Transfer transfer, @Nullable CurrencyCode currency, @Nullable PaymentAgents agents) {
  /** Returns null for any other instruction. */
  public static @Nullable SingleTransfer tryParse(Bytes instruction) {
    if (Transfer.parseHeader(instruction) != null) {
      return new SingleTransfer(Transfer.parse(instruction), null, null);
    }
    return tryConvert(LedgerInstruction.tryParse(instruction), instruction);
  }

  /** Like {@link #tryParse}, for {@code bytes} that start with {@code parsed}. */
  public static @Nullable SingleTransfer tryConvert(
      @Nullable LedgerInstruction parsed, Bytes bytes) {
    return switch (parsed) {
      case LedgerInstruction.LinkedTransfers(long expiresAtMs, List<Leg> legs)
          when legs.size() == 1 ->
          create(
              expiresAtMs,
              legs.getFirst(),
              null,
              bytes,
              LedgerInstruction.LinkedTransfers.SINGLE_LEG_BYTES);
      case LedgerInstruction.AgentPayment payment ->
          create(
              payment.expiresAtMs(),
              payment.leg(),
              payment.agents(),
              bytes,
              payment.toBytes().getLength());
      case null, default -> null;
    };
  }

  private static SingleTransfer create(
      long expiresAtMs,
      Leg leg,
      @Nullable PaymentAgents agents,
      Bytes bytes,
      int attachmentOffset) {
    Bytes attachment = bytes.slice(attachmentOffset, bytes.getLength() - attachmentOffset);
    return new SingleTransfer(
        new Transfer(leg.payer(), leg.payee(), leg.amount(), attachment, expiresAtMs),
        leg.currency(),
        agents);
  }
}
