package org.zinnia.tierlog.lab.simulation.invariant;

import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;

/**
 * An honest replica ends a round only with the timeout votes of two thirds, or with those of a
 * majority and a commit of that round. The start of a term and a leader transfer skip rounds, which
 * have no commit, so they need two thirds.
 */
public final class RoundsEndByRule implements Invariant {
  private final Cluster cluster;

  public RoundsEndByRule(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onEngineStateAppended(Machine machine, EngineState state) {
    TimeoutCertificate votes = state.timeoutVotes();
    if (votes == null) {
      return;
    }
    int size = cluster.getValidators(state.getEngine()).getSize();
    int signerCount = votes.signature().signers().cardinality();
    QuorumCertificate commit = votes.commit();
    boolean hasCommit =
        commit != null
            && commit.isCommit()
            && commit.getView().round() == votes.statement().round();
    if (3 * signerCount < 2 * size && !(hasCommit && 2 * signerCount > size)) {
      throw createViolation(
          "%s follows %d of %d signatures on %s, which do not end that round",
          machine, signerCount, size, votes.statement());
    }
  }
}
