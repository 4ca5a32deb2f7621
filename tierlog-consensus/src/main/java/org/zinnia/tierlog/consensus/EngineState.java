package org.zinnia.tierlog.consensus;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * What one engine keeps on disk. A signature leaves the replica only after the state that it
 * promises has been synced.
 *
 * @param view the highest view entered; the validator never votes in a lower one
 * @param lastVoted the highest vote, or the highest certificate adopted in place of one
 * @param lock the highest {@code justify} of any proposal voted for
 * @param timeoutVotes the highest timeout certificate, without which peers could not be brought
 *     into this validator's round after a restart
 */
public record EngineState(
    View view,
    VoteStatement lastVoted,
    QuorumCertificate lock,
    @Nullable TimeoutCertificate timeoutVotes)
    implements Encodable {
  /** Returns the state of a validator that has signed nothing. */
  public static EngineState createInitial(ValidatorSet validators) {
    QuorumCertificate genesis = validators.getGenesisCertificate();
    return new EngineState(genesis.getView(), genesis.statement(), genesis, null);
  }

  public static EngineState decode(Decoder decoder) {
    return new EngineState(
        View.decode(decoder),
        VoteStatement.decode(decoder),
        QuorumCertificate.decode(decoder),
        decoder.readOptional(TimeoutCertificate::decode));
  }

  public EngineId getEngine() {
    return lastVoted.engine();
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(view).write(lastVoted).write(lock).writeOptional(timeoutVotes);
  }
}
