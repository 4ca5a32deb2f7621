package org.zinnia.tierlog.ordering.reply;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.ReplyMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.core.service.SyncQueue;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.Reply;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Signs replies. One is attached to each commit vote of tier 2. The entry replicas that have asked
 * also get one with any vote that locks on a block, or else once the commit is on disk.
 */
public final class ReplySigner {
  /** How long one request keeps replies coming. */
  static final int LEASE_MS = 5000;

  private static final int RECENT_COUNT = 32;

  private final StepClock clock;
  private final Outbox outbox;
  private final Keyring keys;
  private final EpochChain epochs;
  private final SyncQueue syncQueue;
  private final Map<Integer, Long> leaseExpiriesMs = new TreeMap<>();
  private final NavigableMap<Long, Checkpoint> durableCheckpoints = new TreeMap<>();
  private long committedHeight;

  /** The log size of the last order certificate, and the first certified height with that size. */
  private long certifiedLogSize;

  private long certifiedHeight;

  public ReplySigner(
      StepClock clock, Outbox outbox, Keyring keys, EpochChain epochs, SyncQueue syncQueue) {
    this.clock = clock;
    this.outbox = outbox;
    this.keys = keys;
    this.epochs = epochs;
    this.syncQueue = syncQueue;
  }

  /** Reports that a lock on the block of {@code checkpoint} is durable, with all its batches. */
  public void onLockSynced(Checkpoint checkpoint) {
    boolean isSuperseded =
        checkpoint.height() <= committedHeight
            && durableCheckpoints.containsKey(checkpoint.height());
    if (Reply.attestsLock(epochs.getEpoch(checkpoint.epoch())) && !isSuperseded) {
      attestCheckpoint(
          checkpoint,
          checkpoint.logSize() > certifiedLogSize || checkpoint.height() == certifiedHeight);
    }
  }

  /**
   * Syncs a block that has had no reply. It then replies if the block certifies new instructions
   * and is not only part of catching up.
   */
  public void onCommitted(CommittedBlock block, boolean isCurrent) {
    Checkpoint checkpoint = block.getCheckpoint();
    committedHeight = checkpoint.height();
    boolean hasNewInstructions =
        block.certificate() != null && checkpoint.logSize() > certifiedLogSize;
    if (hasNewInstructions) {
      certifiedHeight = checkpoint.height();
      certifiedLogSize = checkpoint.logSize();
    }
    if (!isAttested(checkpoint) || checkpoint.isBoundary()) {
      syncQueue.runAfterSync(() -> attestCheckpoint(checkpoint, isCurrent && hasNewInstructions));
    }
  }

  public void onRequest(int sender, ReplyMessage.ReplyRequest request) {
    leaseExpiriesMs.put(sender, clock.getNowMs() + LEASE_MS);
    // The requester has also missed the replies for the blocks that are only locked.
    durableCheckpoints.tailMap(request.height()).values().stream()
        .filter(
            checkpoint ->
                checkpoint.height() == request.height() || checkpoint.height() >= committedHeight)
        .forEach(checkpoint -> sendReply(List.of(sender), checkpoint));
  }

  private boolean isAttested(Checkpoint checkpoint) {
    return checkpoint.equals(durableCheckpoints.get(checkpoint.height()));
  }

  private void attestCheckpoint(Checkpoint checkpoint, boolean isAwaited) {
    if (isAttested(checkpoint)) {
      return;
    }
    durableCheckpoints.put(checkpoint.height(), checkpoint);
    durableCheckpoints.headMap(checkpoint.height() - RECENT_COUNT).clear();
    leaseExpiriesMs.values().removeIf(expiryMs -> expiryMs < clock.getNowMs());
    if (isAwaited && !leaseExpiriesMs.isEmpty()) {
      sendReply(leaseExpiriesMs.keySet(), checkpoint);
    }
  }

  /** Signs the reply for a checkpoint whose lock or commit is durable, with all its batches. */
public Bytes signReply(Checkpoint checkpoint) {
  Epoch epoch = epochs.getEpoch(checkpoint.epoch());
  return keys.selectKeys(epoch.getConfiguration()).replySigner().sign(Reply.createMessage(epoch, checkpoint));
}

private void sendReply(Collection<Integer> members, Checkpoint checkpoint) {
outbox.multicast(members, new ReplyMessage.ReplyDelivery(checkpoint.height(), signReply(checkpoint)));
  }
}
