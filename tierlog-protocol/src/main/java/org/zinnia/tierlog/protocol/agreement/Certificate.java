package org.zinnia.tierlog.protocol.agreement;

import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;

/** A statement that a quorum is claimed to have signed. A validator set verifies the claim. */
public interface Certificate extends Encodable {
  Statement statement();

  AggregateSignature signature();

  @Override
  default void encode(Encoder encoder) {
    encoder.write(statement()).write(signature());
  }
}
