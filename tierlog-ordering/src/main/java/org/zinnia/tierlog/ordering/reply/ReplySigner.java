package org.zinnia.tierlog.ordering.reply;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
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
 * Signs a reply for each committed checkpoint once it is on disk, for the entry replicas that have
 * asked.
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
  private long certifiedLogSize;

  public ReplySigner(
      StepClock clock, Outbox outbox, Keyring keys, EpochChain epochs, SyncQueue syncQueue) {
    this.clock = clock;
    this.outbox = outbox;
    this.keys = keys;
    this.epochs = epochs;
    this.syncQueue = syncQueue;
  }

  /**
   * Syncs the block. It then replies if the block certifies new instructions and is not only part
   * of catching up.
   */
  public void onCommitted(CommittedBlock block, boolean isCurrent) {
    Checkpoint checkpoint = block.getCheckpoint();
    boolean isNews = block.certificate() != null && checkpoint.logSize() > certifiedLogSize;
    if (isNews) {
      certifiedLogSize = checkpoint.logSize();
    }
    syncQueue.runAfterSync(
        () -> {
          durableCheckpoints.put(checkpoint.height(), checkpoint);
          durableCheckpoints.headMap(checkpoint.height() - RECENT_COUNT).clear();
          leaseExpiriesMs.values().removeIf(expiryMs -> expiryMs < clock.getNowMs());
          if (isCurrent && isNews && !leaseExpiriesMs.isEmpty()) {
            sendReply(leaseExpiriesMs.keySet(), checkpoint);
          }
        });
  }

  public void onRequest(int sender, PeerMessage.ReplyRequest request) {
    leaseExpiriesMs.put(sender, clock.getNowMs() + LEASE_MS);
    Checkpoint checkpoint = durableCheckpoints.get(request.height());
    if (checkpoint != null) {
      sendReply(List.of(sender), checkpoint);
    }
  }

  private void sendReply(Collection<Integer> members, Checkpoint checkpoint) {
    Epoch epoch = epochs.getEpoch(checkpoint.epoch());
    Bytes signature =
        keys.selectKeys(epoch.getConfiguration())
            .replySigner()
            .sign(Reply.createMessage(epoch.getClusterId(), checkpoint));
    outbox.multicast(members, new PeerMessage.ReplyDelivery(checkpoint.height(), signature));
  }
}
