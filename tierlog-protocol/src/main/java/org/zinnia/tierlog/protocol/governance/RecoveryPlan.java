package org.zinnia.tierlog.protocol.governance;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Term;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;

/**
 * Lets replicas that have lost their safety state vote again, on the assumption that no block is
 * committed above {@code certificate}. See docs/recovery.md.
 *
 * @param term the number of the {@link Term} in which the log resumes
 * @param intactMembers those that reported a trusted disk
 * @param lostReplicas those that it lets vote
 */
public record RecoveryPlan(
    QuorumCertificate certificate,
    long term,
    List<Integer> intactMembers,
    List<LostReplica> lostReplicas)
    implements Statement {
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
    Checks.checkArgument(
        Set.copyOf(intactMembers).size() == intactMembers.size(),
        "the intact members %s repeat a member",
        intactMembers);
  }

  /**
   * Drafts the plan that resumes from the highest reported certificate. A report of an earlier
   * epoch, or with an invalid certificate, counts as missing.
   *
   * @throws IllegalArgumentException if the cluster needs no plan, or none can succeed
   */
  public static RecoveryPlan draft(
      Epoch epoch, Map<Integer, RecoveryReport> reportsByMember, Instant now) {
    checkNoLaterEpoch(epoch, reportsByMember);
    ValidatorSet validators = epoch.getValidators();
    Map<Integer, RecoveryReport> reports = new TreeMap<>(reportsByMember);
    reports.values().removeIf(report -> !validators.verifyCertificate(report.highest()));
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
    RecoveryReport best =
        Collections.max(
            reports.values(),
            Comparator.comparing((RecoveryReport report) -> report.highest().getRank())
                .thenComparing(RecoveryReport::holdsProposal));
    Checks.checkArgument(
        best.holdsProposal(),
        "no replica that answers holds the certified block at height %d: start the others, or restore a later backup. A backup whose snapshot file is newer than its log must be restored without that file",
        best.highest().getProposal().height());
    return new RecoveryPlan(
        best.highest(),
        selectTerm(best.highest(), now),
        List.copyOf(intactMembers),
        List.copyOf(lostReplicas));
  }

  /**
   * Without its boundary, a later epoch's certificate cannot be verified, nor shown to be false.
   */
  private static void checkNoLaterEpoch(Epoch epoch, Map<Integer, RecoveryReport> reportsByMember) {
    reportsByMember.forEach(
        (member, report) -> {
          long reportedEpoch = report.highest().statement().engine().epoch();
          Checks.checkArgument(
              reportedEpoch <= epoch.getNumber(),
              "member %d reports epoch %d, expected at most %d: connect the others to a replica that holds the certified block at the boundary, restore a later backup, or give up that data with --ignore-member",
              member,
              reportedEpoch,
              epoch.getNumber());
        });
  }

  /** Restored disks may have forgotten an earlier plan, so only the time can order the two. */
  private static long selectTerm(QuorumCertificate certificate, Instant now) {
    return Math.max(certificate.getView().getTerm() + 1, now.getEpochSecond());
  }

  public static RecoveryPlan decode(Decoder decoder) {
    return new RecoveryPlan(
        QuorumCertificate.decode(decoder),
        decoder.readLong(),
        decoder.readList(Limits.MAX_MEMBERS, Decoder::readInt),
        decoder.readList(Limits.MAX_MEMBERS, LostReplica::decode));
  }

  /**
   * Compares the plan with reports that did not come from its proposer.
   *
   * @throws IllegalArgumentException if they do not confirm it
   */
  public void checkReports(Epoch epoch, Map<Integer, RecoveryReport> reportsByMember) {
    checkNoLaterEpoch(epoch, reportsByMember);
    reportsByMember.forEach(
        (member, report) ->
            Checks.checkArgument(
                !report.highest().isAbove(certificate)
                    || !epoch.getValidators().verifyCertificate(report.highest()),
                "member %d has a higher certificate than the recovery plan, at height %d: propose a new plan, or give up that data with --ignore-member",
                member,
                report.highest().getProposal().height()));
    for (int member : intactMembers) {
      RecoveryReport report = reportsByMember.get(member);
      Checks.checkArgument(
          report != null
              && report.isDiskTrusted()
              && epoch.getValidators().verifyCertificate(report.highest()),
          "member %d does not confirm the trusted disk that the recovery plan relies on",
          member);
    }
    List<Integer> restartedMembers =
        lostReplicas.stream()
            .filter(replica -> replica.isReplacedBy(reportsByMember.get(replica.member())))
            .map(LostReplica::member)
            .toList();
    Checks.checkArgument(
        restartedMembers.isEmpty()
            || intactMembers.size() + lostReplicas.size() - restartedMembers.size()
                >= epoch.getValidators().getQuorum(),
        "the recovery plan covers no quorum, because members %s have another nonce: propose a new plan",
        restartedMembers);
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
        .write(certificate)
        .writeLong(term)
        .writeList(intactMembers, Encoder::writeInt)
        .writeList(lostReplicas);
  }
}
