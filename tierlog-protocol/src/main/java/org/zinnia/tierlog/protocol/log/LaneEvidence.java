package org.zinnia.tierlog.protocol.log;

import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Domain;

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

  /** Returns whether a child of the block with the checkpoint {@code parent} may record this. */
  default boolean isRecordableAfter(Checkpoint parent, Epoch epoch) {
    return true;
  }

  static LaneEvidence decode(Decoder decoder) {
    int start = decoder.getOffset();
    int kind = decoder.readByte();
    LaneEvidence evidence =
        switch (kind) {
          case 0 -> Fork.decodeFields(decoder);
          case 1 -> InvalidBatch.decodeFields(decoder);
          case 2 -> new LostQuorum(EngineId.decode(decoder), AggregateSignature.decode(decoder));
          default -> throw new DecodeException("unknown kind of evidence " + kind);
        };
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
      encoder.writeByte(0).write(lower).write(higher).writeList(path);
    }
  }

  /**
   * A quorum's statement that it has lost its votes in the lane. It accuses nobody, and the block
   * that records it ends the epoch.
   */
  record LostQuorum(EngineId engine, AggregateSignature signature) implements LaneEvidence {
    /** Limits how often liars that are a quorum of one committee can end an epoch. */
    public static final long MIN_EPOCH_DURATION_MS = 60_000;

    /** What each member of that quorum signs. */
    public record Claim(EngineId engine) implements Statement {
      @Override
      public Domain getDomain() {
        return Domain.LOST_QUORUM;
      }

      @Override
      public void encode(Encoder encoder) {
        encoder.write(engine);
      }
    }

    @Override
    public EngineId getEngine() {
      return engine;
    }

    @Override
    public boolean verify(Epoch epoch) {
      return epoch.getConfiguration().version() >= ProtocolVersion.LOST_QUORUMS
          && epoch.getCommittees().stream()
              .anyMatch(
                  committee ->
                      committee.getEngine().equals(engine)
                          && signature.signers().cardinality() >= committee.getQuorum()
                          && committee.verifySignature(new Claim(engine), signature));
    }

    @Override
    public boolean isRecordableAfter(Checkpoint parent, Epoch epoch) {
      return parent.timestampMs() - epoch.getStartCheckpoint().timestampMs()
          >= MIN_EPOCH_DURATION_MS;
    }

    @Override
    public void encode(Encoder encoder) {
      encoder.writeByte(2).write(engine).write(signature);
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
      encoder.writeByte(1).write(commit).write(batch).writeList(bundles);
    }
  }
}
