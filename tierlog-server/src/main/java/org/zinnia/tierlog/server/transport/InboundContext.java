package org.zinnia.tierlog.server.transport;

import io.netty.channel.EventLoop;
import java.util.Map;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.server.runtime.FairScheduler;

/**
 * What every {@link Inbox} of one transport shares.
 *
 * @param verifiers the verifier thread of each bulk loop
 */
record InboundContext(
    EpochChain epochs,
    MessageReceiver receiver,
    TrafficCounters counters,
    PeerBudgets budgets,
    InboundMemory memory,
    FairScheduler protocolThread,
    Map<EventLoop, FairScheduler> verifiers) {}
