package org.zinnia.tierlog.consensus.message;

import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * States that the signer sees no commits, and knows of no certificate above {@code highest}. It is
 * not binding.
 *
 * @param nonceRoot the root of a Merkle tree of starting validators' nonces, which shows them that
 *     the statement is newer than their start
 */
public record RollCallStatement(Hash nonceRoot, VoteStatement highest) implements Statement {
  public static RollCallStatement decode(Decoder decoder) {
    return new RollCallStatement(Hash.decode(decoder), VoteStatement.decode(decoder));
  }

  @Override
  public EngineId engine() {
    return highest.engine();
  }

  @Override
  public Domain getDomain() {
    return Domain.ROLL_CALL;
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(nonceRoot).write(highest);
  }
}
