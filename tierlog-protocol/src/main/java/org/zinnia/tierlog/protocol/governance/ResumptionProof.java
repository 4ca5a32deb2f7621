package org.zinnia.tierlog.protocol.governance;

import java.util.List;
import java.util.stream.IntStream;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Shows which log a recovery plan has resumed. A log that the plan discarded is certified too, but
 * cannot contain a nonce that the plan names.
 *
 * @param blocks a chain from a block with such a nonce to the block that {@code commit} commits
 */
public record ResumptionProof(
    RecoveryCertificate certificate, List<Proposal> blocks, QuorumCertificate commit)
    implements Encodable {
  public ResumptionProof {
    Checks.checkArgument(!blocks.isEmpty(), "a resumption proof has no blocks");
    blocks = List.copyOf(blocks);
  }

  public static ResumptionProof decode(Decoder in) {
    return new ResumptionProof(
        RecoveryCertificate.decode(in),
        in.readList(Integer.MAX_VALUE, Proposal::decode),
        QuorumCertificate.decode(in));
  }

  public Hash computePlanDigest() {
    return Domain.RECOVERY_PLAN.computeHash(certificate.statement());
  }

  /** Returns whether this proof is the later one, and its plan resumed below {@code other}. */
  public boolean discards(ResumptionProof other) {
    Checkpoint earlier = other.blocks.getFirst().getBlock().checkpoint();
    return earlier.timestampMs() < blocks.getFirst().getBlock().checkpoint().timestampMs()
        && earlier.height() > certificate.statement().certificate().getProposal().height();
  }

  /** Verifies the proof with the validators of the plan's epoch, and those of the commit's. */
  public boolean verify(ValidatorSet planValidators, ValidatorSet commitValidators) {
    return blocks.getFirst().getNonces().stream().anyMatch(certificate.statement()::containsNonce)
        && IntStream.range(1, blocks.size())
            .allMatch(index -> blocks.get(index).getParent().equals(blocks.get(index - 1).getRef()))
        && commit.commits(blocks.getLast().getRef())
        && certificate.verify(planValidators)
        && commitValidators.verifyCertificate(commit);
  }

  @Override
  public void encode(Encoder out) {
    out.write(certificate).writeList(blocks).write(commit);
  }
}
