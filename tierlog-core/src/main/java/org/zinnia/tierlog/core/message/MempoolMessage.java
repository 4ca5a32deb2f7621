package org.zinnia.tierlog.core.message;

import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.log.Bundle;

/** A message that brings bundles to a lane's leader, or controls their flow and pace. */
public sealed interface MempoolMessage extends PeerMessage.Scoped {
  /**
   * Measures a round trip between two protocol threads. The receiver returns it as an answer.
   *
   * @param sentMs the time on the clock of the replica that measures
   * @param delayMs the pace that the sender's own round trips and queue ask for
   */
  record Probe(EngineId engine, long sentMs, int delayMs, boolean isAnswer)
      implements MempoolMessage {
    public Probe {
      Checks.checkRange("sentMs", sentMs, 0, Limits.MAX_COUNTER);
      Checks.checkRange("delayMs", delayMs, 0, Integer.MAX_VALUE);
    }
  }

  /** A client's bundle on its way to a lane leader. */
  record BundleForward(EngineId engine, Route route, Bundle bundle) implements MempoolMessage {
    /** What the sender expects of a committee member that is not the leader. */
    public enum Route {
      /** From the entry replica: pass it to the leader. */
      ENTRY,
      /** Like {@link #ENTRY}, when over half of the member's credit is in use. */
      CREDIT_REQUEST,
      /** From the entry replica: pass it to the leader, and send timeout votes if it stays out. */
      ESCALATED,
      /** From a committee member: do not pass it on again. */
      MEMBER,
      /** From a committee member: the leader must commit it by the inclusion deadline. */
      DEMANDED,
      /**
       * Like {@link #MEMBER}, and the sender checks the rate at which the leader includes these.
       */
      WATCHED
    }

    @Override
    public TrafficClass getTrafficClass() {
      return TrafficClass.BULK;
    }
  }

  /**
   * From a lane's leader to an entry replica: for the lifetime of a grant, bundles of {@code
   * member} that cost up to {@code cost} may be on their way into the lane's batches.
   *
   * @param isThrottled whether the lane is full, so that the member gets only its fair share
   */
  record CreditGrant(EngineId engine, int member, long cost, boolean isThrottled)
      implements MempoolMessage {
    /** The {@code member} of a notice to the committee that the lane has a lasting backlog. */
    public static final int ANY_MEMBER = Integer.MAX_VALUE;

    public CreditGrant {
      Checks.checkRange("member", member, 0, Integer.MAX_VALUE);
      Checks.checkRange("cost", cost, 0, Limits.MAX_COUNTER);
    }
  }
}
