package org.zinnia.tierlog.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.service.Envelope;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.execution.StateTransfer;
import org.zinnia.tierlog.ordering.TierServices;
import org.zinnia.tierlog.ordering.block.TopLayer;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.replica.sync.Backfill;
import org.zinnia.tierlog.replica.sync.CommitPause;
import org.zinnia.tierlog.replica.sync.FeedFollower;
import org.zinnia.tierlog.replica.sync.FeedServer;
import org.zinnia.tierlog.replica.sync.HistoryServer;
import org.zinnia.tierlog.replica.sync.NodeIdentity;
import org.zinnia.tierlog.replica.sync.SnapshotFetcher;
import org.zinnia.tierlog.replica.sync.SyncOptions;
import org.zinnia.tierlog.replica.sync.TipCertificates;

/**
 * Exchanges committed history with peers: it serves them, follows them, loads snapshots and
 * backfills.
 */
final class HistorySync {
  private final Outbox outbox;
  private final EpochChain epochs;
  private final ReplicaStore store;
  private final HistoryServer history;
  private final SnapshotFetcher snapshotFetcher;
  private final CommitPause commitPause;
  private final Backfill backfill;
  private final FeedServer feed;
  private final FeedFollower follower;
  private final NodeIdentity identity;
  private final SyncOptions options;
  private final Deadline nextEpochProbe;
  private final TipCertificates tips = new TipCertificates();

  HistorySync(
      TierServices services,
      EpochChain epochs,
      ReplicaStore store,
      Network network,
      ReplicaListener listener,
      StateTransfer states,
      SyncOptions options) {
    StepClock clock = services.clock();
    this.outbox = services.outbox();
    this.epochs = epochs;
    this.store = store;
    this.history =
        new HistoryServer(
            outbox::getLatestSelf,
            clock,
            epochs,
            store,
            listener,
            network,
            epochs.getLatestEpoch().getParameters(),
            states,
            tips,
            options);
    this.snapshotFetcher =
        new SnapshotFetcher(
            clock,
            outbox,
            services.random(),
            epochs,
            store,
            services.misbehavior(),
            states,
            options);
    this.commitPause = new CommitPause(clock, states, snapshotFetcher, options);
    this.backfill =
        new Backfill(
            clock,
            outbox,
            services.random(),
            epochs,
            store,
            listener,
            services.misbehavior(),
            states,
            options);
    this.options = options;
    this.identity = new NodeIdentity(services.keys(), epochs);
    outbox.setLatestSelf(identity::getLatestId);
    this.feed = new FeedServer(clock, epochs, store, listener, network, identity, tips, options);

    this.follower =
        new FeedFollower(
            clock,
            network,
            services.random(),
            store,
            services.misbehavior(),
            identity,
            tips,
            options);
    this.nextEpochProbe = new Deadline(clock);
    QuorumCertificate tip = store.readTipCertificate();
    if (tip != null) {
      tips.addCertificate(tip.getProposal(), tip);
    }
  }

  HistoryServer getServer() {
    return history;
  }

  SnapshotFetcher getSnapshotFetcher() {
    return snapshotFetcher;
  }

  FeedFollower getFollower() {
    return follower;
  }

  /**
   * Returns whether {@code envelope} is from an observer or a standby that may feed this replica.
   */
  boolean isAnswerOfSource(Envelope envelope) {
    return envelope.message() instanceof PeerMessage.Sync
        && options
            .listFeedSources(epochs.getLatestEpoch().getConfiguration(), identity.getLatestId())
            .contains(envelope.sender());
  }

  void onCommitted(CommittedBlock block, TopLayer topLayer) {
    QuorumCertificate commit = block.certificate();
    if (commit != null) {
tips.addCertificate(block.proposal().getRef(), commit);
for (Proposal next : topLayer.getUncommittedBlocks(block.getHeight(), commit.getProposal())) {
        tips.addCertificate(block.proposal().getRef(), next.getJustify());
      }
    }
    tips.onCommitted(block.getHeight());
    QuorumCertificate tip = tips.findCertificate(block.proposal().getRef());
    if (tip != null && !identity.isVoter()) {
      store.replaceTipCertificate(tip);
    }
    history.onCommitted(block);
    feed.onCommitted(block);
  }

  void pollServers() {
    history.poll();
    feed.poll();
  }

  boolean isCommitPaused() {
    return commitPause.isPaused();
  }

  void onSnapshotInstalled() {
    commitPause.resumeCommits();
    backfill.onSnapshotInstalled();
  }

  Backfill getBackfill() {
    return backfill;
  }

  /** To its lane, a withheld request is a lost one. */
  boolean isWithheld(PeerMessage message, EpochRuntime runtime) {
    return message instanceof DisseminationMessage.BatchRequest
        && snapshotFetcher.needsWholeLink()
        && runtime.getTopLayer().isCatchingUp();
  }

  void poll(EpochRuntime runtime, boolean isLeaseValid) {
    TopLayer topLayer = runtime.getTopLayer();
    pollServers();
    if (!runtime.isVoter()) {
      if (!snapshotFetcher.needsWholeLink()) {
        follower.poll(runtime.getEpoch(), topLayer);
      }
      if (!follower.isNearTip() || topLayer.isCatchingUp()) {
        // No leader tells a follower how far the log is ahead.
        snapshotFetcher.onLaterEpoch();
      }
    }
    commitPause.poll(runtime.getEpoch().getParameters(), topLayer);
    if (isLeaseValid) {
      snapshotFetcher.poll(
          runtime.getEpoch(), topLayer.getCommitLag(), topLayer.getCheckpoint().timestampMs());
    }

    if (!topLayer.isCatchingUp()) {
      backfill.poll();
    }
    topLayer.updateLeavingSources(backfill::listPossibleSources);
  }

  /**
   * Fetches the {@code tipLag} blocks that damage has cut off, or returns a stored snapshot above
   * them.
   */
  @Nullable CertifiedSnapshot restoreTip(Epoch epoch, long tipLag) {
    snapshotFetcher.poll(epoch, tipLag, Long.MAX_VALUE);
    backfill.poll();
    return snapshotFetcher.findStoredSnapshot();
  }

  /** Returns the snapshot, if any, that {@code message} completes. */
  @Nullable CertifiedSnapshot onMessage(int sender, SyncMessage message, EpochRuntime runtime) {
    if (takeFeedMessage(sender, message, runtime)) {
      return null;
    }
    switch (message) {
      case SyncMessage.FollowResponse _ -> {}
      case SyncMessage.Request request -> history.serveRequest(sender, request);
      case SyncMessage.SnapshotOffer offer -> snapshotFetcher.onOffer(sender, offer);
      case SyncMessage.StateRange range -> {
        return snapshotFetcher.onRange(sender, range);
      }
      case SyncMessage.Blocks _,
          SyncMessage.HashedBatch _,
          SyncMessage.BatchesEnd _,
          SyncMessage.Runs _,
          SyncMessage.Orphans _,
          SyncMessage.BaseAnswer _,
          SyncMessage.Events _,
          SyncMessage.Codes _,
          SyncMessage.Leaves _ ->
          backfill.onAnswer(sender, message);
      case SyncMessage.OrderedBatch _ ->
          throw new IllegalArgumentException("the message reader has not hashed a batch");
    }
    return null;
  }

  /**
   * Returns whether {@code message} concerns only a follower. Backfill uses the same batch
   * messages.
   */
  private boolean takeFeedMessage(int sender, SyncMessage message, EpochRuntime runtime) {
    return switch (message) {
      case SyncMessage.FollowRequest request -> {
        feed.serveBlocks(sender, request);
        yield true;
      }
      case SyncMessage.BatchesRequest request ->
          feed.serveBatches(sender, request, runtime.isVoter() && runtime.isLeading());
      case SyncMessage.FollowResponse response
          when !runtime.isVoter() && store.getSalvage().getTipLag() == 0 -> {
        follower.onBlocks(sender, response, runtime.getEpoch(), runtime.getTopLayer());
        yield true;
      }
      case SyncMessage.HashedBatch batch -> follower.onBatch(sender, batch, runtime.getEpoch());
      case SyncMessage.BatchesEnd end when !runtime.isVoter() -> {
        follower.onBatchesEnd(sender, end.request(), runtime.getEpoch());
        yield false;
      }
      default -> false;
    };
  }

  /** Answers a message of the current epoch if it asks for history, and returns whether it does. */
  boolean serveRequest(int sender, PeerMessage.Scoped message, EpochRuntime runtime) {
    switch (message) {
      case DisseminationMessage.BatchRequest request ->
          history.serveBatches(sender, request, runtime.getDissemination().selectAnswer(request));
      case OrderingMessage.BlockRequest request when !runtime.isValidator() ->
          history.servePrefixBlocks(sender, request);
      case OrderingMessage.BlockRequest request
          when request.blockHeight() < store.getCommittedHeight() ->
          history.serveCommittedBlocks(sender, request);
      case OrderingMessage.BlockRequest request ->
          history.serveHeldBlocks(
              sender,
              request.engine(),
              runtime.getTopLayer().getUncommittedBlocks(request.blockHeight(), request.target()));
      default -> {
        return false;
      }
    }
    return true;
  }

  void onPeerAlive(int peer) {
    snapshotFetcher.onPeerAlive(peer);
  }

  /** Serves history, and shows the boundary to a peer that is evidently stuck before it. */
  void onPastMessage(int sender, PeerMessage.Scoped message) {
    switch (message) {
      case DisseminationMessage.BatchRequest request
          when MessageReader.isValidIn(
              epochs.getEpoch(request.engine().epoch()), request, List.of()) ->
          history.serveBatches(sender, request, List.of());
      case OrderingMessage.BlockRequest request -> history.serveCommittedBlocks(sender, request);
      case PeerMessage.Agreement(EngineMessage.TimeoutVote _),
          PeerMessage.Agreement(EngineMessage.RoundStart _),
          PeerMessage.Agreement(EngineMessage.NewView _),
          PeerMessage.Agreement(EngineMessage.RollCall _),
          PeerMessage.Agreement(EngineMessage.RecoveryQuery _)
          when sender != outbox.getSelf() ->
          history.serveBoundary(sender, message.engine().epoch());
      default -> {}
    }
  }

  /**
   * Reports a message of a later epoch. It proves nothing, but its sender can be asked for the
   * certified blocks that lead to that epoch.
   */
  void onFutureMessage(int sender, EpochRuntime runtime) {
    snapshotFetcher.onLaterEpoch();
    TopLayer topLayer = runtime.getTopLayer();
    if (runtime.isVoter()
        && !topLayer.isCatchingUp()
        && nextEpochProbe.restartIfExpired(runtime.getEpoch().getParameters().roundTripMs())) {
      outbox.send(sender, topLayer.createBlockRequest());
    }
  }
}
