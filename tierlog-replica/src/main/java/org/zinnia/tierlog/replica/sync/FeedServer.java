package org.zinnia.tierlog.replica.sync;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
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
  /** A voter supplies a standby and a few observers, with room for one of them to catch up. */
  private static final int VOTER_LOG_RATE_MULTIPLE = 4;

  private static final int MIN_BYTES_PER_SECOND = 64 << 20;
  private static final int MAX_BYTES_PER_SECOND = 1 << 30;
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
      LongSupplier logBytesPerSecond,
      SyncOptions options) {
    this.store = store;

    this.reader = new HistoryReader(store, network, epochs);
    this.identity = identity;
    this.options = options;
    this.certifiedHeight = store.getCommittedHeight();
    this.reads =
        new ReadQueue(
            clock,
            listener::submitRead,
            MAX_BYTES_PER_SECOND,
            () ->
                identity.isVoter()
                    ? Math.max(
                        MIN_BYTES_PER_SECOND,
                        VOTER_LOG_RATE_MULTIPLE * logBytesPerSecond.getAsLong())
                    : MAX_BYTES_PER_SECOND,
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
   * budget of old history. A leader needs its uplink, so it feeds only its own member's observers.
   */
  public boolean serveBatches(int peer, SyncMessage.BatchesRequest request, boolean isLeading) {
    boolean isFeed =
        identity.isFollower(peer)
            && store.getCommittedHeight() - request.firstHeight()
                <= 2L * options.snapshotLagBlocks()
            && (!isLeading || NodeIds.getOwner(peer) == identity.getLatestId());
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
