package org.zinnia.tierlog.protocol.governance;

import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.cluster.CarriedChanges;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.ConfigurationChange;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Term;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;

/**
 * Lets replicas that have lost their safety state vote again, on the assumption that no block is
 * committed above {@code certificate}. See docs/reference/recovery.md.
 *
 * @param term the number of the {@link Term} in which the log resumes
 * @param intactMembers those that reported a trusted disk
 * @param lostReplicas those that it lets vote
 * @param consent names every other member, and the certificates that the plan gives up
 * @param carried what the term's first boundary applies, or null
 */
public record RecoveryPlan(
    QuorumCertificate certificate,
    long term,
    List<Integer> intactMembers,
    List<LostReplica> lostReplicas,
    LossConsent consent,
    @Nullable CarriedChanges carried)
    implements Statement {
  /**
   * A replica's wait between accepting a plan and starting its term. The margin covers clock rates.
   */
  public static final long TERM_DELAY_MS = FreshnessProof.LEASE_DURATION_MS + 5000;

  /** How far the proposer's clock may be ahead of a signer's. */
  private static final long MAX_CLOCK_DIFFERENCE_S = 240;

  /** The nonce binds the plan to one process, so that it cannot be used after a later loss. */
  public record LostReplica(int member, Nonce nonce) implements Encodable {
    static LostReplica decode(Decoder decoder) {
      return new LostReplica(decoder.readInt(), Nonce.decode(decoder));
    }

    /** Returns whether {@code report} is of another process that needs a plan too. */
    boolean isReplacedBy(@Nullable RecoveryReport report) {
      return report != null && !report.isDiskTrusted() && !report.nonce().equals(nonce);
    }

    @Override
    public void encode(Encoder encoder) {
      encoder.writeInt(member).write(nonce);
    }
  }

  public RecoveryPlan {
    Checks.checkRange("term", term, certificate.getView().getTerm() + 1, Term.MAX_NUMBER);
    intactMembers = List.copyOf(intactMembers);
    lostReplicas = List.copyOf(lostReplicas);
  }

  /** Creates a plan that carries no change. */
  public RecoveryPlan(
      QuorumCertificate certificate,
      long term,
      List<Integer> intactMembers,
      List<LostReplica> lostReplicas,
      LossConsent consent) {
    this(certificate, term, intactMembers, lostReplicas, consent, null);
  }

  /** Returns this plan with {@code changes} as its carried ones. */
  public RecoveryPlan withChanges(List<ConfigurationChange> changes) {
    return new RecoveryPlan(
        certificate,
        term,
        intactMembers,
        lostReplicas,
        consent,
        changes.isEmpty() ? null : new CarriedChanges(changes));
  }

  public List<ConfigurationChange> listChanges() {
    return carried == null ? List.of() : carried.changes();
  }

  /** Restored disks may have forgotten an earlier plan, so only the time can order the two. */
  static long selectTerm(QuorumCertificate certificate, Instant now) {
    return Math.max(certificate.getView().getTerm() + 1, now.getEpochSecond());
  }

  public static RecoveryPlan decode(Decoder decoder) {
    CarriedChanges carried = decoder.readExtension(CarriedChanges::decode);
    return new RecoveryPlan(
        QuorumCertificate.decode(decoder),
        decoder.readLong(),
        decoder.readList(Limits.MAX_MEMBERS, Decoder::readInt),
        decoder.readList(Limits.MAX_MEMBERS, LostReplica::decode),
        LossConsent.decode(decoder),
        carried);
  }

  /** Returns the height of the block that the log resumes from. */
  public long getHeight() {
    return certificate.getProposal().height();
  }

  /**
   * Returns how many of the intact members may lie without any loss. It is negative if saved
   * instructions can be lost although none does. If the plan's block ends {@code epoch}, it may
   * have committed, so the intact replicas must also rule out a block of the next epoch's voters.
   *
   * @param baseBlock the plan's block, or null if it is unknown or is the epoch's genesis
   */
  public int countToleratedLiars(Epoch epoch, @Nullable Proposal baseBlock) {
    int count = countToleratedLiars(intactMembers.size(), epoch.getValidators());
    if (getHeight() == epoch.getStartCheckpoint().height()) {
      return count;
    }
    if (baseBlock == null || !resumesFrom(baseBlock)) {
      return Math.min(count, -1);
    }
    // A boundary's descendants repeat its checkpoint.
    Checkpoint checkpoint = baseBlock.getBlock().checkpoint();
    if (!checkpoint.isBoundary()) {
      return count;
    }
    Epoch next = epoch.createNext(checkpoint);
    long continuingCount =
        intactMembers.stream()
            .filter(
                member ->
                    next.getConfiguration().isVoter(member)
                        && epoch.getConfiguration().hasSameReplica(member, next.getConfiguration()))
            .count();
    return Math.min(count, countToleratedLiars((int) continuingCount, next.getValidators()));
  }

  private static int countToleratedLiars(int intactCount, ValidatorSet validators) {
    return intactCount + validators.getQuorum() - validators.getSize() - 1;
  }

  public boolean resumesFrom(Proposal block) {
    return block.getRef().equals(certificate.getProposal());
  }

  /**
   * Returns whether {@code commit} proves a block of {@code epoch} that the plan keeps. Every
   * certificate that ranks no lower than a committed block's extends that block.
   */
  public boolean keepsCommit(OrderCertificate commit, Epoch epoch) {
    Rank rank = new Rank(commit.certificate().getView(), commit.checkpoint().height());
    return !rank.isAbove(certificate.getRank()) && commit.verify(epoch);
  }

  /** Returns whether each validator is named exactly once: as intact, as lost or as ignored. */
  public boolean namesEveryValidator(ValidatorSet validators) {
    return Stream.of(
            intactMembers,
            lostReplicas.stream().map(LostReplica::member).toList(),
            consent.ignoredMembers())
        .flatMap(List::stream)
        .sorted()
        .toList()
        .equals(validators.getMembers().stream().sorted().toList());
  }

  /**
   * Returns whether {@code other} certifies a block after the plan's, in the log that it would end.
   */
  public boolean isExceededBy(QuorumCertificate other) {
    return other.statement().engine().equals(engine())
        && other.getView().getTerm() < term
        && other.isAbove(certificate);
  }

  /**
   * Returns whether {@code boundary}, of the plan's epoch or a later one, is in the blocks that it
   * gives up.
   */
  public boolean givesUpBoundary(QuorumCertificate boundary) {
    return boundary.getView().getTerm() < term
        && (boundary.statement().engine().epoch() > engine().epoch() || isExceededBy(boundary))
        && boundary.getProposal().height() <= consent.maxDiscardedHeight();
  }

  /** Returns whether the replica of {@code report} has blocks above the plan's. */
  public boolean omitsBlocksOf(RecoveryReport report) {
    return report.logHeight() > getHeight()
        || (report.highestHeld() != null && isExceededBy(report.highestHeld()));
  }

  /**
   * Checks that the plan cannot outrank one that is drafted after {@code now}.
   *
   * @throws IllegalArgumentException if its term is in the future
   */
  public void checkTerm(Instant now) {
    Checks.checkArgument(
        term <= selectTerm(certificate, now.plusSeconds(MAX_CLOCK_DIFFERENCE_S)),
        "the recovery plan was drafted at %s, but the time is %s: correct the clock, or propose a new plan",
        Instant.ofEpochSecond(term),
        now);
  }

  /** Returns whether the plan relies on the process of {@code member} that has {@code nonce}. */
  public boolean coversProcess(int member, Nonce nonce, boolean isDiskTrusted) {
    return containsNonce(nonce) || (isDiskTrusted && intactMembers.contains(member));
  }

  public boolean containsNonce(Nonce nonce) {
    return lostReplicas.stream().anyMatch(replica -> replica.nonce().equals(nonce));
  }

  @Override
  public EngineId engine() {
    return certificate.statement().engine();
  }

  @Override
  public Domain getDomain() {
    return Domain.RECOVERY_PLAN;
  }

  @Override
  public void encode(Encoder encoder) {
    encoder
        .writeExtension(carried, Encoder::write)
        .write(certificate)
        .writeLong(term)
        .writeList(intactMembers, Encoder::writeInt)
        .writeList(lostReplicas)
        .write(consent);
  }
}
