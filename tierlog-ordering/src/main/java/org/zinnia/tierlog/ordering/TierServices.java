package org.zinnia.tierlog.ordering;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.ordering.reply.ReplyCollector;
import org.zinnia.tierlog.ordering.reply.ReplySigner;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.port.SafetyStore;
import org.zinnia.tierlog.core.service.ClockMonitor;
import org.zinnia.tierlog.core.service.DiskMonitor;
import org.zinnia.tierlog.core.service.DiskTrust;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.core.service.SyncQueue;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;

/**
 * What the hosts of both tiers need from the replica. It outlives an epoch. They give each of their
 * parts only the services that it uses.
 */
public record TierServices(
    StepClock clock,
    Outbox outbox,
    RandomGenerator random,
    Keyring keys,
    SafetyStore store,
    SyncQueue syncQueue,
    DiskTrust diskTrust,
    DiskMonitor diskMonitor,
    ClockMonitor clockMonitor,
    MisbehaviorRecord misbehavior,
    ReplySigner replySigner,
ReplyCollector replyCollector,
    ReplicaListener listener) {}
