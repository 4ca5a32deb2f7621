package org.zinnia.tierlog.consensus.message;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * The certificates that bring another validator up to the sender's round, view and chain.
 *
 * @param highest the sender's highest quorum certificate
 * @param commit its highest commit certificate
 * @param timeoutVotes its highest timeout certificate
 */
public record Progress(
    QuorumCertificate highest,
    @Nullable QuorumCertificate commit,
    @Nullable TimeoutCertificate timeoutVotes)
    implements Encodable {
  public static Progress decode(Decoder decoder) {
    return new Progress(
        QuorumCertificate.decode(decoder),
        decoder.readOptional(QuorumCertificate::decode),
        decoder.readOptional(TimeoutCertificate::decode));
  }

  public EngineId getEngine() {
    return highest.statement().engine();
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(highest).writeOptional(commit).writeOptional(timeoutVotes);
  }
}
