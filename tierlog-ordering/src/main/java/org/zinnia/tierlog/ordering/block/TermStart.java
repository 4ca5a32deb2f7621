package org.zinnia.tierlog.ordering.block;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.CarriedChanges;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.ConfigurationChange;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NamedProcess;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Decides which change and named processes a term's first block has. Only the term's recovery plan
 * states that, so it is a condition for a vote, and no rule of validity.
 */
final class TermStart {
  private final Epoch epoch;

  /** The term of this replica's plan, or 0 without one. */
  private long planTerm;

  private @Nullable CarriedChanges carried;
  private List<NamedProcess> namedProcesses = List.of();

  TermStart(Epoch epoch) {
    this.epoch = epoch;
  }

  /** Takes a plan's term, those of its changes that the epoch lacks, and its named processes. */
  void setPlan(long term, List<ConfigurationChange> changes, List<NamedProcess> processes) {
    CarriedChanges offered = changes.isEmpty() ? null : new CarriedChanges(changes);
    planTerm = term;
    carried = offered != null && offered.isSupported(epoch) ? offered : null;
    namedProcesses = BlockRules.supportsNamedProcesses(epoch, carried) ? processes : List.of();
  }

  /** Returns the processes that a block of {@code term} must name. */
  List<NamedProcess> listNamedProcesses(long term) {
    return term == planTerm ? namedProcesses : List.of();
  }

  /**
   * Returns whether this replica lacks the plan that it needs to sign in {@code term}. That plan
   * may carry changes, which a faulty leader would omit, and may name another process of this site.
   */
  boolean lacksPlan(long term) {
    return term > epoch.getTerm().number()
        && term != planTerm
        && epoch.getConfiguration().version() >= ProtocolVersion.CARRIED_CHANGES;
  }

  /**
   * Returns the change that a block of {@code view} must have, or null if it may have any other.
   */
  @Nullable CarriedChanges findRequiredChange(View view) {
    return view.getTerm() == planTerm ? carried : null;
  }

  /** Returns whether this replica may vote for {@code block}, whose parent is no boundary. */
  boolean allowsVote(Proposal block) {
    Checkpoint checkpoint = block.getBlock().checkpoint();
    ConfigurationChange change = checkpoint.getConfigurationChange();
    CarriedChanges required = findRequiredChange(block.getView());
    return checkpoint.listNamedProcesses().equals(listNamedProcesses(block.getView().getTerm()))
        && (required == null ? !(change instanceof CarriedChanges) : required.equals(change));
  }
}
