package org.zinnia.tierlog.protocol.governance;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * What one replica says of its state in tier 2, from which a {@link RecoveryPlan} is drafted.
 *
 * @param nonce identifies the running process
 * @param highest the highest quorum certificate that it knows, which is at least its lock
 * @param highestHeld the highest one whose block it can supply, with all data
 * @param logHeight the height that its log has, or had before damage. Nothing proves it
 * @param lastCommit of a block at or shortly below that of {@code highestHeld}. It is no part of
 *     the encoding, and has a field of its own in the API
 * @param heldBlock the block of {@code highestHeld}, which has such a field too
 */
public record RecoveryReport(
    Nonce nonce,
    boolean isDiskTrusted,
    QuorumCertificate highest,
    @Nullable QuorumCertificate highestHeld,
    long logHeight,
    @Nullable OrderCertificate lastCommit,
    @Nullable Proposal heldBlock)
    implements Encodable {
  public RecoveryReport {
    Checks.checkRange("logHeight", logHeight, 0, Limits.MAX_COUNTER);
  }

  public RecoveryReport(
      Nonce nonce,
      boolean isDiskTrusted,
      QuorumCertificate highest,
      @Nullable QuorumCertificate highestHeld,
      long logHeight) {
    this(nonce, isDiskTrusted, highest, highestHeld, logHeight, null, null);
  }

  /** Creates the report of an engine, which knows neither lower certificates nor the log. */
  public RecoveryReport(
      Nonce nonce, boolean isDiskTrusted, QuorumCertificate highest, boolean holdsProposal) {
    this(nonce, isDiskTrusted, highest, holdsProposal ? highest : null, 0);
  }

  public RecoveryReport withProofs(@Nullable OrderCertificate commit, @Nullable Proposal block) {
    return new RecoveryReport(nonce, isDiskTrusted, highest, highestHeld, logHeight, commit, block);
  }

  /** Returns whether the replica can supply only the blocks below damage, and so cannot vote. */
  public boolean hasOnlyPrefix() {
    return highestHeld != null && highestHeld.getProposal().height() < logHeight;
  }

  public static RecoveryReport decode(Decoder decoder) {
    return new RecoveryReport(
        Nonce.decode(decoder),
        decoder.readBoolean(),
        QuorumCertificate.decode(decoder),
        decoder.readOptional(QuorumCertificate::decode),
        decoder.readLong());
  }

  @Override
  public void encode(Encoder encoder) {
    encoder
        .write(nonce)
        .writeBoolean(isDiskTrusted)
        .write(highest)
        .writeOptional(highestHeld)
        .writeLong(logHeight);
  }
}
