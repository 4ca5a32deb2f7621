package org.zinnia.tierlog.protocol.log;

import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * Proof that more than a third of a committee is faulty or has lost its votes. A block records it,
 * and the lane is suspended for the rest of the epoch. Anyone who knows the epoch can check it.
 */
public sealed interface LaneEvidence extends Encodable {
  /** Larger evidence is not recorded. The lane then only stalls, as if it had withheld its data. */
  int MAX_BYTES = 128 << 10;

  EngineId getEngine();

  /** Returns whether this proves its lane of {@code epoch} corrupted. */
  boolean verify(Epoch epoch);

  /** Returns the members that this verified evidence shows to be faulty, in ascending order. */
  default List<Integer> findDoubleSigners(Epoch epoch) {
    return List.of();
  }

  static LaneEvidence decode(Decoder decoder) {
    int start = decoder.getOffset();
    LaneEvidence evidence =
        decoder.readBoolean() ? InvalidBatch.decodeFields(decoder) : Fork.decodeFields(decoder);
    Checks.checkRange("evidence size in bytes", decoder.getOffset() - start, 0, MAX_BYTES);
    return evidence;
  }

  /** Reads a lane's proposal. Refusing a block before parsing it keeps evidence from nesting. */
  private static Proposal decodeBatch(Decoder decoder) {
    return Proposal.decode(decoder, false);
  }

  /**
   * Two commits of one lane, neither of which extends the other.
   *
   * @param path the batches above {@code lower}'s height that lead to {@code higher}'s batch, in
   *     ascending order
   */
  record Fork(QuorumCertificate lower, QuorumCertificate higher, List<Proposal> path)
      implements LaneEvidence {
    public Fork {
      Checks.checkArgument(
          lower.isCommit() && higher.isCommit(), "a fork needs two commit certificates");
      path = List.copyOf(path);
    }

    private static Fork decodeFields(Decoder decoder) {
      return new Fork(
          QuorumCertificate.decode(decoder),
          QuorumCertificate.decode(decoder),
          decoder.readList(MAX_BYTES, LaneEvidence::decodeBatch));
    }

    @Override
    public EngineId getEngine() {
      return lower.statement().engine();
    }

    @Override
    public boolean verify(Epoch epoch) {
      ProposalRef ancestor = higher.getCommitted();
      for (Proposal batch : path.reversed()) {
        if (!batch.getRef().equals(ancestor)) {
          return false;
        }
        ancestor = batch.getParent();
      }
      return ancestor.height() == lower.getCommitted().height()
          && !ancestor.equals(lower.getCommitted())
          && higher.statement().engine().equals(getEngine())
          && epoch.verifyLaneCertificates(List.of(lower, higher));
    }

    /**
     * Returns the members that this verified evidence shows to have voted twice at one height of
     * one view. At different heights a correct member may have followed a certificate to the other
     * branch.
     */
    @Override
    public List<Integer> findDoubleSigners(Epoch epoch) {
      ValidatorSet committee = epoch.getCommittees().get(getEngine().lane());
      return lower.getRank().equals(higher.getRank())
          ? committee.getMembers().stream()
              .filter(
                  member ->
                      committee.hasSigned(member, lower) && committee.hasSigned(member, higher))
              .sorted()
              .toList()
          : List.of();
    }

    @Override
    public void encode(Encoder encoder) {
      encoder.writeBoolean(false).write(lower).write(higher).writeList(path);
    }
  }

  /**
   * A committed batch with a bundle that its member did not authorise.
   *
   * @param bundles all of the batch's bundles, which together give its digest
   */
  record InvalidBatch(QuorumCertificate commit, Proposal batch, List<BundleSummary> bundles)
      implements LaneEvidence {
    public InvalidBatch {
      bundles = List.copyOf(bundles);
    }

    private static InvalidBatch decodeFields(Decoder decoder) {
      return new InvalidBatch(
          QuorumCertificate.decode(decoder),
          decodeBatch(decoder),
          decoder.readList(MAX_BYTES, BundleSummary::decode));
    }

    @Override
    public EngineId getEngine() {
      return commit.statement().engine();
    }

    @Override
    public boolean verify(Epoch epoch) {
      return commit.commits(batch.getRef())
          && batch.getBatch().bodyDigest().equals(BundleSummary.computeBodyDigest(bundles))
          && epoch.verifyLaneCertificates(List.of(commit))
          && bundles.stream().anyMatch(bundle -> bundle.findFault(epoch) != null);
    }

    @Override
    public void encode(Encoder encoder) {
      encoder.writeBoolean(true).write(commit).write(batch).writeList(bundles);
    }
  }
}
