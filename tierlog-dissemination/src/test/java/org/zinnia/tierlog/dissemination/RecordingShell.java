package org.zinnia.tierlog.dissemination;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.ReplicaKeys;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.StateSummary;

/** The network and listener of one replica. It queues the replica's effects for the test. */
public final class RecordingShell implements Network, ReplicaListener {
  public record Packet(int sender, int recipient, Bytes frame) {}

  public final MemoryStore store = new MemoryStore();
  public final ReplicaKeys keys;
  public final Deque<Packet> outgoing = new ArrayDeque<>();
  public final Deque<StateSummary> executedStates = new ArrayDeque<>();

  private final ValidatorSet members;

  public RecordingShell(SigningCluster cluster, int member) {
    keys = new ReplicaKeys(member, cluster.getVoteSigner(member), cluster.getEd25519Signer(member));
    members = cluster.getEpoch().getValidators();
  }

  @Override
  public void multicast(Collection<Integer> recipients, PeerMessage message) {
    Bytes frame = message.toBytes();
    Checks.checkRange(
        "size in bytes of a sent message", frame.getLength(), 1, Limits.MAX_MESSAGE_BYTES);
    for (int recipient : recipients) {
      Checks.checkState(
          members.contains(recipient) && recipient != keys.member(),
          "member %d sends %s to %d, expected another member",
          keys.member(),
          message,
          recipient);
      outgoing.add(new Packet(keys.member(), recipient, frame));
    }
  }

  /** The test syncs after every poll. */
  @Override
  public void requestSync() {}

  @Override
  public boolean submitRead(Runnable task) {
    task.run();
    return true;
  }

  @Override
  public void onCommitted(CommittedBlock block) {
    if (block.getHeight() % StateSummary.INTERVAL_BLOCKS == 0) {
      executedStates.add(
          new StateSummary(
              block.proposal().getRef(),
              block.getCheckpoint().logSize(),
              1,
              Hash.ZERO,
              Hash.ZERO,
              Hash.ZERO));
    }
  }

  @Override
  public void onSaved(SavedCheckpoint checkpoint) {}

  @Override
  public void onMisbehavior(int member, String cause) {}

  @Override
  public void requestExecution() {}
}
