package org.zinnia.tierlog.consensus;

import java.util.function.Consumer;
import java.util.stream.Stream;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.RollCallStatement;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.consensus.message.TimeoutStatement;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.consensus.message.ViewStatement;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.LaneEvidence;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Decides whether a signature is safe, and releases it only after the state that it promises is
 * durable. Callers have verified every certificate that they pass in.
 *
 * <p>The rules keep two invariants while at most f validators are faulty:
 *
 * <ol>
 *   <li>The certified proposals of one view lie on one chain.
 *   <li>Every proposal certified in a later view extends every proposal committed before it.
 * </ol>
 */
final class SafetyRules {
  private final EngineConfig config;
  private final Chain chain;
  private final EngineHost host;
  private EngineState state;

  SafetyRules(EngineConfig config, Chain chain, EngineHost host, EngineState state) {
    this.config = config;
    this.chain = chain;
    this.host = host;
    this.state = state;
  }

  EngineState getState() {
    return state;
  }

  /** Leaves all views below {@code view} for good. */
  void enterView(View view) {
    Checks.checkState(view.isAbove(state.view()), "view %s is not above %s", view, state.view());
    update(new EngineState(view, state.lastVoted(), state.lock(), state.timeoutVotes()), () -> {});
  }

  void storeTimeoutVotes(TimeoutCertificate timeoutVotes) {
    update(new EngineState(state.view(), state.lastVoted(), state.lock(), timeoutVotes), () -> {});
  }

  /** Returns whether {@code message} starts from a point that its view is entitled to extend. */
  static boolean isAnchored(EngineMessage.Propose message) {
    Proposal proposal = message.proposal();
    ViewCertificate certificate = message.viewCertificate();
    return certificate == null
        ? proposal.getJustify().getView().equals(proposal.getView())
        : certificate
            .statement()
            .equals(new ViewStatement(proposal.getView(), proposal.getJustify().statement()));
  }

  /** Votes if that is safe, and returns whether it was. */
  boolean tryVote(EngineMessage.Propose message, Consumer<EngineMessage.Vote> release) {
    Proposal proposal = message.proposal();
    QuorumCertificate justify = proposal.getJustify();
    if (!proposal.getView().equals(state.view())
        || !isAnchored(message)
        || !chain.holds(proposal.getRef())
        || !chain.isKnownAncestor(justify.getProposal(), proposal.getParent())
        || !isProposedInOneView(proposal)
        || !continuesLastVote(proposal)) {
      return false;
    }
    VoteStatement statement = proposal.createVoteStatement();
    EngineMessage.Vote vote = new EngineMessage.Vote(statement, sign(statement));
    update(
        new EngineState(
            state.view(), statement, getHigher(state.lock(), justify), state.timeoutVotes()),
        () -> release.accept(vote));
    return true;
  }

  /**
   * Locks on a certificate of the current view and signs its commit vote, if that is safe. The vote
   * promises the same lock as one for a child would, without waiting for that child's data.
   *
   * <p>The certificate must be new and lie on the chain of the last vote. A correct validator thus
   * still signs for only one proposal at each rank, and for none above its stored last vote.
   */
  boolean tryCommitVote(QuorumCertificate certificate, Consumer<EngineMessage.Vote> release) {
    if (!certificate.getView().equals(state.view())
        || !certificate.isAbove(state.lock())
        || certificate.getRank().isAbove(state.lastVoted().getRank())
        || !chain.isAncestor(certificate.getProposal(), state.lastVoted().proposal())) {
      return false;
    }
    VoteStatement statement = certificate.statement().toCommitVote();
    EngineMessage.Vote vote = new EngineMessage.Vote(statement, sign(statement));
    update(
        new EngineState(state.view(), state.lastVoted(), certificate, state.timeoutVotes()),
        () -> release.accept(vote));
    return true;
  }

  /**
   * Returns whether the ancestors above {@code justify} are from the proposal's view. They are
   * unsigned, so a leader could otherwise attribute one to any member, and choose among those
   * members' seed signatures for a boundary block.
   */
  private boolean isProposedInOneView(Proposal proposal) {
    long certifiedHeight = proposal.getJustify().getProposal().height();
    return Stream.iterate(
            proposal,
            ancestor -> ancestor != null && ancestor.getHeight() > certifiedHeight,
            ancestor -> chain.getProposal(ancestor.getParent()))
        .allMatch(ancestor -> ancestor.getView().equals(proposal.getView()));
  }

  /**
   * Within a view each vote extends the one before. A certificate of the view that is at least as
   * high as that vote takes its role: if the two conflict, the vote's proposal can no longer be
   * certified.
   */
  private boolean continuesLastVote(Proposal proposal) {
    VoteStatement lastVoted = state.lastVoted();
    return proposal.getView().isAbove(lastVoted.view())
        || !lastVoted.getRank().isAbove(proposal.getJustify().getRank())
        || chain.isKnownAncestor(lastVoted.proposal(), proposal.getParent());
  }

  /**
   * Lets the current view start from {@code base} unless the lock is higher, and returns whether it
   * did.
   */
  boolean tryAnswerView(QuorumCertificate base, Consumer<EngineMessage.ViewAnswer> release) {
    if (state.lock().isAbove(base)) {
      return false;
    }
    ViewStatement statement = new ViewStatement(state.view(), base.statement());
    EngineMessage.ViewAnswer answer = new EngineMessage.ViewAnswer(statement, sign(statement));
    update(state, () -> release.accept(answer));
    return true;
  }

  /**
   * Behaves from now on as if this validator had voted for, and locked on, a commit certificate.
   */
  void raiseTo(QuorumCertificate commit) {
    update(
        new EngineState(
            commit.getView().isAbove(state.view()) ? commit.getView() : state.view(),
            commit.getRank().isAbove(state.lastVoted().getRank())
                ? commit.statement()
                : state.lastVoted(),
            getHigher(state.lock(), commit),
            state.timeoutVotes()),
        () -> {});
  }

  /**
   * Lowers the lock to the base of a recovery plan that has given it up, once in the plan's term.
   */
  void replaceLock(QuorumCertificate base) {
    update(new EngineState(state.view(), state.lastVoted(), base, state.timeoutVotes()), () -> {});
  }

  /** Signs a timeout vote. It promises nothing, so nothing is stored first. */
  Bytes signTimeoutVote(long round) {
    return sign(new TimeoutStatement(state.getEngine(), round));
  }

  /** Answers a roll call, which promises nothing either. */
  Bytes signRollCall(RollCallStatement statement) {
    return sign(statement);
  }

  /** States that this validator's votes are lost, which binds it to nothing. */
  Bytes signLostQuorum() {
    return sign(new LaneEvidence.LostQuorum.Claim(state.getEngine()));
  }

  private Bytes sign(Statement statement) {
    return config.signer().sign(config.validators().createMessage(statement));
  }

  private void update(EngineState next, Runnable onDurable) {
    Checks.checkState(
        !state.view().isAbove(next.view()), "view %s is below %s", next.view(), state.view());
    Checks.checkState(
        !next.lastVoted().view().isAbove(next.view()),
        "the last vote %s is above view %s",
        next.lastVoted(),
        next.view());
    state = next;
    host.persist(next, onDurable);
  }

  private static QuorumCertificate getHigher(QuorumCertificate first, QuorumCertificate second) {
    return second.isAbove(first) ? second : first;
  }
}
