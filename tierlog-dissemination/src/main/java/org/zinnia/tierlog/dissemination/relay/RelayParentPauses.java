package org.zinnia.tierlog.dissemination.relay;

import java.util.LinkedHashMap;
import java.util.Map;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/** Stops one lane's pushes to a replica that is catching up, and so cannot connect them. */
public final class RelayParentPauses {
  private final StepClock clock;
  private final Outbox outbox;
  private final long leaseMs;
  private final EngineId engine;

  /** When each relay parent was last asked to pause. */
  private final Map<Integer, Long> requestTimesMs = new LinkedHashMap<>();

  public RelayParentPauses(StepClock clock, Outbox outbox, Parameters parameters, EngineId engine) {
    this.clock = clock;
    this.outbox = outbox;
    this.leaseMs = Relay.getLeaseMs(parameters);
    this.engine = engine;
  }

  /** Answers a push. The first push after the lease renews it. */
  public void pauseRelayParent(int member) {
    Long requestedMs = requestTimesMs.get(member);
    if (requestedMs == null || clock.getNowMs() - requestedMs >= leaseMs) {
      requestTimesMs.put(member, clock.getNowMs());
      outbox.send(member, new PeerMessage.RelayPause(engine, true));
    }
  }

  public void resumeAll() {
    if (!requestTimesMs.isEmpty()) {
      outbox.multicast(requestTimesMs.keySet(), new PeerMessage.RelayPause(engine, false));
      requestTimesMs.clear();
    }
  }
}
