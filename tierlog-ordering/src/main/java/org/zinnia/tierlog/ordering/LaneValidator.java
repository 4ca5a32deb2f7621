package org.zinnia.tierlog.ordering;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Engine;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.EpochStart;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.core.service.SyncQueue;
import org.zinnia.tierlog.dissemination.lane.BatchPublisher;
import org.zinnia.tierlog.dissemination.lane.BundlePool;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.dissemination.lane.LaneVoter;
import org.zinnia.tierlog.mempool.queue.Mempool;
import org.zinnia.tierlog.protocol.agreement.Payload;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** Hosts the engine of this replica's own lane. */
public final class LaneValidator extends TierHost implements LaneVoter {
  private final Outbox outbox;
  private final Lane lane;
  private final Mempool mempool;
  private final BatchPublisher publisher;

  private final IntSupplier topLayerLeader;
  private final Engine engine;
  private final BundlePool pool;

  /** Accepted proposals that name a bundle which has not arrived. */
  private final List<PeerMessage.DigestProposal> unresolved = new ArrayList<>();

  /** The last view in which this replica has queued the pool as its leader. */
  private @Nullable View inheritedView;

  /**
   * The body of this leader's last proposal, which is the only one that the engine sends or
   * resends.
   */
  private BatchBody proposedBody = BatchBody.EMPTY;

  private long reportedHeight;
  private boolean isBundleOverdue;

  public LaneValidator(
      TierServices services,
      EpochStart start,
      Lane lane,
      Mempool mempool,
      BatchPublisher publisher,
      IntSupplier topLayerLeader) {
    super(services, lane.getCommittee().getEngine());
    Epoch epoch = start.epoch();
    Parameters parameters = epoch.getParameters();
    ValidatorSet committee = lane.getCommittee();
    this.outbox = services.outbox();
    this.lane = lane;
    this.pool = new BundlePool(2L * parameters.laneWindowBytes());
    this.mempool = mempool;
    this.publisher = publisher;

    this.topLayerLeader = topLayerLeader;
    EngineConfig config =
        new EngineConfig(
            committee,
            services.outbox().getSelf(),
            services.keys().selectKeys(start.epoch().getConfiguration()).voteSigner(),
            parameters.laneIntervalMs(),
            epoch.getTiming());
    this.engine = createEngine(config, lane.getChain(), start);
  }

  public Engine getEngine() {
    return engine;
  }

  @Override
  public void onMessage(int sender, PeerMessage.Scoped message, List<VerifiedBundle> bundles) {
    switch (message) {
      case PeerMessage.Agreement(EngineMessage.Propose header) -> acceptProposal(sender, header);
      case PeerMessage.Agreement(EngineMessage other) -> {
        publisher.onEngineMessage(sender, other);
        engine.onMessage(sender, other);
      }
      case PeerMessage.DigestProposal proposal -> {
        if (acceptProposal(sender, proposal.header())) {
          unresolved.add(proposal);
        }
      }
      case PeerMessage.BundleForward forward when forward.entryReplica() >= 0 ->
          onBroadcastBundle(forward, bundles.getFirst());
      case PeerMessage.BundleForward forward -> {
        mempool.setView(engine.getView(), engine.getLeader());
        mempool.offerBundle(sender, forward.route(), bundles.getFirst());
      }

      case PeerMessage.RelayReport report -> publisher.onRelayReport(sender, report);
      default -> onMisbehavior(sender, "unexpected message for " + message.engine());
    }
  }

  private void onBroadcastBundle(PeerMessage.BundleForward forward, VerifiedBundle bundle) {
    pool.addBundle(bundle);
    if (forward.needsSpreading()) {
      spreadBundle(forward.route(), forward.entryReplica(), bundle);
    }
    if (engine.getLeader() == outbox.getSelf()) {
      mempool.setView(engine.getView(), engine.getLeader());
      mempool.offerBundle(forward.entryReplica(), forward.route(), bundle);
    }
  }

  private void spreadBundle(
      PeerMessage.BundleForward.Route route, int entryReplica, VerifiedBundle bundle) {
    ValidatorSet committee = lane.getCommittee();
    outbox.multicast(
        committee.getMembers().stream().filter(member -> member != outbox.getSelf()).toList(),
        new PeerMessage.BundleForward(
            committee.getEngine(), route, bundle.getBundle(), entryReplica, false));
  }

  /** Returns whether nothing remains to be done for {@code message}. */
  private boolean resolveProposal(PeerMessage.DigestProposal message) {
    Proposal proposal = message.header().proposal();
    if (lane.getChain().hasReached(proposal.getRef())) {
      return true;
    }
    BatchBody body = pool.findBody(message.digests());
    if (body != null && body.getBatch().equals(proposal.getBatch())) {
      publisher.addResolvedBatch(lane.getCommittee().getLeader(proposal.getView()), proposal, body);
    }
    return body != null;
  }

  @Override
  public boolean acceptProposal(int sender, EngineMessage.Propose header) {
    boolean isAccepted = engine.acceptProposal(sender, header);
    if (isAccepted) {
      publisher.onAccepted(header.proposal().getRef());
    }
    return isAccepted;
  }

  @Override
  public @Nullable ProposalRef getMissingProposal() {
    return engine.getMissingProposal();
  }

  @Override
  public void onConnectionLost(int member) {
    engine.onConnectionLost(member);
    publisher.onConnectionLost(member);
  }

  @Override
  public void onOrdered(QuorumCertificate certificate) {
    engine.onVerifiedCertificate(certificate);
    if (unresolved.isEmpty()) {
      pool.removeBundles(mempool::isOrdered);
    }
    reportCommitted(certificate.getCommitted());
  }

  @Override
  public void poll() {
    unresolved.removeIf(this::resolveProposal);
    QuorumCertificate commit = engine.getHighestCommit();
    if (commit != null) {
      reportCommitted(commit.getCommitted());
    }
    mempool.setView(engine.getView(), engine.getLeader());
    publisher.pollReport(engine.getLeader());
    isBundleOverdue = !lane.isDraining() && mempool.pollInclusion();
    if (engine.getLeader() == outbox.getSelf()) {
      mempool.onCertified(engine.getHighestCertificate().getRank());
    }
    publisher.pollChunks(engine.getView());
    engine.poll();

    lane.followView(engine.getView());
  }

  private void reportCommitted(ProposalRef tip) {
    for (HeldBatch batch : lane.getChain().getPath(reportedHeight, tip)) {
      reportedHeight = batch.getRef().height();
      engine.onCommitted(batch.proposal());
      mempool.onCommitted(batch);
    }
  }

  @Override
  public void multicast(Collection<Integer> members, EngineMessage message) {
    if (message instanceof EngineMessage.Propose propose) {
      publisher.sendProposal(members, propose);
    } else {
      super.multicast(members, message);
    }
  }

  @Override
  public @Nullable Payload createPayload(ProposalRef parent, boolean isRequired) {
    if (lane.getTransferBackoffMs() > 0
        && !engine.getHighestCertificate().getView().equals(engine.getView())) {
      // Chunks of failed views may still fill the links. The first certificate shows that they have
      // left.
      return isRequired ? createEmptyPayload(parent) : null;
    }
    mempool.setView(engine.getView(), engine.getLeader());
    if (!engine.getView().equals(inheritedView)) {
      inheritedView = engine.getView();
      mempool.inheritBundles(parent, pool.getBundles());
    }
    BatchBody body = mempool.takeBatch(parent);
    if (body == null) {
      return isRequired ? createEmptyPayload(parent) : null;
    }
    mempool.onProposed(parent.height() + 1, body, publisher.getChunkedBytes(body));
    proposedBody = body;
    // A demand or a hedge's copy has reached only the leader.
    for (VerifiedBundle bundle : body.getBundles()) {
      if (pool.addBundle(bundle)) {
        spreadBundle(PeerMessage.BundleForward.Route.ENTRY, outbox.getSelf(), bundle);
      }
    }
    return proposedBody.getBatch();
  }

  @Override
  public @Nullable Payload createEmptyPayload(ProposalRef parent) {
    if (!mempool.hasRoomForEmptyBatch(parent)) {
      return null;
    }
    proposedBody = BatchBody.EMPTY;
    return proposedBody.getBatch();
  }

  @Override
  protected long getLastBatchPosition(ProposalRef batch) {
    return lane.getChain().getPath(0, batch).stream()
        .mapToLong(held -> held.stored().position())
        .max()
        .orElse(SyncQueue.NO_BATCH);
  }

  @Override
  public void addOwnProposal(Proposal proposal) {
    publisher.addOwnBatch(proposal, proposedBody);
  }

  @Override
  public void onCommit(QuorumCertificate certificate) {
    lane.addVerifiedCertificate(certificate);
    publisher.onCommit(certificate);
    if (engine.getLeader() == outbox.getSelf()) {
      outbox.send(topLayerLeader.getAsInt(), new PeerMessage.LaneCommit(certificate));
    }
  }

  @Override
  public boolean isBodyArriving() {
    return lane.isBodyArriving();
  }

  @Override
  public boolean isLeaderCensoring() {
    return isBundleOverdue;
  }
}
