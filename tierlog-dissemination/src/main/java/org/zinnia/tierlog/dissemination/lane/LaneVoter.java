package org.zinnia.tierlog.dissemination.lane;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** The agreement on this replica's own lane, as dissemination sees it. */
public interface LaneVoter {
  /** Returns whether {@code header} is a new proposal of the current leader. */
  boolean acceptProposal(int sender, EngineMessage.Propose header);

  /** Returns the batch that the next vote needs, if it is not held. */
  @Nullable ProposalRef getMissingProposal();

  /** Handles a message that only the lane's members receive. */
  void onMessage(int sender, PeerMessage.Scoped message, List<VerifiedBundle> bundles);

  /** Follows a commit that tier 2 has ordered, before its batches leave the chain. */
  void onOrdered(QuorumCertificate certificate);

  void onConnectionLost(int member);

  void poll();
}
