package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.EngineMessage.Propose;
import org.zinnia.tierlog.consensus.message.EngineMessage.ViewAnswer;
import org.zinnia.tierlog.consensus.message.ViewStatement;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

@ParameterizedClass
@EnumSource(Tier.class)
class SafetyRulesTest {
  private static final View SECOND = new View(1, 0);

  private final Tier tier;
  private final ValidatorFixture fixture;
  private final QuorumCertificate genesis;
  private final List<EngineMessage> released = new ArrayList<>();
  private SafetyRules safety;

  SafetyRulesTest(Tier tier) {
    this.tier = tier;
    fixture = new ValidatorFixture(new SigningCluster(4, 1), tier, 1);
    genesis = fixture.genesis;
    safety = fixture.createSafetyRules();
  }

  @Test
  void aVoteIsReleasedOnlyAfterItsStateIsDurable() {
    Propose first = hold(View.FIRST, genesis.getProposal(), genesis);
    List<VoteStatement> durableVotes = new ArrayList<>();

    assertThat(safety.tryVote(first, _ -> durableVotes.add(fixture.host.durableState.lastVoted())))
        .isTrue();
    assertThat(durableVotes).isEmpty();

    fixture.host.sync();
    assertThat(durableVotes).containsExactly(first.proposal().createVoteStatement());
  }

  @Test
  void aCommitVoteIsReleasedOnlyAfterItsLockIsDurable() {
    Propose first = hold(View.FIRST, genesis.getProposal(), genesis);
    QuorumCertificate certificate = fixture.certify(first);
    List<QuorumCertificate> durableLocks = new ArrayList<>();
    safety.tryVote(first, released::add);

    assertThat(
            safety.tryCommitVote(
                certificate, _ -> durableLocks.add(fixture.host.durableState.lock())))
        .isTrue();
    assertThat(durableLocks).isEmpty();

    fixture.host.sync();
    assertThat(durableLocks).containsExactly(certificate);
    assertThat(safety.tryCommitVote(certificate, released::add)).as("a second time").isFalse();
  }

  /** Bug 410: a lying committee can certify an earlier view's proposal in a later view. */
  @Test
  void noCommitVoteRanksAboveTheLastVote() {
    Propose first = hold(View.FIRST, genesis.getProposal(), genesis);
    safety.tryVote(first, released::add);
    safety.enterView(SECOND);
    VoteStatement statement =
        new VoteStatement(genesis.statement().engine(), SECOND, getRef(first), null);

    assertThat(
            safety.tryCommitVote(
                new QuorumCertificate(statement, fixture.certify(first).signature()),
                released::add))
        .isFalse();
  }

  /** A commit vote for the sibling would make a correct validator look like a double signer. */
  @Test
  void noCommitVoteIsCastOnAnotherBranchOrInALaterView() {
    Propose first = hold(View.FIRST, genesis.getProposal(), genesis);
    Propose sibling = hold(View.FIRST, genesis.getProposal(), genesis);
    safety.tryVote(first, released::add);

    assertThat(safety.tryCommitVote(fixture.certify(sibling), released::add)).isFalse();

    safety.enterView(SECOND);
    assertThat(safety.tryCommitVote(fixture.certify(first), released::add)).isFalse();
  }

  @Test
  void aViewAnswerIsReleasedOnlyAfterItsViewIsDurable() {
    List<View> durableViews = new ArrayList<>();
    safety.enterView(SECOND);

    assertThat(
            safety.tryAnswerView(genesis, _ -> durableViews.add(fixture.host.durableState.view())))
        .isTrue();
    assertThat(durableViews).isEmpty();

    fixture.host.sync();
    assertThat(durableViews).containsExactly(SECOND);
  }

  @Test
  void votesOnlyInTheCurrentViewAndNeverReturnsToALowerOne() {
    safety.enterView(SECOND);

    assertRefused(hold(View.FIRST, genesis.getProposal(), genesis));
    assertRefused(hold(new View(1, 1), genesis.getProposal(), genesis));
    assertRefused(hold(new View(2, 0), genesis.getProposal(), genesis));
    assertVoted(hold(SECOND, genesis.getProposal(), genesis));
    assertThatThrownBy(() -> safety.enterView(new View(1, 1)))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void refusesAProposalThatItDoesNotHold() {
    Propose first = fixture.createProposal(View.FIRST, genesis);
    assertRefused(first);
    fixture.host.hold(first.proposal());
    assertVoted(first);
  }

  @Test
  void refusesAJustifyThatIsNotAnAncestor() {
    Propose left = hold(View.FIRST, genesis.getProposal(), genesis);
    Propose right = hold(View.FIRST, genesis.getProposal(), genesis);

    assertRefused(hold(View.FIRST, getRef(left), fixture.certify(right)));
  }

  /** A boundary block's view says whose signature becomes the next seed. */
  @Test
  void refusesAnUncertifiedAncestorThatClaimsAnotherView() {
    Propose foreign = hold(new View(7, 0), genesis.getProposal(), genesis);
    Propose child = hold(View.FIRST, getRef(foreign), genesis);

    assertRefused(child);
    assertRefused(hold(View.FIRST, getRef(child), genesis));
  }

  @Test
  void aJustifyOfAnEarlierViewNeedsTheViewCertificateThatNamesIt() {
    Propose first = hold(View.FIRST, genesis.getProposal(), genesis);
    QuorumCertificate base = fixture.certify(first);
    safety.enterView(SECOND);
    Propose anchored = hold(SECOND, getRef(first), base);

    assertRefused(new Propose(anchored.proposal(), null));
    assertRefused(new Propose(anchored.proposal(), fixture.certifyView(SECOND, genesis)));
    assertRefused(new Propose(anchored.proposal(), fixture.certifyView(new View(1, 1), base)));
    assertVoted(anchored);
  }

  @Test
  void refusesABranchThatConflictsWithTheLastVoteEvenAfterARestart() {
    Propose left = hold(View.FIRST, genesis.getProposal(), genesis);
    Propose right = hold(View.FIRST, genesis.getProposal(), genesis);
    assertVoted(left);
    safety = fixture.createSafetyRules();

    assertRefused(right);
    assertRefused(hold(View.FIRST, getRef(right), genesis));
    assertVoted(hold(View.FIRST, getRef(left), genesis));
  }

  @Test
  void aCertificateOfTheViewReplacesTheLastVoteOnlyIfItIsAtLeastAsHigh() {
    Propose left = hold(View.FIRST, genesis.getProposal(), genesis);
    assertVoted(hold(View.FIRST, getRef(left), genesis));
    Propose right = hold(View.FIRST, genesis.getProposal(), genesis);
    Propose rightChild = hold(View.FIRST, getRef(right), genesis);

    assertRefused(hold(View.FIRST, getRef(rightChild), fixture.certify(right)));
    assertVoted(hold(View.FIRST, getRef(rightChild), fixture.certify(rightChild)));
  }

  @Test
  void answersAViewOnlyForABaseThatIsAtLeastAsHighAsTheHighestJustifyVotedFor() {
    Propose first = hold(View.FIRST, genesis.getProposal(), genesis);
    QuorumCertificate lock = fixture.certify(first);
    Propose second = hold(View.FIRST, getRef(first), lock);
    assertVoted(second);
    assertVoted(hold(View.FIRST, getRef(second), genesis));
    safety.enterView(SECOND);

    assertThat(safety.tryAnswerView(genesis, released::add)).isFalse();
    assertThat(safety.tryAnswerView(lock, released::add)).isTrue();
    fixture.host.sync();
    ViewStatement expected = new ViewStatement(SECOND, lock.statement());
    assertThat(released)
        .containsExactly(new ViewAnswer(expected, fixture.cluster.sign(fixture.self, expected)));
  }

  @Test
  void raisingToACommitForbidsEverythingBelowIt() {
    Propose first = hold(SECOND, genesis.getProposal(), genesis);
    QuorumCertificate justify = fixture.certify(first);
    Propose second = hold(SECOND, getRef(first), justify);
    QuorumCertificate commit = fixture.certify(second);

    safety.raiseTo(commit);

    assertRefused(hold(View.FIRST, genesis.getProposal(), genesis));
    assertRefused(hold(SECOND, getRef(first), justify));
    assertThat(safety.tryAnswerView(justify, released::add)).isFalse();
    assertVoted(hold(SECOND, getRef(second), commit));
  }

  /** The left proposal gets the fewest correct votes that certify it; the right gets all others. */
  @ParameterizedTest
  @ValueSource(ints = {24, 26, 300})
  void equivocatorsCannotCertifyBothSidesOfASplit(int size) {
    SigningCluster cluster = new SigningCluster(size, 1);
    ValidatorFixture leader = new ValidatorFixture(cluster, tier, 0);
    int faultCount = Quorums.getFaultTolerance(size);
    int quorum = leader.validators.getQuorum();
    Propose left = leader.createProposal(View.FIRST, leader.genesis);
    Propose right = leader.createProposal(View.FIRST, leader.genesis);
    Map<Propose, List<Integer>> voters = Map.of(left, new ArrayList<>(), right, new ArrayList<>());

    for (int index = 0; index < size; index++) {
      ValidatorFixture voter = new ValidatorFixture(cluster, tier, index);
      SafetyRules rules = voter.createSafetyRules();
      for (Propose message : index < quorum ? List.of(left, right) : List.of(right, left)) {
        voter.host.hold(message.proposal());
        if (index < faultCount || rules.tryVote(message, _ -> {})) {
          voters.get(message).add(voter.self);
        }
      }
    }

    assertThat(isCertified(leader, left, voters.get(left))).isTrue();
    assertThat(voters.get(right)).hasSize(faultCount + size - quorum);
    assertThat(isCertified(leader, right, voters.get(right))).isFalse();
  }

  private static boolean isCertified(
      ValidatorFixture leader, Propose message, List<Integer> voters) {
    VoteStatement statement = message.proposal().createVoteStatement();
    return leader.validators.verifyCertificate(
        new QuorumCertificate(
            statement, leader.cluster.signAll(leader.validators, statement, voters)));
  }

  private static ProposalRef getRef(Propose message) {
    return message.proposal().getRef();
  }

  private Propose hold(View view, ProposalRef parent, QuorumCertificate justify) {
    Propose message = fixture.createProposal(view, parent, justify);
    fixture.host.hold(message.proposal());
    return message;
  }

  private void assertVoted(Propose message) {
    assertThat(safety.tryVote(message, released::add)).isTrue();
    fixture.host.sync();
    assertThat(released).containsExactly(fixture.createVote(fixture.self, message));
    released.clear();
  }

  private void assertRefused(Propose message) {
    EngineState before = safety.getState();
    assertThat(safety.tryVote(message, released::add)).isFalse();
    fixture.host.sync();
    assertThat(released).isEmpty();
    assertThat(safety.getState()).isEqualTo(before);
  }
}
