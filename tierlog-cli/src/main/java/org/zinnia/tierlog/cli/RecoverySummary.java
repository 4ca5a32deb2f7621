package org.zinnia.tierlog.cli;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NamedProcess;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * What a member reads before it signs a recovery plan.
 *
 * @param digest of the signed bytes, which members compare outside tierlog
 * @param toleratedLiarCount how many intact members may lie without any loss; negative if saved
 *     instructions can be lost although none does
 * @param firstIndexAtRisk the plan keeps every instruction of {@code keptTerm} below this index
 * @param keptTerm that of the log that it resumes. The disks may have forgotten a later one
 * @param keptUntilMs the log's time at that index
 * @param promotedSites the standbys and learners that get a vote, and whose processes the plan
 *     names
 * @param absentPromotedSites the others that get one
 */
record RecoverySummary(
    String digest,
    long term,
    long epoch,
    long height,
    List<Integer> intactMembers,
    List<Integer> lostMembers,
    List<Integer> absentMembers,
    List<Integer> promotedSites,
    List<Integer> absentPromotedSites,
    long maxDiscardedHeight,
    int toleratedLiarCount,
    long firstIndexAtRisk,
    long keptTerm,
    long keptUntilMs,
    boolean mayLoseInstructions,
    List<String> carriedChanges) {
  /** Takes a commit that the plan keeps, or null for the boundary before {@code epoch}. */
  static RecoverySummary create(
      RecoveryPlan plan,
      @Nullable OrderCertificate lastCommit,
      @Nullable Proposal baseBlock,
      Epoch epoch) {
    int toleratedLiarCount = plan.countToleratedLiars(epoch, baseBlock);
    ValidatorSet validators = epoch.getValidators();
    List<Integer> lostMembers =
        plan.lostReplicas().stream().map(RecoveryPlan.LostReplica::member).toList();
    List<Integer> promotedSites =
        plan.promotedProcesses().stream().map(NamedProcess::siteId).toList();
    Checkpoint kept = lastCommit == null ? epoch.getStartCheckpoint() : lastCommit.checkpoint();
    return new RecoverySummary(
        Hash.compute(validators.createMessage(plan)).toHex(),
        plan.term(),
        epoch.getNumber(),
        plan.getHeight(),
        plan.intactMembers(),
        lostMembers,
        plan.consent().ignoredMembers(),
        promotedSites,
        plan.listPromotedSites(epoch, baseBlock).stream()
            .filter(site -> !promotedSites.contains(site))
            .toList(),
        plan.consent().maxDiscardedHeight(),
        toleratedLiarCount,
        kept.logSize(),
        epoch.getTerm().number(),
        kept.timestampMs(),
        toleratedLiarCount < 0 || plan.consent().maxDiscardedHeight() > 0,
        KnownChangeOptions.describeChanges(plan.listChanges(), epoch));
  }

  /** An earlier plan may have given the lower indexes to other instructions. */
  String describeRisk() {
    return "saved instructions from index %d on. If any plan has been carried out since %s, all that was saved after that plan is at risk too, whatever its index: this one resumes the log of term %d"
        .formatted(firstIndexAtRisk, Instant.ofEpochMilli(keptUntilMs), keptTerm);
  }

  private String describePromotions() {
    return (promotedSites.isEmpty()
            ? ""
            : "\npromoted standbys and learners: sites " + promotedSites)
        + (absentPromotedSites.isEmpty() ? "" : "\n" + describeAbsentSites());
  }

  String describeAbsentSites() {
    return "The plan promotes the sites %s, which did not answer. If the quorum needs them, start them and propose a new plan. Once this one has been carried out, that needs the vote keys of the sites that vote then"
        .formatted(absentPromotedSites);
  }

  String formatText() {
    String evidence =
        maxDiscardedHeight > 0
            ? "It GIVES UP any later blocks up to height %d, even committed ones."
                .formatted(maxDiscardedHeight)
            : toleratedLiarCount >= 0
                ? "That is certain if at most %d of the intact members lie or were rolled back with their marks."
                    .formatted(toleratedLiarCount)
                : "Too few members are intact to show that.";
    return """
        recovery plan %s
        drafted at %s, which must be after any earlier plan
        intact disk: members %s
        empty or old disk: members %s
        ignored, with whatever only they hold: members %s%s
        It resumes epoch %d from block %d, and assumes that no later block was committed.
        %s
        At risk are %s.
        It carries these later changes of the configuration, and gives up any others: %s.
        If it is wrong, the later instructions are lost, their indexes are used again, and a replica that holds them stops.
        """
        .formatted(
            digest,
            Instant.ofEpochSecond(term),
            intactMembers,
            lostMembers,
            absentMembers,
            describePromotions(),
            epoch,
            height,
            evidence,
            describeRisk(),
            carriedChanges.isEmpty() ? "none" : String.join(", ", carriedChanges));
  }
}
