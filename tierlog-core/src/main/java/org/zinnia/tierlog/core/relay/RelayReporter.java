package org.zinnia.tierlog.core.relay;

import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.flow.FlowControl;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.Epoch;

/** Tells a lane's leader how much this member can relay, whenever that matters. */
public final class RelayReporter {
  /** While a relay sends less than this, relaying is a small part of any machine's load. */
  private static final int MIN_REPORTED_BYTES_PER_MS = 8000;

  private final ReplicaContext context;
  private final Epoch epoch;
  private final EngineId engine;
  private final FlowControl flow;
  private final RelayExemption exemption;
  private int reportedLeader = -1;
  private long reportedMs;
  private long reportedByteCount;

  public RelayReporter(
      ReplicaContext context,
      Epoch epoch,
      EngineId engine,
      FlowControl flow,
      RelayExemption exemption) {
    this.context = context;
    this.epoch = epoch;
    this.engine = engine;
    this.flow = flow;
    this.exemption = exemption;
  }

  /** Reports twice in each lease. It needs no timer, because a busy replica is polled often. */
  public void poll(int leader, long orderedByteCount) {
    long elapsedMs = context.getNowMs() - reportedMs;
    if (leader == reportedLeader && elapsedMs < Relay.getLeaseMs(epoch.getParameters()) / 2) {
      return;
    }

    long relayedBytes = (orderedByteCount - reportedByteCount) * epoch.getLaneCount();
    int cpuPercent =
        relayedBytes > MIN_REPORTED_BYTES_PER_MS * elapsedMs ? flow.getCpuPercent().orElse(0) : 0;
    reportedLeader = leader;
    reportedMs = context.getNowMs();
    reportedByteCount = orderedByteCount;
    if (cpuPercent > 0 || exemption.isExempt()) {
      context
          .outbox()
          .send(leader, new PeerMessage.RelayReport(engine, cpuPercent, exemption.isExempt()));
    }
  }
}
