package org.zinnia.tierlog.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Hash;

class EpochTest {
  private static final List<Member> MEMBERS = SampleCluster.createMembers(28);
  private static final Epoch EPOCH = createEpoch("test");
  private static final Hash NEXT_SEED = SampleCluster.createHash(99);
  private static final Checkpoint BOUNDARY =
      new Checkpoint(0, 50, 0, 0, Hash.ZERO, 0, Hash.ZERO, new NextEpoch(NEXT_SEED));
  private static final ValidatorSet COMMITTEE = EPOCH.getCommittees().getFirst();

  private static Epoch createEpoch(String name) {
    return Epoch.createFirst(SampleCluster.createGenesis(name, MEMBERS, 4), SampleCluster.CRYPTO);
  }

  private static VoteStatement createStatement(EngineId engine, long height) {
    return new VoteStatement(
        engine, View.FIRST, new ProposalRef(height, SampleCluster.createHash(height)), null);
  }

  private static Map<Integer, Bytes> signStatement(
      ValidatorSet validators, Statement statement, int signerCount) {
    Bytes message = validators.createMessage(statement);
    return validators.getMembers().stream()
        .limit(signerCount)
        .collect(
            Collectors.toMap(
                member -> member, member -> SampleCluster.createVoteSigner(member).sign(message)));
  }

  private static QuorumCertificate createCertificate(ValidatorSet validators, int signerCount) {
    VoteStatement statement = createStatement(validators.getEngine(), 1);
    return new QuorumCertificate(
        statement, validators.aggregate(signStatement(validators, statement, signerCount)));
  }

  private static QuorumCertificate createCertificate(ValidatorSet validators) {
    return createCertificate(validators, validators.getQuorum());
  }

  static Stream<ValidatorSet> getBothTiers() {
    return Stream.of(EPOCH.getValidators(), COMMITTEE);
  }

  @ParameterizedTest
  @MethodSource("getBothTiers")
  void aCertificateNeedsExactlyAQuorum(ValidatorSet validators) {
    QuorumCertificate belowQuorum = createCertificate(validators, validators.getQuorum() - 1);
    assertThat(validators.verifySignature(belowQuorum.statement(), belowQuorum.signature()))
        .isTrue();
    assertThat(validators.verifyCertificate(belowQuorum)).isFalse();
    assertThat(validators.verifyCertificate(createCertificate(validators))).isTrue();
    assertThat(validators.verifyCertificate(createCertificate(validators, validators.getSize())))
        .isTrue();
  }

  @ParameterizedTest
  @MethodSource("getBothTiers")
  void aBitWithoutASignatureDoesNotCompleteAQuorum(ValidatorSet validators) {
    QuorumCertificate belowQuorum = createCertificate(validators, validators.getQuorum() - 1);
    for (int index : List.of(validators.getSize() - 1, validators.getSize())) {
      BitSet signers = (BitSet) belowQuorum.signature().signers().clone();
      signers.set(index);
      AggregateSignature signature =
          new AggregateSignature(signers, belowQuorum.signature().signature());
      assertThat(
              validators.verifyCertificate(
                  new QuorumCertificate(belowQuorum.statement(), signature)))
          .as("index %d", index)
          .isFalse();
    }
  }

  @Test
  void aSignatureOfANonMemberDoesNotCompleteAQuorum() {
    VoteStatement statement = createStatement(COMMITTEE.getEngine(), 1);
    int nonMember = EPOCH.getCommittees().getLast().getMembers().getFirst();
    Map<Integer, Bytes> votes =
        new HashMap<>(signStatement(COMMITTEE, statement, COMMITTEE.getQuorum() - 1));
    votes.put(
        COMMITTEE.getMembers().getLast(),
        SampleCluster.createVoteSigner(nonMember).sign(COMMITTEE.createMessage(statement)));
    assertThat(
            COMMITTEE.verifyCertificate(
                new QuorumCertificate(statement, COMMITTEE.aggregate(votes))))
        .isFalse();
  }

  @Test
  void aCertificateIsBoundToItsStatementAndCluster() {
    ValidatorSet validators = EPOCH.getValidators();
    QuorumCertificate certificate = createCertificate(validators);
    assertThat(
            validators.verifyCertificate(
                new QuorumCertificate(
                    createStatement(validators.getEngine(), 2), certificate.signature())))
        .isFalse();
    assertThat(createEpoch("other").getValidators().verifyCertificate(certificate)).isFalse();
  }

  @Test
  void aQuorumCannotCertifyForAnotherEngine() {
    for (EngineId engine :
        List.of(
            new EngineId(0, 1),
            new EngineId(1, 0),
            new EngineId(0, EngineId.TOP_LAYER),
            new EngineId(0, 4))) {
      VoteStatement statement = createStatement(engine, 1);
      QuorumCertificate certificate =
          new QuorumCertificate(
              statement,
              COMMITTEE.aggregate(signStatement(COMMITTEE, statement, COMMITTEE.getSize())));
      assertThat(COMMITTEE.verifyCertificate(certificate)).as("%s", engine).isFalse();
      assertThat(EPOCH.verifyLaneCertificates(List.of(certificate))).as("%s", engine).isFalse();
    }
  }

  @Test
  void onlyTheEnginesOwnGenesisCertificateIsValidUnsigned() {
    assertThat(COMMITTEE.verifyCertificate(COMMITTEE.getGenesisCertificate())).isTrue();
    assertThat(COMMITTEE.verifyCertificate(EPOCH.getValidators().getGenesisCertificate()))
        .isFalse();
    assertThat(
            COMMITTEE.verifyCertificate(
                new QuorumCertificate(
                    createStatement(COMMITTEE.getEngine(), 0), AggregateSignature.NONE)))
        .isFalse();
  }

  @Test
  void oneInvalidLaneCertificateFailsTheBatch() {
    List<QuorumCertificate> valid =
        EPOCH.getCommittees().stream().map(EpochTest::createCertificate).toList();
    assertThat(EPOCH.verifyLaneCertificates(valid)).isTrue();
    for (ValidatorSet committee : EPOCH.getCommittees()) {
      int lane = committee.getEngine().lane();
      List<QuorumCertificate> certificates = new ArrayList<>(valid);
      certificates.set(lane, createCertificate(committee, committee.getQuorum() - 1));
      assertThat(EPOCH.verifyLaneCertificates(certificates)).isFalse();
      certificates.set(
          lane,
          new QuorumCertificate(
              createStatement(committee.getEngine(), 2), valid.get(lane).signature()));
      assertThat(EPOCH.verifyLaneCertificates(certificates)).isFalse();
    }
  }

  @Test
  void theBitmapNamesSignersByTheirIndexInTheSet() {
    QuorumCertificate certificate = createCertificate(COMMITTEE);
    assertThat(
            IntStream.rangeClosed(-1, MEMBERS.size())
                .filter(member -> COMMITTEE.hasSigned(member, certificate)))
        .containsExactlyInAnyOrderElementsOf(
            COMMITTEE.getMembers().subList(0, COMMITTEE.getQuorum()));
  }

  @Test
  void everyMemberIsInTheCommitteeOfItsLane() {
    for (int member = 0; member < MEMBERS.size(); member++) {
      assertThat(EPOCH.getCommittees().get(EPOCH.getLane(member)).getMembers()).contains(member);
    }
  }

  @Test
  void eachRoundHasItsOwnReproducibleOrderOfCandidates() {
    ValidatorSet validators = EPOCH.getValidators();
    List<Integer> candidates = validators.getCandidates(1);
    assertThat(candidates)
        .containsExactlyInAnyOrderElementsOf(validators.getMembers())
        .isNotEqualTo(validators.getCandidates(2))
        .isNotEqualTo(EPOCH.createNext(BOUNDARY).getValidators().getCandidates(1))
        .isEqualTo(createEpoch("test").getValidators().getCandidates(1));
    assertThat(validators.getLeader(new View(1, 3))).isEqualTo(candidates.get(3));
    assertThat(validators.getLeader(new View(1, MEMBERS.size()))).isEqualTo(-1);
  }

  @Test
  void theNextEpochReshufflesAndContinuesTheHeight() {
    Epoch next = EPOCH.createNext(BOUNDARY);
    assertThat(next.getNumber()).isEqualTo(1);
    assertThat(next.getCommittees().stream().map(ValidatorSet::getMembers).toList())
        .isEqualTo(CommitteeAssignment.assignCommittees(next.getConfiguration(), NEXT_SEED));
    assertThat(next.getValidators().getGenesisCertificate().getProposal().height())
        .isEqualTo(BOUNDARY.height());
    assertThat(next.getValidators().verifyCertificate(createCertificate(EPOCH.getValidators())))
        .isFalse();
  }

  @Test
  void doubleSignersVoteButDoNotLeadInAnyLaterEpoch() {
    Epoch next = EPOCH.createNext(createBoundary(0, List.of(1, 2)));
    for (Epoch epoch : List.of(next, next.createNext(createBoundary(1, List.of())))) {
      ValidatorSet validators = epoch.getValidators();
      assertThat(validators.getMembers()).contains(1, 2);
      assertThat(validators.getCandidates(0)).hasSize(MEMBERS.size() - 2).doesNotContain(1, 2);
      assertThat(validators.getLeader(new View(1, MEMBERS.size() - 2))).isEqualTo(-1);
      assertThat(epoch.getCommittees())
          .flatMap(committee -> committee.getCandidates(1))
          .doesNotContain(1, 2);
    }
  }

  @Test
  void aCommitteeOfOnlyDoubleSignersStillHasLeaders() {
    List<Integer> barred = EPOCH.createNext(BOUNDARY).getCommittees().getFirst().getMembers();
    Epoch next = EPOCH.createNext(createBoundary(0, barred));

    assertThat(next.getCommittees().getFirst().getCandidates(1)).hasSameElementsAs(barred);
  }

  private static Checkpoint createBoundary(long epoch, List<Integer> doubleSigners) {
    return new Checkpoint(
        epoch,
        50 * (epoch + 1),
        0,
        0,
        Hash.ZERO,
        0,
        Hash.ZERO,
        new NextEpoch(NEXT_SEED, doubleSigners, null));
  }

  @Test
  void onlyItsOwnBoundaryEndsAnEpoch() {
    assertThatIllegalArgumentException().isThrownBy(() -> EPOCH.createNext(Checkpoint.GENESIS));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> EPOCH.createNext(BOUNDARY).createNext(BOUNDARY));
  }
}
