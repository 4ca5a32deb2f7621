package org.zinnia.tierlog.ordering.block;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.Engine;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * Shares the seed that the present leader's boundary would have, so that replicas can connect for
 * the next epoch in advance. Nothing else depends on it, so it is not verified.
 */
final class SeedAnnouncer {
  /** The first period passes in silence, so that no handshake competes with a view's backlog. */
  private static final int PERIOD_TIMEOUTS = 12;

  private final Outbox outbox;
  private final Epoch epoch;
  private final Engine engine;
  private final Supplier<Hash> ownSeed;
  private final Deadline nextAnnouncement;
  private @Nullable View view;
  private @Nullable Hash seed;

  SeedAnnouncer(
      StepClock clock, Outbox outbox, Epoch epoch, Engine engine, Supplier<Hash> ownSeed) {
    this.outbox = outbox;
    this.epoch = epoch;
    this.engine = engine;
    this.ownSeed = ownSeed;
    this.nextAnnouncement = new Deadline(clock);
  }

  @Nullable Hash getSeed() {
    return seed;
  }

  /** Takes one seed in each view, which bounds the connections that a lying leader can cause. */
  void onAnnouncement(int sender, OrderingMessage.NextSeed announcement) {
    if (seed == null && sender == engine.getLeader()) {
      seed = announcement.seed();
    }
  }

  void poll() {
    long periodMs = (long) PERIOD_TIMEOUTS * epoch.getTiming().blockTimeoutMs();
    if (!engine.getView().equals(view)) {
      view = engine.getView();
      seed = null;
      nextAnnouncement.restart(periodMs);
    }
    // Replicas that share cores also share one machine's memory for all their connections.
    if (engine.getLeader() == outbox.getSelf()
        && engine.isActive()
        && !Parameters.isPackedInterval(epoch.getParameters().blockIntervalMs())
        && nextAnnouncement.restartIfExpired(periodMs)) {
      outbox.multicast(
          epoch.getValidators().getMembers(),
          new OrderingMessage.NextSeed(epoch.getValidators().getEngine(), ownSeed.get()));
    }
  }
}
