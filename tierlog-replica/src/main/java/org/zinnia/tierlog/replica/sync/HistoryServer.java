package org.zinnia.tierlog.replica.sync;

import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchRequest;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.OrderingMessage.BlockRequest;
import org.zinnia.tierlog.core.message.OrderingMessage.BlockResponse;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.dissemination.fetch.Fetcher;
import org.zinnia.tierlog.execution.CertifiedState;
import org.zinnia.tierlog.execution.StateTransfer;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Answers peers from the store. It runs on the protocol thread and only queues read tasks.
 *
 * <p>A pull of recent batches or blocks holds up a vote, so it has a queue and a budget of its own.
 * Old history and snapshots take at most one read thread at a time, and only the part of the upload
 * that live traffic leaves. Observers are not among the f faulty members, and may outnumber the
 * voters, so all their requests share a third queue and budget.
 */
public final class HistoryServer {
  /** A requester that is at most this far behind is voting, or about to. */
  private static final int RECENT_BLOCKS = 16;

  private static final int MAX_RUNNING_RECENT_READS = 16;

  /**
   * Below this rate of the log, ordinary answers outrun it at any distance, and links may be slow.
   */
  private static final int LONG_ANSWER_LOG_BYTES_PER_SECOND = 8 << 20;

  private final IntSupplier self;
  private final EpochChain epochs;
  private final ReplicaStore store;
  private final Network network;
  private final HistoryReader reader;
  private final IntactPrefixReader prefixReader;
  private final SweepReader sweepReader;
  private final SnapshotSource snapshots;
  private final ReadQueue recentReads;
  private final ReadQueue bulkReads;
  private final ReadQueue observerReads;
  private final LogRateMeter logRate;
  private final StepClock clock;

  public HistoryServer(
      IntSupplier self,
      StepClock clock,
      EpochChain epochs,
      ReplicaStore store,
      ReplicaListener listener,
      Network network,
      Parameters parameters,
      StateTransfer states,
      TipCertificates tips,
      SyncOptions options) {
    this.self = self;
    this.epochs = epochs;
    this.store = store;
    this.network = network;
    this.reader = new HistoryReader(store, network, epochs);
    this.prefixReader =
        new IntactPrefixReader(
            store, network, reader, epochs, tips, () -> getOfferedStateHeight(states));
    this.sweepReader = new SweepReader(store, network);
    this.snapshots = new SnapshotSource(clock, epochs, store, network, states, options);

    int timeoutMs = 2 * parameters.blockTimeoutMs();
    this.clock = clock;
    this.logRate = new LogRateMeter(clock.getNowMs());
    this.recentReads =
        new ReadQueue(
            clock,
            (_, task) ->
                listener.submitRead(
                    () -> {
                      var _ = task.getAsLong();
                    }),
            options.peerBytesPerSecond(),
            options.totalBytesPerSecond(),
            MAX_RUNNING_RECENT_READS,
            timeoutMs);
    Supplier<ReadQueue> backgroundQueues =
        () ->
            new ReadQueue(
                clock,
                listener::submitBackgroundRead,
                options.peerBytesPerSecond(),
                options.totalBytesPerSecond(),
                1,
                timeoutMs);
    this.bulkReads = backgroundQueues.get();
    this.observerReads = backgroundQueues.get();
  }

  /**
   * Sends the lane's batches above the requester's ordered tip.
   *
   * @param unordered the held batches from this replica's ordered tip to the target, if it holds
   *     that
   */
  public void serveBatches(int peer, BatchRequest request, List<StoredBatch> unordered) {
    List<OrderCertificate> boundaries = store.getBoundaries();
    long epoch = request.engine().epoch();
    long lastHeight =
        epoch < boundaries.size()
            ? boundaries.get((int) epoch).checkpoint().height()
            : store.getCommittedHeight();
    ReadQueue queue = getQueue(peer, request.blockHeight());
    int answerBytes =
        queue.equals(bulkReads) && needsLongAnswers(peer)
            ? Fetcher.LONG_ANSWER_BYTES
            : Limits.MAX_BATCH_BYTES;
    queue.addRead(
        peer,
        () -> reader.sendBatches(peer, request, lastHeight, unordered, answerBytes),
        // A request that waits would time out, and be answered by two peers.
        () -> network.send(peer, new DisseminationMessage.BatchResponseEnd(request.engine())));
  }

  /** A lane has one request outstanding, so its replay gets one answer for each round trip. */
  private boolean needsLongAnswers(int peer) {
    Epoch epoch = epochs.getLatestEpoch();
    return logRate.getBytesPerSecond() >= LONG_ANSWER_LOG_BYTES_PER_SECOND
        && epoch.getValidators().contains(peer)
        && epoch.getValidators().contains(self.getAsInt())
        && !epoch.getMember(peer).region().equals(epoch.getMember(self.getAsInt()).region());
  }

  /** Sends committed blocks above the requester's, ending with one that has a certificate. */
  public void serveCommittedBlocks(int peer, BlockRequest request) {
    getQueue(peer, request.blockHeight()).addRead(peer, () -> reader.sendBlocks(peer, request));
  }

  /**
   * Sends a suffix of the uncommitted {@code blocks} that fits in one message. They may be
   * unvalidated, so a lying leader chooses their sizes.
   */
  public void serveHeldBlocks(int peer, EngineId engine, List<Proposal> blocks) {
    selectQueue(peer, recentReads).addRead(peer, () -> reader.sendHeldBlocks(peer, engine, blocks));
  }

  /** Sends the certificate that ended {@code epoch} to a peer that is still in it. */
  public void serveBoundary(int peer, long epoch) {
    QuorumCertificate certificate = store.getBoundaries().get((int) epoch).certificate();
    BlockResponse response =
        new BlockResponse(new EngineId(epoch, EngineId.TOP_LAYER), List.of(), certificate);
    selectQueue(peer, recentReads)
        .addRead(
            peer,
            () -> {
              network.send(peer, response);
              return 0;
            });
  }

  /**
   * Lets a peer replay the blocks below damage that has cut off the end of the log. It offers none
   * that the peer cannot reach, since the peer would wait for the rest.
   */
  public void serveIntactPrefix(int peer, PeerMessage.Scoped message) {
    EngineId engine = message.engine();
    int lastEpoch = store.getBoundaries().size();
    if (engine.epoch() > Math.min(lastEpoch, epochs.getLatestEpoch().getNumber())
        || !prefixReader.reachesLastEpoch()) {
      return;
    }
    switch (message) {
      case BatchRequest request
          when MessageReader.isValidIn(epochs.getEpoch(engine.epoch()), request, List.of()) ->
          serveBatches(peer, request, List.of());
      case BlockRequest request when engine.epoch() < lastEpoch ->
          serveCommittedBlocks(peer, request);
      case BlockRequest request -> servePrefixBlocks(peer, request);
      case PeerMessage.Agreement(EngineMessage.RecoveryQuery _),
          PeerMessage.Agreement(EngineMessage.RollCall _)
          when engine.isTopLayer() -> {
        if (engine.epoch() < lastEpoch) {
          serveBoundary(peer, engine.epoch());
        } else {
          selectQueue(peer, recentReads)
              .addRead(peer, () -> prefixReader.sendLastCommit(peer, engine));
        }
      }
      default -> {}
    }
  }

  /** Answers a request of the log's last epoch, with nothing above {@link #findPlanBase}. */
  public void servePrefixBlocks(int peer, BlockRequest request) {
    boolean isStandby = NodeIds.isStandby(self.getAsInt());
    getQueue(peer, request.blockHeight())
        .addRead(peer, () -> prefixReader.sendBlocks(peer, request, isStandby));
  }

  /** Returns {@link IntactPrefixReader#findPlanBase}. */
  public @Nullable QuorumCertificate findPlanBase(Epoch epoch) {
    return prefixReader.findPlanBase(epoch);
  }

  /** Answers a request of snapshot transfer or of backfill. */
  public void serveRequest(int peer, SyncMessage.Request request) {
    selectQueue(peer, bulkReads)
        .addRead(
            peer,
            switch (request) {
              case SyncMessage.SnapshotRequest offer -> snapshots.prepareOffer(peer, offer);
              case SyncMessage.StateRequest range -> snapshots.prepareRange(peer, range);
              case SyncMessage.BlocksRequest(long height) ->
                  () -> reader.sendBackfillBlocks(peer, height);
              case SyncMessage.FollowRequest _ ->
                  throw new IllegalArgumentException("a FollowRequest is for the FeedServer");
              case SyncMessage.RunsRequest runs -> () -> sweepReader.sendRuns(peer, runs);
              case SyncMessage.RunBatchRequest batch -> () -> sweepReader.sendBatch(peer, batch);
              case SyncMessage.ListedBatchRequest batch ->
                  () -> sweepReader.sendListedBatch(peer, batch);
              case SyncMessage.CodesRequest codes -> () -> sweepReader.sendCodes(peer, codes);
              case SyncMessage.EventsRequest events -> () -> sweepReader.sendEvents(peer, events);
              case SyncMessage.BaseRequest base -> () -> reader.sendBase(peer, base);
              case SyncMessage.OrphansRequest _ -> () -> sweepReader.sendOrphans(peer);
              case SyncMessage.LeavesRequest leaves -> () -> sweepReader.sendLeaves(peer, leaves);
              case SyncMessage.BatchesRequest batches ->
                  () -> reader.sendBackfillBatches(peer, batches);
            });
  }

  public void onCommitted(CommittedBlock block) {
    logRate.onOrdered(block.runs().stream().mapToLong(StoredRun::length).sum(), clock.getNowMs());
  }

  public void poll() {
    recentReads.poll();
    bulkReads.poll();
    observerReads.poll();
    snapshots.poll();
  }

  /** Voters fetch snapshots only from each other. */
  private long getOfferedStateHeight(StateTransfer states) {
    CertifiedState state = states.getCertifiedState();
    return state != null && epochs.getLatestEpoch().getConfiguration().isVoter(self.getAsInt())
        ? state.summary().block().height()
        : 0;
  }

  private ReadQueue getQueue(int peer, long requesterHeight) {
    return selectQueue(
        peer,
        store.getCommittedHeight() - requesterHeight <= RECENT_BLOCKS ? recentReads : bulkReads);
  }

  private ReadQueue selectQueue(int peer, ReadQueue memberQueue) {
    return NodeIds.isObserver(peer) ? observerReads : memberQueue;
  }
}
