package org.zinnia.tierlog.lab.liar;

import java.util.Collection;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;

/**
 * What every liar does for the others. It neither reports nor records evidence or governance, and
 * it keeps a lying leader in office: it never votes to replace one, and as a candidate it answers a
 * timeout vote, which ends the sender's sweep, but does not count it.
 */
final class Collusion extends Behavior {
  private final boolean protectsLeaders;

  Collusion(LiarContext context, Network next, boolean protectsLeaders) {
    super(context, next);
    this.protectsLeaders = protectsLeaders;
  }

  @Override
  public void multicast(Collection<Integer> members, PeerMessage message) {
    if (!isSuppressed(message)) {
      next.multicast(members, message);
    }
  }

  @Override
  boolean acceptMessage(int sender, InboundMessage message) {
    if (!isSuppressed(message.getMessage())) {
      return true;
    }
    if (message.getMessage()
        instanceof PeerMessage.Agreement(EngineMessage.TimeoutVote timeoutVote)) {
      next.send(
          sender, new PeerMessage.Agreement(new EngineMessage.Report(timeoutVote.progress())));
    }
    return false;
  }

  private boolean isSuppressed(PeerMessage message) {
    if (message instanceof OrderingMessage.EvidenceReport) {
      context.reportDeviation(Deviation.SUPPRESSED_EVIDENCE);
      return true;
    }
    if (message instanceof OrderingMessage.GovernanceReport) {
      return true;
    }
    if (message instanceof PeerMessage.Agreement(EngineMessage.ViewConflict _)) {
      return protectsLeaders;
    }
    if (protectsLeaders
        && message instanceof PeerMessage.Agreement(EngineMessage.TimeoutVote timeoutVote)
        && !context.isHonest(context.getLeader(timeoutVote.getEngine()))) {
      context.reportDeviation(Deviation.SUPPRESSED_TIMEOUT_VOTE);
      return true;
    }
    return false;
  }
}
