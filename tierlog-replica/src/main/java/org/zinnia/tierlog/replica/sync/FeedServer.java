package org.zinnia.tierlog.replica.sync;

import java.util.Map;
import java.util.TreeMap;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Serves the end of the log to {@link FeedFollower}s. They have a queue and a budget of their own,
 * so they delay neither a vote nor a voter that catches up.
 */
public final class FeedServer {
  /** Several times the target load. A pure observer has no vote that its CPU could delay. */
  private static final int SITE_BYTES_PER_SECOND = 256 << 20;

  private static final int OBSERVER_BYTES_PER_SECOND = 1 << 30;
  private static final int MAX_RUNNING_READS = 2;

  private final ReplicaStore store;

  private final HistoryReader reader;
  private final NodeIdentity identity;
  private final SyncOptions options;
  private final ReadQueue reads;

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
      SyncOptions options) {
    this.store = store;

    this.reader = new HistoryReader(store, network, epochs);
    this.identity = identity;
    this.options = options;
    this.certifiedHeight = store.getCommittedHeight();
    int bytesPerSecond =
        NodeIds.isObserver(identity.keys().member())
            ? OBSERVER_BYTES_PER_SECOND
            : SITE_BYTES_PER_SECOND;
    this.reads =
        new ReadQueue(
            clock,
            // All observers of a member share one turn on the upload.
            (peer, task) -> listener.submitBackgroundRead(NodeIds.getOwner(peer), task),
            bytesPerSecond,
            bytesPerSecond,
            MAX_RUNNING_READS,
            2 * epochs.getLatestEpoch().getParameters().blockTimeoutMs());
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
   * Serves a follower's request for recent batches. Returns false for any other, which gets the
   * budget of old history.
   */
  public boolean serveBatches(int peer, SyncMessage.BatchesRequest request) {
    boolean isFeed =
        identity.isFollower(peer)
            && store.getCommittedHeight() - request.firstHeight()
                <= 2L * options.snapshotLagBlocks();
    if (isFeed) {
      reads.addRead(peer, () -> reader.sendBackfillBatches(peer, request));
    }
    return isFeed;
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
    reads.poll();
  }

  private void queueBlocks(int peer, long height) {
    reads.addRead(peer, () -> reader.sendFollowedBlocks(peer, height));
  }
}
