package org.zinnia.tierlog.protocol.ledger;

import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/** The banks between which a {@link LedgerInstruction.AgentPayment} moves money. */
public record PaymentAgents(AgentId payer, AgentId payee) implements Encodable {
  public static PaymentAgents decode(Decoder decoder) {
    return new PaymentAgents(AgentId.decode(decoder), AgentId.decode(decoder));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(payer).write(payee);
  }
}
