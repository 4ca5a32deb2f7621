package org.zinnia.tierlog.ordering;

import java.util.Collection;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Engine;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.MempoolMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.EpochStart;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.core.service.SyncQueue;
import org.zinnia.tierlog.dissemination.lane.BatchPublisher;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.dissemination.lane.LaneVoter;
import org.zinnia.tierlog.mempool.queue.Mempool;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Payload;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.LaneEvidence;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** Hosts the engine of this replica's own lane. */
public final class LaneValidator extends TierHost implements LaneVoter {
  private final StepClock clock;
  private final Epoch epoch;
  private final Outbox outbox;
  private final Lane lane;
  private final Mempool mempool;
  private final BatchPublisher publisher;

  private final IntSupplier topLayerLeader;
  private final Engine engine;

  /**
   * The body of this leader's last proposal, which is the only one that the engine sends or
   * resends.
   */
  private BatchBody proposedBody = BatchBody.EMPTY;

  private LaneCollectors collectors;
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
    this.clock = services.clock();
    this.epoch = start.epoch();
    Parameters parameters = epoch.getParameters();
    ValidatorSet committee = lane.getCommittee();
    this.outbox = services.outbox();
    this.lane = lane;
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
    this.collectors = new LaneCollectors(clock, outbox, epoch, engine);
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
        if (other instanceof EngineMessage.Vote vote) {
          getCollectors().onVote(sender, vote);
        }
      }
      case MempoolMessage.BundleForward forward -> {
        mempool.setView(engine.getView(), engine.getLeader());
        mempool.offerBundle(sender, forward.route(), bundles.getFirst());
      }

      case DisseminationMessage.RelayReport report -> publisher.onRelayReport(sender, report);
      default -> onMisbehavior(sender, "unexpected message for " + message.engine());
    }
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
  public boolean canReportLostQuorum() {
    return epoch.getConfiguration().version() >= ProtocolVersion.LOST_QUORUMS;
  }

  @Override
  public void onQuorumLost(LaneEvidence.LostQuorum evidence) {
    lane.onQuorumLost(evidence);
  }

  @Override
  public @Nullable ProposalRef getMissingProposal() {
    return engine.getMissingProposal();
  }

  @Override
  public List<Integer> listLiveHolders() {
    return engine.listLiveHolders();
  }

  @Override
  public void onConnectionLost(int member) {
    engine.onConnectionLost(member);
    publisher.onConnectionLost(member);
  }

  @Override
  public void onOrdered(QuorumCertificate certificate) {
    engine.onVerifiedCertificate(certificate);
    reportCommitted(certificate.getCommitted());
  }

  @Override
  public void poll() {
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
    if (!mayPropose(parent, Limits.MAX_BATCH_BYTES)) {
      return isRequired ? createEmptyPayload(parent) : null;
    }

    mempool.setView(engine.getView(), engine.getLeader());
    BatchBody body =
        publisher.selectBody(
            engine.getView(), parent.height() + 1, () -> mempool.takeBatch(parent));
    if (body == null) {
      return isRequired ? createEmptyPayload(parent) : null;
    }
    mempool.onProposed(parent.height() + 1, body, publisher.getChunkedBytes(body));
    proposedBody = body;
    return proposedBody.getBatch();
  }

  private @Nullable Payload createEmptyPayload(ProposalRef parent) {
    // Empty batches are exempt from the leader's windows.
    if (!mayPropose(parent, 0)) {
      return null;
    }
    proposedBody = BatchBody.EMPTY;
    return proposedBody.getBatch();
  }

  private boolean mayPropose(ProposalRef parent, int bodyBytes) {
    return lane.getCutLimit()
        .mayPropose(parent, engine.getView(), engine.getHighestCertificate(), bodyBytes);
  }

  @Override
  public boolean isTimely(Proposal proposal) {
    return lane.getCutLimit().mayCertify(proposal);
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
  public void onVoteSent(EngineMessage.Vote vote) {
    Proposal batch = lane.getChain().getProposal(vote.statement().proposal());
    if (batch != null && batch.needsCommit() && !vote.statement().isCommitVote()) {
      getCollectors().sendCopies(vote);
    }
  }

  private LaneCollectors getCollectors() {
    if (!collectors.getView().equals(engine.getView())) {
      collectors = new LaneCollectors(clock, outbox, epoch, engine);
    }
    return collectors;
  }

  @Override
  public void onCommit(QuorumCertificate certificate) {
    lane.addVerifiedCertificate(certificate);
    publisher.onCommit(certificate);
    if (engine.getLeader() == outbox.getSelf()) {
      outbox.send(topLayerLeader.getAsInt(), new DisseminationMessage.LaneCommit(certificate));
    }
  }

  @Override
  public boolean isSendingChunks() {
    return publisher.isSendingChunks();
  }

  @Override
  public boolean isBodyArriving() {
    return lane.isBodyArriving();
  }

  @Override
  public boolean isLeaderCensoring() {
    return isBundleOverdue;
  }

  @Override
  public boolean isSustainingLoad() {
    return mempool.isSustainingLoad();
  }
}
