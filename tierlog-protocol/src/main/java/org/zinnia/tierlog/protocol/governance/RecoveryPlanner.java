package org.zinnia.tierlog.protocol.governance;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NamedProcess;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan.LostReplica;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;

/** Drafts a {@link RecoveryPlan} from the replicas' reports, and checks one against them. */
public final class RecoveryPlanner {
  private final Epoch epoch;
  private final ValidatorSet validators;
  private final Map<Integer, RecoveryReport> reportsByMember;

  /**
   * The reports without an invalid certificate of the epoch. Any other counts as no answer.
   * Replicas copy nothing before they have a plan, so they may be in earlier epochs.
   */
  private final Map<Integer, RecoveryReport> validReports;

  /** All reports, also those of followers in an earlier epoch. */
  private final Map<Integer, RecoveryReport> reportsByNode;

  /** The valid reports of the standbys, observers and learners that are in the epoch. */
  private final Map<Integer, RecoveryReport> reportsByFollower;

  /** Takes the reports by node id, of voters and of replicas without a vote. */
  public RecoveryPlanner(Epoch epoch, Map<Integer, RecoveryReport> reportsByNode) {
    this.epoch = epoch;
    this.validators = epoch.getValidators();
    this.reportsByNode = Map.copyOf(reportsByNode);
    this.reportsByMember = new TreeMap<>(reportsByNode);
    this.reportsByMember.keySet().retainAll(validators.getMembers());
    this.validReports = new TreeMap<>(this.reportsByMember);
    validReports.values().removeIf(report -> !isValid(report));
    this.reportsByFollower = new TreeMap<>(reportsByNode);
    reportsByFollower.keySet().removeIf(validators::contains);
    reportsByFollower.values().removeIf(report -> !isOfEpoch(report.highest()) || !isValid(report));
  }

  private boolean isValid(RecoveryReport report) {
    return Stream.concat(Stream.of(report.highest()), Stream.ofNullable(report.highestHeld()))
        .distinct()
        .filter(this::isOfEpoch)
        .allMatch(validators::verifyCertificate);
  }

  /**
   * Returns the highest reported commit that {@code plan} keeps. The certified blocks above it may
   * have lost a view change, so their indexes may have gone to other instructions.
   */
  public Optional<OrderCertificate> findLastCommit(RecoveryPlan plan) {
    return Stream.concat(validReports.values().stream(), reportsByFollower.values().stream())
        .flatMap(report -> Stream.ofNullable(report.lastCommit()))
        .sorted(Comparator.comparingLong(commit -> -commit.checkpoint().height()))
        .filter(commit -> plan.keepsCommit(commit, epoch))
        .findFirst();
  }

  /** Returns the block that {@code plan} resumes from, if a replica has reported it. */
  public Optional<Proposal> findBaseBlock(RecoveryPlan plan) {
    return Stream.concat(validReports.values().stream(), reportsByFollower.values().stream())
        .flatMap(report -> Stream.ofNullable(report.heldBlock()))
        .filter(plan::resumesFrom)
        .findFirst();
  }

  /**
   * Returns {@code plan} with the process of each site that it promotes.
   *
   * @param unlistedReports returns the report of a site that only a later epoch lists, or null
   */
  public RecoveryPlan namePromotedProcesses(
      RecoveryPlan plan, IntFunction<@Nullable RecoveryReport> unlistedReports) {
    List<NamedProcess> processes = new ArrayList<>();
    for (int site : plan.listPromotedSites(epoch, findBaseBlock(plan).orElse(null))) {
      RecoveryReport report = reportsByNode.get(epoch.getConfiguration().getNodeId(site));
      report = report != null ? report : unlistedReports.apply(site);
      if (report != null) {
        processes.add(new NamedProcess(site, report.nonce()));
      }
    }
    return plan.withPromotedProcesses(processes);
  }

  /**
   * Throws {@link IllegalArgumentException} if {@code plan} would supersede a trusted disk. Members
   * check that before they sign.
   */
  public void checkLostReplicas(RecoveryPlan plan) {
    for (LostReplica lost : plan.lostReplicas()) {
      RecoveryReport report = validReports.get(lost.member());
      Checks.checkArgument(
          report == null || !report.isDiskTrusted() || report.nonce().equals(lost.nonce()),
          "member %d has a trusted disk, but the recovery plan names another process of it as lost: propose a new plan",
          lost.member());
    }
  }

  /**
   * Drafts the plan that resumes from the highest certificate whose block a replica holds.
   *
   * @throws IllegalArgumentException if the cluster needs no plan, if none can succeed, or if it
   *     would lose more than {@code consent} allows
   */
  public RecoveryPlan draftPlan(LossConsent consent, Instant now) {
    Checks.checkArgument(
        validators.getMembers().containsAll(consent.ignoredMembers()),
        "the ignored members %s include one that does not vote in epoch %d",
        consent.ignoredMembers(),
        epoch.getNumber());
    checkNoLaterEpoch(consent);
    Map<Integer, RecoveryReport> reports = new TreeMap<>(validReports);
    consent.ignoredMembers().forEach(reports::remove);
    List<Integer> intactMembers = new ArrayList<>();
    List<LostReplica> lostReplicas = new ArrayList<>();
    reports.forEach(
        (member, report) -> {
          if (report.isDiskTrusted()) {
            intactMembers.add(member);
          } else {
            lostReplicas.add(new LostReplica(member, report.nonce()));
          }
        });
    Checks.checkArgument(
        reports.size() >= validators.getQuorum(),
        "%d replicas answer in epoch %d, expected at least %d: start the others first",
        reports.size(),
        epoch.getNumber(),
        validators.getQuorum());
    Checks.checkArgument(
        intactMembers.size() < validators.getQuorum(),
        "%d replicas have a trusted disk, which is a quorum: the cluster needs no recovery plan",
        intactMembers.size());
    checkNoAbsentMember(reports.keySet(), consent);
    QuorumCertificate base =
        Stream.concat(reports.values().stream(), reportsByFollower.values().stream())
            .flatMap(report -> Stream.ofNullable(report.highestHeld()))
            .filter(this::isOfEpoch)
            .max(Comparator.comparing(QuorumCertificate::getRank))
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "no replica that answers holds the certified block that its log needs next: restore another backup. A backup whose snapshot file is newer than its log must be restored without that file"));
    RecoveryPlan plan =
        new RecoveryPlan(
            base, RecoveryPlan.selectTerm(base, now), intactMembers, lostReplicas, consent);
    checkPlan(plan);
    long voterCount =
        reports.values().stream().filter(report -> report.logHeight() <= plan.getHeight()).count();
    Checks.checkArgument(
        voterCount >= validators.getQuorum(),
        "%d replicas can resume at height %d, expected at least %d: restore or empty damaged ones, but keep the one that supplies the log",
        voterCount,
        plan.getHeight(),
        validators.getQuorum());
    return plan;
  }

  /**
   * Compares a plan with the reports, which need not be those of its proposer.
   *
   * @throws IllegalArgumentException if they do not confirm it
   */
  public void checkPlan(RecoveryPlan plan) {
    checkNoLaterEpoch(plan.consent());
    reportsByFollower.forEach((node, report) -> checkFollower(plan, node, report));
    checkDiscardedHeight(plan);
    reportsByMember.forEach(
        (member, report) ->
            Checks.checkArgument(
                plan.consent().ignoredMembers().contains(member)
                    || !omitsSuppliableBlocks(plan, member, report),
                "member %d holds blocks above height %d, where the recovery plan resumes: propose a new plan, or give up all its data with --ignore-member",
                member,
                plan.getHeight()));
    for (int member : plan.intactMembers()) {
      RecoveryReport report = validReports.get(member);
      Checks.checkArgument(
          report != null && report.isDiskTrusted(),
          "member %d does not confirm the trusted disk that the recovery plan relies on",
          member);
    }
    // Only the proposer claims that a silent member's disk is lost.
    checkNoAbsentMember(reportsByMember.keySet(), plan.consent());
    List<Integer> restartedMembers =
        plan.lostReplicas().stream()
            .filter(replica -> isUncovered(plan, replica))
            .map(LostReplica::member)
            .toList();
    // Once the term has begun, a returned member can vote only with this plan.
    long returnedCount =
        plan.consent().ignoredMembers().stream()
            .map(validReports::get)
            .filter(report -> report != null && report.isDiskTrusted())
            .count();
    Checks.checkArgument(
        restartedMembers.isEmpty()
            || plan.intactMembers().size()
                    + plan.lostReplicas().size()
                    - restartedMembers.size()
                    + returnedCount
                >= validators.getQuorum(),
        "the recovery plan covers no quorum, because members %s have another nonce: propose a new plan",
        restartedMembers);
  }

  /**
   * Returns whether {@code lost} has been replaced by a process that cannot vote in the plan's
   * term. If the term's boundary names processes, that includes one with a trusted disk, unless it
   * has reached the term: it cannot tell whether the named process still signs.
   */
  private boolean isUncovered(RecoveryPlan plan, LostReplica lost) {
    RecoveryReport report = reportsByMember.get(lost.member());
    if (report == null || report.nonce().equals(lost.nonce())) {
      return false;
    }
    return !report.isDiskTrusted()
        || (plan.hasNamingBoundary(epoch) && report.highest().getView().getTerm() < plan.term());
  }

  /** A replica without a vote has only committed blocks, and counts only for what it proves. */
  private void checkFollower(RecoveryPlan plan, int node, RecoveryReport report) {
    Checks.checkArgument(
        report.highestHeld() == null || !plan.isExceededBy(report.highestHeld()),
        "%s holds blocks above height %d, where the recovery plan resumes: propose a new plan, or give up all its data with --ignore-observer %d",
        NodeIds.formatNode(node),
        plan.getHeight(),
        node);
    QuorumCertificate highest = report.highest();
    if (highest.isCommit() && highest.getView().getTerm() < plan.term()) {
      long height = highest.getCommitted().height();
      Checks.checkArgument(
          !new Rank(highest.getView(), height).isAbove(plan.certificate().getRank())
              || height <= plan.consent().maxDiscardedHeight(),
          "%s shows that block %d is committed, but cannot supply it with its certificate, and the recovery plan resumes at height %d: start another holder, or restore a later backup, and propose a new plan. To lose those blocks instead, propose with --give-up-height %d",
          NodeIds.formatNode(node),
          height,
          plan.getHeight(),
          height);
    }
  }

  /** Only the height in the plan's consent covers the blocks above a replica's damage. */
  private boolean omitsSuppliableBlocks(RecoveryPlan plan, int member, RecoveryReport report) {
    if (!validReports.containsKey(member)) {
      return report.logHeight() > plan.getHeight();
    }
    return report.hasOnlyPrefix()
        ? plan.isExceededBy(Objects.requireNonNull(report.highestHeld()))
        : plan.omitsBlocksOf(report);
  }

  private boolean isOfEpoch(QuorumCertificate certificate) {
    return certificate.statement().engine().epoch() == epoch.getNumber();
  }

  private void checkNoAbsentMember(Set<Integer> answeringMembers, LossConsent consent) {
    List<Integer> absentMembers =
        validators.getMembers().stream()
            .filter(
                member ->
                    !answeringMembers.contains(member)
                        && !consent.ignoredMembers().contains(member))
            .toList();
    Checks.checkArgument(
        absentMembers.isEmpty(),
        "members %s do not answer in epoch %d, and may hold the only copy of saved instructions: start their replicas, or give up their data by proposing with --ignore-member for each",
        absentMembers,
        epoch.getNumber());
  }

  /**
   * Without its boundary, a later epoch's certificate cannot be verified, nor shown to be false.
   */
  private void checkNoLaterEpoch(LossConsent consent) {
    reportsByMember.forEach(
        (member, report) ->
            Checks.checkArgument(
                getEpochNumber(report) <= epoch.getNumber()
                    || consent.ignoredMembers().contains(member)
                    || (report.hasOnlyPrefix() && consent.maxDiscardedHeight() > 0),
                "member %d reports epoch %d, expected at most %d: start a replica that holds the certified block at the boundary, or restore a later backup. If that member's log is damaged, --give-up-height keeps the blocks below the damage, and --ignore-member gives up all its data",
                member,
                getEpochNumber(report),
                epoch.getNumber()));
  }

  private void checkDiscardedHeight(RecoveryPlan plan) {
    NavigableMap<Long, Integer> membersByHeight = new TreeMap<>();
    reportsByMember.forEach(
        (member, report) -> {
          if (report.logHeight() > plan.getHeight()) {
            membersByHeight.put(report.logHeight(), member);
          }
          if (getEpochNumber(report) > epoch.getNumber()
              || (validReports.containsKey(member)
                  && isOfEpoch(report.highest())
                  && report.highest().getView().getTerm() != plan.term()
                  && report.highest().isAbove(plan.certificate()))) {
            membersByHeight.put(report.highest().getProposal().height(), member);
          }
        });
    Map.Entry<Long, Integer> highest = membersByHeight.lastEntry();
    if (highest != null) {
      Checks.checkArgument(
          highest.getKey() <= plan.consent().maxDiscardedHeight(),
          "member %d has a higher certificate than the recovery plan, which resumes at height %d, and no replica of the plan holds the certified block at height %d: start its holder, or restore a later backup, and propose a new plan. A backup whose snapshot file is newer than its log must be restored without that file. To lose those blocks instead, propose with --give-up-height %d",
          highest.getValue(),
          plan.getHeight(),
          highest.getKey(),
          highest.getKey());
    }
  }

  private static long getEpochNumber(RecoveryReport report) {
    return report.highest().statement().engine().epoch();
  }
}
