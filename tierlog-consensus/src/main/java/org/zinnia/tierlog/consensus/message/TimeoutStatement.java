package org.zinnia.tierlog.consensus.message;

import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;

/** States that the signer sees no acceptable progress in {@code round}. It is not binding. */
public record TimeoutStatement(EngineId engine, long round) implements Statement {
  public TimeoutStatement {
    Checks.checkRange("round", round, 0, Limits.MAX_COUNTER - 1);
  }

  public static TimeoutStatement decode(Decoder decoder) {
    return new TimeoutStatement(EngineId.decode(decoder), decoder.readLong());
  }

  @Override
  public Domain getDomain() {
    return Domain.TIMEOUT_VOTE;
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(engine).writeLong(round);
  }
}
