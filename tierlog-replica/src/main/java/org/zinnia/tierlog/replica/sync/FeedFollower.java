package org.zinnia.tierlog.replica.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.ordering.block.TopLayer;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Copies committed blocks from one source at a time, for a replica that has no vote: a learner, an
 * observer or a standby. A block is trusted through its commit certificate, and a batch through its
 * hash, so a source can only delay the copy. See docs/guides/observers.md.
 */
public final class FeedFollower {
  /** Each answer has about {@link Limits#MAX_BATCH_BYTES}, and all must fit in one send queue. */
  private static final int MAX_BATCH_REQUESTS = 3;

  /** With this many blocks in progress, it asks for no more. */
  private static final int MAX_DOWNLOADS = 64;

  private static final int MAX_LAG_IN_TIMEOUTS = 4;
  private static final int CHECK_INTERVAL_IN_TIMEOUTS = 2;
  private static final int MAX_TIMEOUT_DOUBLINGS = 3;

  /** Several slow sources in a row point to this replica's own link. */
  private static final int SLOW_SOURCES_PER_DOUBLING = 2;

  private final StepClock clock;
  private final Network network;
  private final ReplicaStore store;
  private final MisbehaviorRecord misbehavior;
  private final CommitVerifier verifier;
  private final FeedSources sources;
  private final TipCertificates tips;
  private final Deadline blocksDeadline;
  private final Deadline batchesDeadline;
  private final Deadline nextCheck;

  /** The verified blocks that follow the log's end, all of one epoch. */
  private final List<BlockDownload> downloads = new ArrayList<>();

  private final List<SyncMessage.BatchesRequest> batchRequests = new ArrayList<>();
  private SyncMessage.@Nullable FollowRequest blockRequest;
  private boolean isNearTip;
  private long keepsUpUntilMs = Long.MIN_VALUE;
  private int slowSourceCount;
  private long meanBlockBytes;
  private long checkedAtMs;

  /** The log's time at the last check, if the replica was catching up then, and otherwise -1. */
  private long checkedTimestampMs = -1;

  public FeedFollower(
      StepClock clock,
      Network network,
      RandomGenerator random,
      ReplicaStore store,
      MisbehaviorRecord misbehavior,
      NodeIdentity identity,
      TipCertificates tips,
      SyncOptions options) {
    this.tips = tips;
    this.clock = clock;
    this.network = network;
    this.store = store;
    this.misbehavior = misbehavior;
    this.verifier = new CommitVerifier(identity.epochs());
    this.sources = new FeedSources(clock, random, identity, options);
    this.blocksDeadline = new Deadline(clock);
    this.batchesDeadline = new Deadline(clock);
    this.nextCheck = new Deadline(clock);
  }

  public int getSource() {
    return sources.getSource();
  }

  /**
   * Returns whether the latest answer with new blocks left few to commit. The end of a long answer
   * shows nothing, since the log has grown during its replay.
   */
  public boolean isNearTip() {
    return isNearTip;
  }

  /**
   * Forgets the blocks in progress, which a snapshot has passed or a recovery plan may have
   * discarded.
   */
  public void cancelDownloads() {
    downloads.clear();
    isNearTip = false;
    cancelRequests();
  }

  /**
   * Returns whether it was near the tip a moment ago. A burst must not interrupt an observer's
   * reads.
   */
  public boolean wasRecentlyNearTip() {
    return clock.getNowMs() < keepsUpUntilMs;
  }

  public void onConnectionLost(int peer, Epoch epoch) {
    if (peer == getSource()) {
      expireSourceSoon(epoch);
    }
  }

  public void onBlocks(
      int sender, SyncMessage.FollowResponse response, Epoch epoch, TopLayer topLayer) {
    SyncMessage.Blocks answer = response.blocks();
    boolean isRequested =
        sender == getSource()
            && new SyncMessage.FollowRequest(answer.height()).equals(blockRequest);
    long knownHeight = getKnownHeight(topLayer);
    long endHeight = answer.height() + answer.blocks().size();
    if (answer.certificate() == null || answer.blocks().isEmpty()) {
      if (isRequested) {
        expireSourceSoon(epoch);
      }
      return;
    }

    // A probed voter is always slightly ahead of a source that is itself an observer.
    boolean isUsable = sender == getSource() || isFarAhead(answer, epoch, topLayer);
    if (isUsable
        && answer.height() <= knownHeight
        && knownHeight < endHeight
        && !hasBoundary()
        && answer.blocks().getLast().getEngine().epoch() == epoch.getNumber()) {
      addBlocks(sender, answer, epoch, topLayer);
      if (getKnownHeight(topLayer) == endHeight) {
        tips.addCertificate(
            downloads.getLast().getBlock().proposal().getRef(), response.tipCertificate());
      }
    }
    if (isRequested && getKnownHeight(topLayer) > answer.height()) {
      blockRequest = null;
    } else if (endHeight + TopLayer.CATCH_UP_BLOCKS >= knownHeight
        && sources.onProbeAnswer(sender)) {
      cancelRequests();
    }
  }

  private boolean isFarAhead(SyncMessage.Blocks answer, Epoch epoch, TopLayer topLayer) {
    Checkpoint known =
        downloads.isEmpty()
            ? topLayer.getCheckpoint()
            : downloads.getLast().getBlock().getCheckpoint();
    return answer.blocks().getLast().getPayload() instanceof Block last
        && last.checkpoint().timestampMs() - known.timestampMs()
            > epoch.getParameters().blockTimeoutMs();
  }

  private void addBlocks(int sender, SyncMessage.Blocks answer, Epoch epoch, TopLayer topLayer) {
    List<Proposal> blocks = verifier.verifyBlocks(sender, answer, epoch);
    int firstIndex = (int) (getKnownHeight(topLayer) - answer.height());
    ProposalRef parent =
        downloads.isEmpty()
            ? topLayer.getCommittedRef()
            : downloads.getLast().getBlock().proposal().getRef();
    if (blocks.isEmpty() || !blocks.get(firstIndex).getParent().equals(parent)) {
      misbehavior.reportMisbehavior(
          sender, "the blocks above height " + answer.height() + " are not the committed ones");
      return;
    }

    QuorumCertificate certificate = Objects.requireNonNull(answer.certificate());
    for (int index = firstIndex; index < blocks.size() && !hasBoundary(); index++) {
      Proposal block = blocks.get(index);
      // The source may fail before this block's batches arrive.
      tips.addCertificate(block.getJustify().getProposal(), block.getJustify());
      List<Proposal> rest = blocks.subList(index + 1, blocks.size());
      boolean isBoundary = block.getBlock().checkpoint().isBoundary();
      downloads.add(
          new BlockDownload(
              new CommittedBlock(
                  block,
                  isBoundary || rest.isEmpty() ? certificate : null,
                  isBoundary ? List.copyOf(rest) : List.of(),
                  List.of(),
                  List.of()),
              downloads.isEmpty() ? topLayer.getCommittedCut() : downloads.getLast().getCut()));
    }
    topLayer.onVerifiedCommit(certificate);
    if (isNearTip && sender != getSource()) {
      // The source's answers have ended before the log did.
      replaceSource();
    }
    // An answer also ends at a boundary, however long the log is.
    isNearTip = !topLayer.isCatchingUp() && (isNearTip || !hasBoundary());
    if (isNearTip) {
      keepsUpUntilMs =
          clock.getNowMs() + (long) MAX_LAG_IN_TIMEOUTS * epoch.getParameters().blockTimeoutMs();
    }
  }

  /**
   * Stores a batch if a block in progress needs it next, whoever sends it, and returns whether one
   * does.
   */
  public boolean onBatch(int sender, SyncMessage.HashedBatch hashed, Epoch epoch) {
    Proposal proposal = hashed.batch().proposal();
    for (BlockDownload download : downloads) {
      if (download.needsBatch(proposal)) {
        long position = store.appendBatch(proposal, hashed.batch().body());
        StoredBatch stored =
            new StoredBatch(proposal.getEngine().lane(), proposal.getRef(), position);
        download.addBatch(
            new HeldBatch(proposal, stored, SpanExtender.listSlots(hashed), sender, 0));
        batchesDeadline.restart(getBatchTimeoutMs(epoch));
        return true;
      }
    }
    return false;
  }

  public void onBatchesEnd(int sender, SyncMessage.BatchesRequest request, Epoch epoch) {
    if (sender != getSource() || !batchRequests.contains(request)) {
      return;
    }

    boolean isUseless =
        downloads.stream()
            .anyMatch(
                download ->
                    download.getBlock().getHeight() == request.firstHeight()
                        && !download.isComplete()
                        && download.createRequest(request.lastHeight()).equals(request));
    if (isUseless) {
      expireSourceSoon(epoch);
    } else {
      batchRequests.remove(request);
    }
  }

  /** Appends the next block to the log and returns it, or returns null if it is not complete. */
  public @Nullable CommittedBlock commitNextBlock(TopLayer topLayer) {
    if (downloads.isEmpty() || !downloads.getFirst().isComplete()) {
      return null;
    }

    BlockDownload next = downloads.getFirst();
    CommittedBlock block = topLayer.commitCopiedBlock(next.getBlock(), next::listBatches);
    if (block != null) {
      downloads.removeFirst();
      meanBlockBytes +=
          (block.runs().stream().mapToLong(StoredRun::length).sum() - meanBlockBytes) / 4;
    }
    return block;
  }

  /** Sends the requests that are due, and replaces a source that is silent or slow. */
  public void poll(Epoch epoch, TopLayer topLayer) {
    if (blockRequest != null && blocksDeadline.hasExpired()) {
      replaceSource();
    } else if (!batchRequests.isEmpty() && batchesDeadline.hasExpired()) {
      slowSourceCount++;
      replaceSource();
    }
    if (nextCheck.restartIfExpired(CHECK_INTERVAL_IN_TIMEOUTS * getBatchTimeoutMs(epoch))) {
      checkSource(topLayer);
    }

    if (blockRequest == null && needsBlocks()) {
      blockRequest = new SyncMessage.FollowRequest(getKnownHeight(topLayer));
      blocksDeadline.restart(
          epoch.getParameters().blockTimeoutMs() + epoch.getTiming().idleBlockIntervalMs());
      network.send(getSource(), new PeerMessage.Sync(blockRequest));
    }
    requestBatches(epoch);
  }

  /**
   * Compares the source with other peers, and with the log's own pace. Neither needs a correct wall
   * clock.
   */
  private void checkSource(TopLayer topLayer) {
    long timestampMs = topLayer.getCheckpoint().timestampMs();
    if (!topLayer.isCatchingUp()) {
      slowSourceCount = 0;
    } else if (checkedTimestampMs >= 0
        && !batchRequests.isEmpty()
        && timestampMs - checkedTimestampMs <= clock.getNowMs() - checkedAtMs) {
      slowSourceCount++;
      replaceSource();
    }
    checkedAtMs = clock.getNowMs();
    checkedTimestampMs = topLayer.isCatchingUp() ? timestampMs : -1;

    if (needsBlocks()) {
      network.multicast(
          sources.drawProbeTargets(),
          new PeerMessage.Sync(new SyncMessage.FollowRequest(getKnownHeight(topLayer))));
    }
  }

  /** Requests disjoint ranges of blocks, each of which should fill one answer. */
  private void requestBatches(Epoch epoch) {
    long maxBlockCount = Math.min(MAX_DOWNLOADS, 1 + Limits.MAX_BATCH_BYTES / (meanBlockBytes + 1));
    for (int index = 0;
        index < downloads.size() && batchRequests.size() < MAX_BATCH_REQUESTS;
        index++) {
      BlockDownload first = downloads.get(index);
      if (isRequested(first) || first.isComplete()) {
        continue;
      }

      long laterCount =
          downloads.subList(index + 1, downloads.size()).stream()
              .limit(maxBlockCount - 1)
              .takeWhile(later -> !isRequested(later) && !later.hasAnyBatch())
              .count();
      if (batchRequests.isEmpty()) {
        batchesDeadline.restart(getBatchTimeoutMs(epoch));
      }
      batchRequests.add(first.createRequest(first.getBlock().getHeight() + laterCount));
      network.send(getSource(), new PeerMessage.Sync(batchRequests.getLast()));
    }
  }

  private boolean isRequested(BlockDownload download) {
    long height = download.getBlock().getHeight();
    return batchRequests.stream()
        .anyMatch(request -> request.firstHeight() <= height && height <= request.lastHeight());
  }

  /** The delay limits the rate of requests while every source fails at once. */
  private void expireSourceSoon(Epoch epoch) {
    int delayMs = epoch.getParameters().roundTripMs() / 2;
    blocksDeadline.extend(0, delayMs);
    batchesDeadline.extend(0, delayMs);
  }

  private void replaceSource() {
    sources.replaceSource();
    cancelRequests();
  }

  private void cancelRequests() {
    blockRequest = null;
    batchRequests.clear();
    checkedTimestampMs = -1;
  }

  private long getBatchTimeoutMs(Epoch epoch) {
    return (long) epoch.getParameters().blockTimeoutMs()
        << Math.min(MAX_TIMEOUT_DOUBLINGS, slowSourceCount / SLOW_SOURCES_PER_DOUBLING);
  }

  private boolean needsBlocks() {
    return downloads.size() < MAX_DOWNLOADS && !hasBoundary();
  }

  private boolean hasBoundary() {
    return !downloads.isEmpty() && downloads.getLast().getBlock().getCheckpoint().isBoundary();
  }

  private long getKnownHeight(TopLayer topLayer) {
    return topLayer.getCheckpoint().height() + downloads.size();
  }
}
