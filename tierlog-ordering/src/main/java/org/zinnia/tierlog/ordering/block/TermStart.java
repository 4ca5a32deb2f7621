package org.zinnia.tierlog.ordering.block;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.CarriedChanges;
import org.zinnia.tierlog.protocol.cluster.ConfigurationChange;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Decides which change a term's first block has. Only the term's recovery plan states that, so it
 * is a condition for a vote, and no rule of validity.
 */
final class TermStart {
  private final Epoch epoch;

  /** The term of this replica's plan, or 0 without one. */
  private long planTerm;

  private @Nullable CarriedChanges carried;

  TermStart(Epoch epoch) {
    this.epoch = epoch;
  }

  /** Takes a plan's term, and those of its changes that the epoch lacks. */
  void setPlan(long term, List<ConfigurationChange> changes) {
    CarriedChanges offered = changes.isEmpty() ? null : new CarriedChanges(changes);
    planTerm = term;
    carried = offered != null && offered.isSupported(epoch) ? offered : null;
  }

  /**
   * Returns the change that a block of {@code view} must have, or null if it may have any other.
   */
  @Nullable CarriedChanges findRequiredChange(View view) {
    return view.getTerm() == planTerm ? carried : null;
  }

  /** Returns whether this replica may vote for {@code block}, whose parent is no boundary. */
  boolean allowsVote(Proposal block) {
    long term = block.getView().getTerm();
    if (term > epoch.getTerm().number()
        && term != planTerm
        && epoch.getConfiguration().version() >= ProtocolVersion.CARRIED_CHANGES) {
      // A faulty leader could otherwise omit the changes, with the votes of restarted replicas.
      return false;
    }
    ConfigurationChange change = block.getBlock().checkpoint().getConfigurationChange();
    CarriedChanges required = findRequiredChange(block.getView());
    return required == null ? !(change instanceof CarriedChanges) : required.equals(change);
  }
}
