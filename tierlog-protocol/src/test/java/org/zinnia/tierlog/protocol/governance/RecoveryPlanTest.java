package org.zinnia.tierlog.protocol.governance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.NamedProcess;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.MutationFuzzer;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.Proposal;

class RecoveryPlanTest {
  private static final Instant NOW = Instant.ofEpochSecond(1_800_000_000);

  private final SigningCluster cluster = new SigningCluster(4, 1);
  private final Epoch epoch = cluster.getEpoch();
  private final ValidatorSet validators = epoch.getValidators();
  private final RecoveryReport lost =
      new RecoveryReport(new Nonce(1, 2), false, validators.getGenesisCertificate(), true);

  @Test
  void aPlanStartsFromTheHighestValidCertificateOfAQuorumOfReports() {
    RecoveryReport highest = createReport(7, List.of(0, 1, 2));
    RecoveryReport forged = createReport(9, List.of(3));

    RecoveryPlan plan =
        draftPlan(
            Map.of(0, createReport(6, List.of(0, 1, 2)), 1, highest, 2, lost, 3, forged),
            new LossConsent(List.of(3), 0));

    assertThat(plan.certificate()).isEqualTo(highest.highest());
    assertThat(plan.intactMembers()).containsExactly(0, 1);
    assertThatThrownBy(() -> draftPlan(Map.of(1, highest, 2, lost, 3, forged)))
        .hasMessageContaining("2 replicas answer");
  }

  @Test
  void reportsExposeAPlanThatOmitsACertificateOrInventsAnIntactMember() {
    RecoveryReport intact = createReport(6, List.of(0, 1, 2));
    RecoveryPlan plan = draftPlan(Map.of(0, intact, 1, lost, 2, lost));

    assertThatThrownBy(
            () -> checkPlan(plan, Map.of(0, intact, 3, createReport(7, List.of(1, 2, 3)))))
        .hasMessageContaining("member 3 has a higher certificate");
    assertThatThrownBy(() -> checkPlan(plan, Map.of(0, lost)))
        .hasMessageContaining("member 0 does not confirm");
  }

  /** Bug 1230: its term has begun, and a quorum of trusted disks can vote only with the plan. */
  @Test
  void aPlanCanBeRepeatedForAnIgnoredMemberThatReplacesARestartedOne() {
    RecoveryReport intact = createReport(6, List.of(0, 1, 2));
    RecoveryPlan plan = draftPlan(Map.of(0, intact, 1, intact, 2, lost));
    RecoveryReport restarted =
        new RecoveryReport(new Nonce(5, 6), false, validators.getGenesisCertificate(), true);

    assertThatThrownBy(() -> checkPlan(plan, Map.of(0, intact, 1, intact, 2, restarted)))
        .hasMessageContaining("covers no quorum");
    checkPlan(plan, Map.of(0, intact, 1, intact, 2, restarted, 3, intact));
  }

  /** Bug 1230. */
  @Test
  void aPlanCanBeRepeatedOnceItsFirstBlockIsCertified() {
    RecoveryReport intact = createReport(6, List.of(0, 1, 2));
    RecoveryPlan plan = draftPlan(Map.of(0, intact, 1, intact, 2, lost));
    QuorumCertificate first =
        cluster.certify(
            new VoteStatement(
                validators.getEngine(),
                View.createFirst(plan.term()),
                new ProposalRef(7, Hash.ZERO),
                null));

    checkPlan(
        plan, Map.of(0, new RecoveryReport(intact.nonce(), true, first, true), 1, intact, 2, lost));
  }

  @Test
  void reportsExposeAPlanThatWouldSupersedeATrustedDisk() {
    RecoveryReport intact = createReport(6, List.of(0, 1, 2));
    RecoveryPlan plan = draftPlan(Map.of(0, intact, 1, lost, 2, lost));
    RecoveryReport trusted = new RecoveryReport(new Nonce(5, 6), true, intact.highest(), true);

    assertThatThrownBy(
            () ->
                new RecoveryPlanner(epoch, Map.of(0, intact, 1, trusted, 2, lost))
                    .checkLostReplicas(plan))
        .hasMessageContaining("member 1 has a trusted disk");
  }

  /** Bug 1331: member 2 has started without its data volume, and restarts with it. */
  @Test
  void aPlanIsRefusedIfItsQuorumNeedsATrustedDiskThatItWouldSupersede() {
    RecoveryReport intact = createReport(6, List.of(0, 1, 2));
    RecoveryPlan plan = draftPlan(Map.of(0, intact, 1, lost, 2, lost));
    RecoveryReport returned = new RecoveryReport(new Nonce(5, 6), true, intact.highest(), true);
    QuorumCertificate first =
        cluster.certify(
            new VoteStatement(
                validators.getEngine(),
                View.createFirst(plan.term()),
                new ProposalRef(7, Hash.ZERO),
                null));
    RecoveryReport resumed = new RecoveryReport(returned.nonce(), true, first, true);

    assertThatThrownBy(() -> checkPlan(plan, Map.of(0, intact, 1, lost, 2, returned)))
        .hasMessageContaining("members [2] have another nonce");
    checkPlan(plan, Map.of(0, intact, 1, lost, 2, returned, 3, intact));
    checkPlan(plan, Map.of(0, intact, 1, lost, 2, resumed));
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1331: a disk that returns after the draft needs a second plan",
      withExceptions = AssertionError.class)
  void aPlanCountsAnIntactDiskThatReturnsAfterItsDraft() {
    RecoveryReport intact = createReport(6, List.of(0, 1, 2));
    RecoveryPlan plan = draftPlan(Map.of(0, intact, 1, lost, 2, lost));
    RecoveryReport returned = new RecoveryReport(new Nonce(5, 6), true, intact.highest(), true);

    assertThatNoException()
        .isThrownBy(() -> checkPlan(plan, Map.of(0, intact, 1, lost, 2, returned)));
  }

  @Test
  void namedProcessesSurviveTheEncodingsOfAPlanAndABoundary() {
    List<NamedProcess> processes = List.of(new NamedProcess(1001, new Nonce(5, 6)));
    RecoveryPlan plan =
        draftPlan(Map.of(0, lost, 1, lost, 2, lost)).withPromotedProcesses(processes);
    Checkpoint boundary =
        new Checkpoint(
            0,
            1,
            0,
            0,
            Hash.ZERO,
            0,
            Hash.ZERO,
            new NextEpoch(Hash.ZERO, List.of(2), null, processes));

    assertThat(Decoder.decodeAll(plan.toBytes(), RecoveryPlan::decode)).isEqualTo(plan);
    assertThat(Decoder.decodeAll(boundary.toBytes(), Checkpoint::decode)).isEqualTo(boundary);
  }

  /** Bug 333. */
  @Test
  void noPlanIsDraftedUnlessEveryAbsentMemberIsNamed() {
    Map<Integer, RecoveryReport> reports = Map.of(0, lost, 1, lost, 2, lost);

    assertThatThrownBy(() -> draftPlan(reports, LossConsent.NONE))
        .hasMessageContaining("members [3] do not answer");
    assertThatThrownBy(() -> draftPlan(reports, new LossConsent(List.of(3, 4), 0)))
        .hasMessageContaining("does not vote");
    assertThat(draftPlan(reports, new LossConsent(List.of(3), 0)).consent().ignoredMembers())
        .containsExactly(3);
  }

  /** Bug 333: the check that replicas apply. */
  @Test
  void aSignedPlanThatOmitsAMemberIsInvalid() {
    RecoveryPlan complete = draftPlan(Map.of(0, lost, 1, lost, 2, lost));
    RecoveryPlan plan =
        new RecoveryPlan(
            complete.certificate(),
            complete.term(),
            List.of(),
            complete.lostReplicas(),
            LossConsent.NONE);

    assertThat(
            new RecoveryCertificate(plan, cluster.signAll(validators, plan, List.of(0, 1, 2)))
                .verify(validators))
        .isFalse();
  }

  /** Bug 333: the absent member returns before the plan is submitted. */
  @Test
  void theCertificateOfAnIgnoredMemberMustBeGivenUpByItsHeight() {
    Map<Integer, RecoveryReport> reports =
        Map.of(0, lost, 1, lost, 2, lost, 3, createReport(7, List.of(1, 2, 3)));

    assertThatThrownBy(() -> draftPlan(reports, new LossConsent(List.of(3), 6)))
        .hasMessageContaining("--give-up-height 7");
    assertThat(draftPlan(reports, new LossConsent(List.of(3), 7)).getHeight()).isZero();
  }

  /** Bug 360: a replica that has copied blocks without voting has a lock below them. */
  @Test
  void noPlanIsDraftedBelowTheDetachedBlocksOfADamagedReplica() {
    RecoveryReport damaged = new RecoveryReport(new Nonce(5, 6), true, lost.highest(), null, 40);
    Map<Integer, RecoveryReport> reports = Map.of(0, lost, 1, lost, 2, lost, 3, damaged);

    assertThatThrownBy(() -> draftPlan(reports, LossConsent.NONE))
        .hasMessageContaining("--give-up-height 40");
    assertThatThrownBy(() -> draftPlan(reports, new LossConsent(List.of(), 40)))
        .hasMessageContaining("member 3 holds blocks above height 0");
  }

  /** Bugs 221, 260 and 270: only its term tells the resumed log from the discarded one. */
  @Test
  void everyPlanStartsALaterTerm() {
    assertThatThrownBy(
            () -> new RecoveryPlan(lost.highest(), 0, List.of(), List.of(), LossConsent.NONE))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("term");
  }

  /** Bug 8. */
  @Test
  void aReportWithoutACertificateOfTheEpochConfirmsNoIntactDisk() {
    RecoveryPlan plan = draftPlan(Map.of(0, createReport(6, List.of(0, 1, 2)), 1, lost, 2, lost));

    assertThatThrownBy(() -> checkPlan(plan, Map.of(0, createReport(9, List.of(3)))))
        .hasMessageContaining("member 0 does not confirm");
  }

  /** Bug 54. */
  @Test
  void aPlanIsRefusedOnceRestartsLeaveItWithoutAQuorum() {
    RecoveryPlan plan = draftPlan(Map.of(0, lost, 1, lost, 2, lost, 3, lost));
    RecoveryReport restarted = new RecoveryReport(new Nonce(5, 6), false, lost.highest(), true);

    checkPlan(plan, Map.of(0, restarted, 1, lost, 2, lost, 3, lost));
    assertThatThrownBy(() -> checkPlan(plan, Map.of(0, restarted, 1, restarted, 2, lost, 3, lost)))
        .hasMessageContaining("members [0, 1] have another nonce");
  }

  @Test
  void aPlanNeedsTheSignaturesOfAQuorum() {
    RecoveryPlan plan = draftPlan(Map.of(0, lost, 1, lost, 2, lost));
    RecoveryCertificate signed =
        new RecoveryCertificate(plan, cluster.signAll(validators, plan, List.of(0, 1, 2)));
    RecoveryCertificate partial =
        new RecoveryCertificate(plan, cluster.signAll(validators, plan, List.of(0, 1)));

    assertThat(signed.verify(validators)).isTrue();
    assertThat(partial.verify(validators)).isFalse();
    MutationFuzzer.assertDecoderIsTotal(List.of(signed), RecoveryCertificate::decode);
  }

  /** Bug 131: a postdated plan would outrank the later ones of members that have forgotten it. */
  @Test
  void aPlanFromTheFutureIsRefused() {
    RecoveryPlan plan = draftPlan(Map.of(0, lost, 1, lost, 2, lost));

    assertThat(plan.term()).isEqualTo(NOW.getEpochSecond());
    plan.checkTerm(NOW.minusSeconds(240));
    assertThatThrownBy(() -> plan.checkTerm(NOW.minusSeconds(241)))
        .hasMessageContaining("was drafted at " + NOW);
  }

  /** Bug 1122: members 1 to 3 may have committed the next epoch's blocks with 0's new replica. */
  @Test
  void anIntactReplicaThatThePlansBoundaryReplacesRulesOutNoLaterBlock() {
    assertThat(countToleratedLiars(null)).isZero();
    assertThat(countToleratedLiars(new NextEpoch(Hash.ZERO))).isZero();
    assertThat(countToleratedLiars(createReplacement(2))).isZero();
    assertThat(countToleratedLiars(createReplacement(0))).isNegative();
  }

  private NextEpoch createReplacement(int member) {
    GovernanceProposal proposal =
        new GovernanceProposal(
            1,
            0,
            List.of(new MemberChange(member, epoch.getMember(3))),
            List.of(),
            1,
            epoch.getParameters());
    return new NextEpoch(
        Hash.ZERO, List.of(), new GovernanceRecord(proposal, AggregateSignature.NONE));
  }

  /** Members 0 and 1 are intact, and the plan resumes from a block with {@code nextEpoch}. */
  private int countToleratedLiars(@Nullable NextEpoch nextEpoch) {
    QuorumCertificate genesis = validators.getGenesisCertificate();
    Checkpoint checkpoint = new Checkpoint(0, 1, 0, 0, Hash.ZERO, 0, Hash.ZERO, nextEpoch);
    Proposal block =
        new Proposal(
            View.FIRST,
            genesis.getProposal(),
            genesis,
            List.of(),
            new Block(List.of(), checkpoint, null));
    QuorumCertificate certificate =
        cluster.certify(
            new VoteStatement(validators.getEngine(), View.FIRST, block.getRef(), null));
    RecoveryReport intact = new RecoveryReport(new Nonce(3, 4), true, certificate, true);
    RecoveryPlan plan = draftPlan(Map.of(0, intact, 1, intact, 2, lost, 3, lost));
    assertThat(plan.countToleratedLiars(epoch, null)).as("without the block").isNegative();
    return plan.countToleratedLiars(epoch, block);
  }

  private RecoveryPlan draftPlan(Map<Integer, RecoveryReport> reportsByMember) {
    List<Integer> absentMembers =
        validators.getMembers().stream()
            .filter(member -> !reportsByMember.containsKey(member))
            .toList();
    return draftPlan(reportsByMember, new LossConsent(absentMembers, 0));
  }

  private RecoveryPlan draftPlan(
      Map<Integer, RecoveryReport> reportsByMember, LossConsent consent) {
    return new RecoveryPlanner(epoch, reportsByMember).draftPlan(consent, NOW);
  }

  private void checkPlan(RecoveryPlan plan, Map<Integer, RecoveryReport> reportsByMember) {
    new RecoveryPlanner(epoch, reportsByMember).checkPlan(plan);
  }

  private RecoveryReport createReport(long height, List<Integer> signers) {
    VoteStatement statement =
        new VoteStatement(
            validators.getEngine(), View.FIRST, new ProposalRef(height, Hash.ZERO), null);
    return new RecoveryReport(
        new Nonce(3, 4),
        true,
        new QuorumCertificate(statement, cluster.signAll(validators, statement, signers)),
        true);
  }
}
