package org.zinnia.tierlog.protocol.governance;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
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
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.ConfigurationChange;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.MemberRecordBatch;
import org.zinnia.tierlog.protocol.cluster.NamedProcess;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.Promotion;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.cluster.Term;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.proof.EpochChain;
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
 * @param promotedProcesses those that answered among {@link #listPromotedSites}
 */
public record RecoveryPlan(
    QuorumCertificate certificate,
    long term,
    List<Integer> intactMembers,
    List<LostReplica> lostReplicas,
    LossConsent consent,
    @Nullable CarriedChanges carried,
    List<NamedProcess> promotedProcesses)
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

    @Override
    public void encode(Encoder encoder) {
      encoder.writeInt(member).write(nonce);
    }
  }

  /** The fields that protocol version 5 has added. A plan with neither has the earlier encoding. */
  private record Extension(@Nullable CarriedChanges carried, List<NamedProcess> promotedProcesses)
      implements Encodable {
    static final Extension EMPTY = new Extension(null, List.of());

    static Extension decode(Decoder decoder) {
      Extension extension =
          new Extension(
              decoder.readOptional(CarriedChanges::decode), NamedProcess.decodeList(decoder));
      if (extension.equals(EMPTY)) {
        throw new DecodeException("the recovery plan's extension is present, but empty");
      }
      return extension;
    }

    @Override
    public void encode(Encoder encoder) {
      encoder.writeOptional(carried).writeList(promotedProcesses);
    }
  }

  public RecoveryPlan {
    Checks.checkRange("term", term, certificate.getView().getTerm() + 1, Term.MAX_NUMBER);
    intactMembers = List.copyOf(intactMembers);
    lostReplicas = List.copyOf(lostReplicas);
    promotedProcesses = List.copyOf(promotedProcesses);
  }

  /** Creates a plan that carries no change. */
  public RecoveryPlan(
      QuorumCertificate certificate,
      long term,
      List<Integer> intactMembers,
      List<LostReplica> lostReplicas,
      LossConsent consent) {
    this(certificate, term, intactMembers, lostReplicas, consent, null, List.of());
  }

  /** Returns this plan with {@code changes} as its carried ones. */
  public RecoveryPlan withChanges(List<ConfigurationChange> changes) {
    return new RecoveryPlan(
        certificate,
        term,
        intactMembers,
        lostReplicas,
        consent,
        changes.isEmpty() ? null : new CarriedChanges(changes),
        promotedProcesses);
  }

  public RecoveryPlan withPromotedProcesses(List<NamedProcess> processes) {
    return new RecoveryPlan(
        certificate, term, intactMembers, lostReplicas, consent, carried, processes);
  }

  /**
   * Returns the sites without a vote in {@code epoch} that may get one by the plan's block or by
   * its carried changes.
   *
   * @param baseBlock as for {@link #countToleratedLiars}
   */
  public List<Integer> listPromotedSites(Epoch epoch, @Nullable Proposal baseBlock) {
    Configuration configuration = epoch.getConfiguration();
    List<ConfigurationChange> baseChanges =
        baseBlock != null
                && resumesFrom(baseBlock)
                && getHeight() > epoch.getStartCheckpoint().height()
            ? baseBlock.getBlock().checkpoint().listChanges()
            : List.of();
    if (!hasNamingBoundary(epoch)) {
      return List.of();
    }
    List<ConfigurationChange> changes =
        Stream.concat(baseChanges.stream(), listChanges().stream()).toList();
    Stream<Integer> learners =
        changes.stream()
            .flatMap(
                change ->
                    change instanceof Promotion promotion
                        ? Stream.of(promotion.member())
                        : Stream.empty());
    Stream<Integer> switchedSites =
        changes.stream()
            .filter(MemberRecordBatch.class::isInstance)
            .flatMap(change -> change.getNoncesByPromotedMember().keySet().stream())
            .flatMap(member -> Stream.of(member, NodeIds.getStandbyId(member)));
    return Stream.concat(learners, switchedSites)
        .filter(site -> !configuration.isVoter(configuration.getNodeId(site)))
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns whether the boundary that starts its term in {@code epoch} names its processes. */
  boolean hasNamingBoundary(Epoch epoch) {
    return carried != null || epoch.getConfiguration().version() >= ProtocolVersion.NAMED_PROCESSES;
  }

  /** Returns all processes that it names by a nonce. {@code configuration} is that of its epoch. */
  public List<NamedProcess> listNamedProcesses(Configuration configuration) {
    // The exchange of a member's two ids is its own inverse.
    return Stream.concat(
            lostReplicas.stream()
                .map(
                    lost -> new NamedProcess(configuration.getNodeId(lost.member()), lost.nonce())),
            promotedProcesses.stream())
        .toList();
  }

  public List<ConfigurationChange> listChanges() {
    return carried == null ? List.of() : carried.changes();
  }

  public List<Integer> listRemovedMembers() {
    return listChanges().stream()
        .flatMap(
            change ->
                change instanceof GovernanceRecord record
                    ? record.proposal().removedMembers().stream()
                    : Stream.empty())
        .toList();
  }

  /** Restored disks may have forgotten an earlier plan, so only the time can order the two. */
  static long selectTerm(QuorumCertificate certificate, Instant now) {
    return Math.max(certificate.getView().getTerm() + 1, now.getEpochSecond());
  }

  public static RecoveryPlan decode(Decoder decoder) {
    Extension extension =
        Objects.requireNonNullElse(decoder.readExtension(Extension::decode), Extension.EMPTY);
    return new RecoveryPlan(
        QuorumCertificate.decode(decoder),
        decoder.readLong(),
        decoder.readList(Limits.MAX_MEMBERS, Decoder::readInt),
        decoder.readList(Limits.MAX_MEMBERS, LostReplica::decode),
        LossConsent.decode(decoder),
        extension.carried(),
        extension.promotedProcesses());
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

  /**
   * Returns whether a replica that knows {@code epochs}, and whose log is in {@code logEpoch}, has
   * passed the plan. If only the plan's own block has ended its epoch, its term has yet to begin.
   */
  public boolean isOutdated(EpochChain epochs, long logEpoch) {
    Epoch latest = epochs.getLatestEpoch();
    return engine().epoch() < latest.getNumber()
        && (latest.getTerm().number() >= term || latest.getStartCheckpoint().height() > getHeight())
        && (engine().epoch() < logEpoch
            || !givesUpBoundary(epochs.getBoundaries(latest.getNumber()).getLast().certificate()));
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
    return lostReplicas.stream().anyMatch(replica -> replica.nonce().equals(nonce))
        || promotedProcesses.stream().anyMatch(process -> process.nonce().equals(nonce));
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
    Extension extension = new Extension(carried, promotedProcesses);
    encoder
        .writeExtension(extension.equals(Extension.EMPTY) ? null : extension, Encoder::write)
        .write(certificate)
        .writeLong(term)
        .writeList(intactMembers, Encoder::writeInt)
        .writeList(lostReplicas)
        .write(consent);
  }
}
