package org.zinnia.tierlog.lab.simulation.invariant;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.consensus.message.ViewStatement;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.DiskLoss;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Each vote and view answer of an honest replica keeps the safety rules. A broken rule seldom forks
 * the log, because that takes several coincidences more, so the rules are restated here on what the
 * replica has stored and sent.
 */
public final class SignaturesFollowRules implements Invariant {
  private final Cluster cluster;
  private final Map<ProposalRef, StoredProposal> proposals = new HashMap<>();
  private final Set<ViewStatement> answers = new HashSet<>();
  private final Map<Machine, Map<EngineId, Promises>> promises = new HashMap<>();

  /** The commit certificate that a recovery last adopted in the role of the last vote. */
  private final Map<Machine, Map<EngineId, VoteStatement>> adoptedCommits = new HashMap<>();

  private static final class StoredProposal {
    final Proposal proposal;

    /** The members that have appended it. */
    final BitSet holders = new BitSet();

    boolean isCutChecked;

    StoredProposal(Proposal proposal) {
      this.proposal = proposal;
    }
  }

  private record Promises(VoteStatement lastVote, Rank lock) {}

  public SignaturesFollowRules(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onProposalAppended(Machine machine, Proposal proposal) {
    proposals
        .computeIfAbsent(proposal.getRef(), _ -> new StoredProposal(proposal))
        .holders
        .set(machine.getMember());
  }

  /** A committed block is appended only with its commit. */
  @Override
  public void onCommitted(Machine machine, BlockContents contents) {
    onProposalAppended(machine, contents.block().proposal());
  }

  @Override
  public void onEngineStateAppended(Machine machine, EngineState state) {
    if (state.lock().isCommit() && state.lock().statement().equals(state.lastVoted())) {
      adoptedCommits
          .computeIfAbsent(machine, _ -> new HashMap<>())
          .put(state.getEngine(), state.lastVoted());
    }
  }

  @Override
  public void onDiskLost(Machine machine, DiskLoss loss) {
    promises.remove(machine);
  }

  @Override
  public void onSignatureSent(Machine machine, Statement statement) {
    Map<EngineId, Promises> byEngine = promises.computeIfAbsent(machine, _ -> new HashMap<>());
    Promises earlier = byEngine.get(statement.engine());
    if (statement instanceof ViewStatement answer) {
      answers.add(answer);
      if (earlier != null && earlier.lock().isAbove(answer.base().getRank())) {
        throw createViolation("%s signs %s below its lock %s", machine, answer, earlier.lock());
      }
    } else if (statement instanceof VoteStatement vote && vote.isCommitVote()) {
      checkCommitVote(machine, vote);
      if (earlier == null || vote.getRank().isAbove(earlier.lock())) {
        byEngine.put(
            vote.engine(),
            new Promises(earlier == null ? vote : earlier.lastVote(), vote.getRank()));
      }
    } else if (statement instanceof VoteStatement vote
        && (earlier == null || !earlier.lastVote().equals(vote))) {
      StoredProposal stored = getHeldProposal(machine, vote.proposal());
      Rank justify = stored.proposal.getJustify().getRank();
      checkAnchor(machine, vote, stored.proposal.getJustify());
      if (earlier != null) {
        checkChain(machine, earlier.lastVote(), stored.proposal);
      }
      if (vote.engine().isTopLayer()) {
        checkCut(machine, stored);
      }
      byEngine.put(
          vote.engine(),
          new Promises(
              vote, earlier == null || justify.isAbove(earlier.lock()) ? justify : earlier.lock()));
    }
  }

  private void checkCommitVote(Machine machine, VoteStatement vote) {
    if (!getHeldProposal(machine, vote.proposal()).proposal.getView().equals(vote.view())) {
      throw createViolation("%s commits across views with %s", machine, vote);
    }
  }

  private StoredProposal getHeldProposal(Machine machine, ProposalRef ref) {
    StoredProposal stored = proposals.get(ref);
    if (stored == null || !stored.holders.get(machine.getMember())) {
      throw createViolation("the vote of %s covers %s, which it has not stored", machine, ref);
    }
    return stored;
  }

  /** Without liars that own the quorum, a view certificate has an honest signer. */
  private void checkAnchor(Machine machine, VoteStatement vote, QuorumCertificate justify) {
    if (justify.getView().equals(vote.view())) {
      return;
    }
    if (vote.committed() != null) {
      throw createViolation("%s commits across views with %s", machine, vote);
    }
    if (!answers.contains(new ViewStatement(vote.view(), justify.statement()))
        && !cluster.isCorrupted(vote.engine())) {
      throw createViolation(
          "%s signs %s, but no honest validator let that view start from %s",
          machine, vote, justify.statement());
    }
  }

  private void checkChain(Machine machine, VoteStatement lastVote, Proposal proposal) {
    VoteStatement adopted = adoptedCommits.getOrDefault(machine, Map.of()).get(lastVote.engine());
    boolean extendsAdoptedCommit =
        adopted != null
            && !lastVote.getRank().isAbove(adopted.getRank())
            && isAncestor(adopted.proposal(), proposal.getRef());
    if (lastVote.view().equals(proposal.getView())
        && !extendsAdoptedCommit
        && lastVote.getRank().isAbove(proposal.getJustify().getRank())
        && !isAncestor(lastVote.proposal(), proposal.getRef())
        // A leader's own shares leave in the order in which their certificates do.
        && !isAncestor(proposal.getRef(), lastVote.proposal())) {
      throw createViolation(
          "%s votes for %s, which conflicts with %s", machine, proposal, lastVote);
    }
  }

  private void checkCut(Machine machine, StoredProposal stored) {
    List<LaneTip> cut = stored.proposal.getBlock().cut();
    StoredProposal parent = proposals.get(stored.proposal.getParent());
    for (int lane = 0; lane < cut.size(); lane++) {
      ProposalRef tip = cut.get(lane).batch();
      QuorumCertificate certificate = cut.get(lane).certificate();
      if (certificate == null) {
        continue;
      }
      getHeldProposal(machine, tip);
      if (stored.isCutChecked) {
        continue;
      }
      ValidatorSet committee =
          cluster.getValidators(new EngineId(stored.proposal.getEngine().epoch(), lane));
      if (!certificate.commits(tip) || !committee.verifyCertificate(certificate)) {
        throw createViolation("%s votes for the uncommitted tip %s of lane %d", machine, tip, lane);
      }
      if (parent != null
          && parent.proposal.getEngine().equals(stored.proposal.getEngine())
          && !isAncestor(parent.proposal.getBlock().cut().get(lane).batch(), tip)) {
        throw createViolation(
            "%s votes for tip %s, which does not extend lane %d", machine, tip, lane);
      }
    }
    stored.isCutChecked = true;
  }

  private boolean isAncestor(ProposalRef ancestor, ProposalRef descendant) {
    ProposalRef ref = descendant;
    while (ref.height() > ancestor.height() && proposals.containsKey(ref)) {
      ref = proposals.get(ref).proposal.getParent();
    }
    return ref.equals(ancestor);
  }
}
