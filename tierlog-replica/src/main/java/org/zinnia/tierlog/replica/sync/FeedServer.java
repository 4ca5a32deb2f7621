package org.zinnia.tierlog.replica.sync;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Serves the end of the log to {@link FeedFollower}s. A feed is live traffic, not a background
 * transfer: a standby that has lost its primary needs the log's full rate from a new source at
 * once.
 */
public final class FeedServer {
  private static final int OWN_BYTES_PER_SECOND = 1 << 30;
  private static final int MAX_RUNNING_READS = 2;

  private final ReplicaStore store;

  private final HistoryReader reader;
  private final NodeIdentity identity;
  private final SyncOptions options;
  private final Network network;
  private final TipCertificates tips;
  private final ReadQueue ownReads;

  /** What a voter sends to learners and to the observers of others. Their owners take turns. */
  private final ReadQueue foreignReads;

  /** By follower: the height above which it waits for a block. */
  private final Map<Integer, Long> waitingHeights = new TreeMap<>();

  private long certifiedHeight;

  public FeedServer(
      StepClock clock,
      EpochChain epochs,
      ReplicaStore store,
      ReplicaListener listener,
      Network network,
      NodeIdentity identity,
      TipCertificates tips,
      SyncOptions options) {
    this.tips = tips;
    this.store = store;
    this.network = network;

    this.reader = new HistoryReader(store, network, epochs);
    this.identity = identity;
    this.options = options;
    this.certifiedHeight = store.getCommittedHeight();

    ReadQueue.ReadThreads threads =
        (_, task) ->
            listener.submitRead(
                () -> {
                  var _ = task.getAsLong();
                });
    int timeoutMs = 2 * epochs.getLatestEpoch().getParameters().blockTimeoutMs();
    int foreignBytesPerSecond = options.totalBytesPerSecond();
    this.ownReads =
        new ReadQueue(
            clock,
            threads,
            OWN_BYTES_PER_SECOND,
            OWN_BYTES_PER_SECOND,
            MAX_RUNNING_READS,
            timeoutMs);
    this.foreignReads =
        new ReadQueue(
            clock,
            threads,
            foreignBytesPerSecond,
            foreignBytesPerSecond,
            MAX_RUNNING_READS,
            timeoutMs);
  }

  /** Sends the blocks above the requested height, as soon as there is one with a certificate. */
  public void serveBlocks(int peer, SyncMessage.FollowRequest request) {
    if (request.height() < certifiedHeight) {
      waitingHeights.remove(peer);
      queueBlocks(peer, request.height());
    } else {
      waitingHeights.put(peer, request.height());
    }
  }

  /**
   * Serves a follower's request for recent batches, and returns false for any other request. A
   * leader needs its upload, so it refuses the followers of other members, which then ask
   * elsewhere.
   */
  public boolean serveBatches(int peer, SyncMessage.BatchesRequest request, boolean isLeading) {
    if (!(identity.isFollower(peer) || isNewVoter(peer))
        || store.getCommittedHeight() - request.firstHeight() > 2L * options.snapshotLagBlocks()) {
      return false;
    }

    // The quorum may need a new voter, and all other live voters may be leaders.
    if (isLeading && isForeign(peer) && !isNewVoter(peer)) {
      network.send(peer, new PeerMessage.Sync(new SyncMessage.BatchesEnd(request)));
    } else {
      addRead(peer, () -> reader.sendBackfillBatches(peer, request));
    }
    return true;
  }

  public void onCommitted(CommittedBlock block) {
    if (block.certificate() == null) {
      return;
    }

    certifiedHeight = block.getHeight();
    waitingHeights.forEach(
        (peer, height) -> {
          if (height < certifiedHeight) {
            queueBlocks(peer, height);
          }
        });
    waitingHeights.values().removeIf(height -> height < certifiedHeight);
  }

  public void poll() {
    ownReads.poll();
    foreignReads.poll();
  }

  private void queueBlocks(int peer, long height) {
    addRead(peer, () -> reader.sendFollowedBlocks(peer, height, tips));
  }

  private void addRead(int peer, LongSupplier task) {
    if (isForeign(peer)) {
      foreignReads.addRead(NodeIds.getOwner(peer), task);
    } else {
      ownReads.addRead(peer, task);
    }
  }

  private boolean isForeign(int peer) {
    return identity.isVoter() && NodeIds.getOwner(peer) != identity.getLatestId();
  }

  /**
   * Returns whether the latest boundary has promoted {@code peer}, which follows until it has that
   * block.
   */
  private boolean isNewVoter(int peer) {
    return identity.epochs().getLatestEpoch().getStartCheckpoint().promotesMember(peer);
  }
}
