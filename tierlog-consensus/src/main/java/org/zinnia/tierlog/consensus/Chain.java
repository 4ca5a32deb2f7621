package org.zinnia.tierlog.consensus;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * The proposals that a replica <em>holds</em>: each is valid, has been appended to the store with
 * its data, and has a held parent. They form a tree above a root that is committed and in the log.
 */
public interface Chain {
  ProposalRef getRoot();

  /** Returns a held proposal above the root, or null. */
  @Nullable Proposal getProposal(ProposalRef ref);

  default boolean holds(ProposalRef ref) {
    return ref.equals(getRoot()) || getProposal(ref) != null;
  }

  /**
   * Returns whether there is no reason to fetch {@code ref}: it is held, or the root has passed it.
   */
  default boolean hasReached(ProposalRef ref) {
    return ref.height() <= getRoot().height() || getProposal(ref) != null;
  }

  /** Returns whether {@code descendant} is held, and is {@code ancestor} or descends from it. */
  default boolean isAncestor(ProposalRef ancestor, ProposalRef descendant) {
    ProposalRef ref = descendant;
    while (ref.height() > ancestor.height()) {
      Proposal proposal = getProposal(ref);
      if (proposal == null) {
        return false;
      }
      ref = proposal.getParent();
    }
    return ref.equals(ancestor) && holds(ref);
  }

  /** Returns whether {@code ref} is known to be a proper ancestor of the root. */
  default boolean precedesRoot(ProposalRef ref) {
    return false;
  }

  /** Like {@link #isAncestor}, but the root may have recently passed {@code ancestor}. */
  default boolean isKnownAncestor(ProposalRef ancestor, ProposalRef descendant) {
    return isAncestor(precedesRoot(ancestor) ? getRoot() : ancestor, descendant);
  }
}
