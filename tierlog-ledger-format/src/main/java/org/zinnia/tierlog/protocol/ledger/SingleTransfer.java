package org.zinnia.tierlog.protocol.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * One transfer with its attachment, in either encoding: a plain transfer, or linked transfers with
 * one leg.
 *
 * @param currency null for a plain transfer
 */
public record SingleTransfer(Transfer transfer, @Nullable CurrencyCode currency) {
  /** Returns null for any other instruction. */
  public static @Nullable SingleTransfer tryParse(Bytes instruction) {
    if (Transfer.parseHeader(instruction) != null) {
      return new SingleTransfer(Transfer.parse(instruction), null);
    }
    if (LedgerInstruction.tryParse(instruction)
            instanceof LedgerInstruction.LinkedTransfers(long expiresAtMs, List<Leg> legs)
        && legs.size() == 1) {
      Leg leg = legs.getFirst();
      int offset = LedgerInstruction.LinkedTransfers.SINGLE_LEG_BYTES;
      Bytes attachment = instruction.slice(offset, instruction.getLength() - offset);
      return new SingleTransfer(
          new Transfer(leg.payer(), leg.payee(), leg.amount(), attachment, expiresAtMs),
          leg.currency());
    }
    return null;
  }
}
