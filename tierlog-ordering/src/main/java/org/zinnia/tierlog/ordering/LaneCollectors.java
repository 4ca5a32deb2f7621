package org.zinnia.tierlog.ordering;

import java.util.Collection;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Engine;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/**
 * The {@link RegionCollector}s of one view of a lane. A member casts its commit vote on the
 * certificate of its own region, which saves up to one wide-area hop of the lane's four.
 */
final class LaneCollectors {
  private final StepClock clock;
  private final Outbox outbox;
  private final Epoch epoch;
  private final Engine engine;
  private final View view;
  private final Collection<Integer> collectors;

  /** Exists if this replica is its region's collector. */
  private final @Nullable RegionCollector collector;

  LaneCollectors(StepClock clock, Outbox outbox, Epoch epoch, Engine engine) {
    ValidatorSet committee = engine.getConfig().validators();
    this.clock = clock;
    this.outbox = outbox;
    this.epoch = epoch;
    this.engine = engine;
    this.view = engine.getView();
    this.collectors = RegionCollector.selectCollectors(epoch, committee, view).values();
    this.collector =
        collectors.contains(outbox.getSelf())
            ? new RegionCollector(clock, epoch, committee, view, outbox.getSelf())
            : null;
  }

  View getView() {
    return view;
  }

  void sendCopies(EngineMessage.Vote vote) {
    if (RegionCollector.areCopiesAffordable(clock, epoch)) {
      outbox.multicast(collectors, new PeerMessage.Agreement(vote));
    }
  }

  void onVote(int sender, EngineMessage.Vote vote) {
    if (collector == null || vote.statement().isCommitVote()) {
      return;
    }
    QuorumCertificate certificate =
        collector.addVote(sender, sender, vote, engine.getHighestCertificate().getProposal().height());
    if (certificate != null) {
      EngineMessage announcement = new EngineMessage.Heartbeat(certificate);
      outbox.multicast(
          collector.listSubscribers(certificate.getProposal().height()),
          new PeerMessage.Agreement(announcement));
      engine.onVerifiedCertificate(certificate);
      outbox.send(outbox.getSelf(), new PeerMessage.Agreement(announcement));
    }
  }
}
