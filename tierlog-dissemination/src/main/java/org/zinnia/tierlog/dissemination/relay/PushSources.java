package org.zinnia.tierlog.dissemination.relay;

import java.util.LinkedHashMap;
import java.util.Map;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/**
 * Who pushes one lane's batches to this replica. That is its relay parent, unless a neighbour has
 * been faster and has become the <em>substitute</em>. Pauses and subscriptions are leases, so a
 * lost message heals itself, and a paused relay parent soon gets another chance.
 */
public final class PushSources {
  private static final int NONE = -1;

  private final StepClock clock;
  private final Outbox outbox;
  private final long leaseMs;
  private final EngineId engine;

  /** When each relay parent was last asked to pause. */
  private final Map<Integer, Long> pauseTimesMs = new LinkedHashMap<>();

  private int substitute = NONE;
  private long subscribedMs;

  public PushSources(StepClock clock, Outbox outbox, Parameters parameters, EngineId engine) {
    this.clock = clock;
    this.outbox = outbox;
    this.leaseMs = Relay.getLeaseMs(parameters);
    this.engine = engine;
  }

  public boolean isSubstitute(int member) {
    return member == substitute;
  }

  /** Subscribes to a neighbour that has been the first to deliver a batch, or renews that. */
  public void onFirstDelivery(int neighbor) {
    if (neighbor != substitute) {
      unsubscribe();
    }
    if (substitute == NONE || clock.getNowMs() - subscribedMs > leaseMs / 2) {
      substitute = neighbor;
      subscribedMs = clock.getNowMs();
      outbox.send(neighbor, new DisseminationMessage.RelaySubscription(engine, true));
    }
  }

  /**
   * Keeps only one of a relay parent and the substitute.
   *
   * @param isLate whether this replica already holds a later batch than the pushed one
   */
  public void onParentPush(int relayParent, boolean isLate) {
    if (!isLate) {
      unsubscribe();
    } else if (substitute != NONE && substitute != relayParent) {
      pauseRelayParent(relayParent);
    }
  }

  /** Answers a push that is of no use. The first push after the lease renews it. */
  public void pauseRelayParent(int member) {
    Long pausedMs = pauseTimesMs.get(member);
    if (pausedMs == null || clock.getNowMs() - pausedMs >= leaseMs) {
      pauseTimesMs.put(member, clock.getNowMs());
      outbox.send(member, new DisseminationMessage.RelayPause(engine, true));
    }
  }

  /** Returns to the relay parents once the substitute has delivered nothing new for a lease. */
  public void poll(boolean isCatchingUp) {
    if (isCatchingUp || clock.getNowMs() - subscribedMs >= leaseMs) {
      unsubscribe();
    }
    if (!isCatchingUp && substitute == NONE && !pauseTimesMs.isEmpty()) {
      outbox.multicast(pauseTimesMs.keySet(), new DisseminationMessage.RelayPause(engine, false));
      pauseTimesMs.clear();
    }
  }

  private void unsubscribe() {
    if (substitute != NONE) {
      outbox.send(substitute, new DisseminationMessage.RelaySubscription(engine, false));
      substitute = NONE;
    }
  }
}
