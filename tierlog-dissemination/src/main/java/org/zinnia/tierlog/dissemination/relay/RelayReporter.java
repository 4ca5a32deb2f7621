package org.zinnia.tierlog.dissemination.relay;

import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/** Tells a lane's leader when this member's pushes queue up, or when it asks not to relay. */
public final class RelayReporter {

  private final StepClock clock;
  private final Outbox outbox;
  private final Parameters parameters;
  private final EngineId engine;
  private final Relay relay;
  private final RelayExemption exemption;
  private int reportedLeader = -1;
  private long checkedMs;
  private long exemptionRenewalMs;

  public RelayReporter(
      StepClock clock,
      Outbox outbox,
      Epoch epoch,
      EngineId engine,
      Relay relay,
      RelayExemption exemption) {
    this.clock = clock;
    this.outbox = outbox;
    this.parameters = epoch.getParameters();
    this.engine = engine;
    this.relay = relay;
    this.exemption = exemption;
  }

  /**
   * Reports a queue twice in each round trip, and an exemption twice in each lease. It needs no
   * timer, because a busy replica is polled often. An epoch's first leader always gets a report, so
   * that the transport finds out if its process is down.
   */
  public void poll(int leader) {
    long nowMs = clock.getNowMs();
    boolean isFirstPoll = reportedLeader < 0;
    if (leader != reportedLeader) {
      reportedLeader = leader;
      exemptionRenewalMs = nowMs;
    } else if (nowMs - checkedMs < parameters.roundTripMs() / 2) {
      return;
    }
    checkedMs = nowMs;
    int queueDelayMs = relay.computeQueueDelayMs();
    boolean isExempt = exemption.isExempt();
    if (isFirstPoll || queueDelayMs > 0 || (isExempt && nowMs >= exemptionRenewalMs)) {
      exemptionRenewalMs = isExempt ? nowMs + Relay.getLeaseMs(parameters) / 2 : nowMs;
      outbox.send(leader, new DisseminationMessage.RelayReport(engine, queueDelayMs, isExempt));
    }
  }
}
