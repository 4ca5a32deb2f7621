package org.zinnia.tierlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.dissemination.RecordingShell;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.proof.EpochChain;

class NonceRequesterTest {
  private static final int MEMBER_COUNT = 8;
  private static final Nonce NONCE = new Nonce(1, 2);

  private final SigningCluster keys = new SigningCluster(MEMBER_COUNT, 2);
  private final LockstepCluster cluster = new LockstepCluster(keys);
  private final MessageReader reader = new MessageReader(new EpochChain(keys.getEpoch()));
  private final int leader = cluster.getReplica(0).getStatus().topLayerLeader();
  private final int requester = (leader + 1) % MEMBER_COUNT;

  @Test
  void aCorrectLeaderCommitsTheNonceAfterOneMessage() {
    List<Integer> recipients = new ArrayList<>();
    cluster.getReplica(requester).requestNonceCommit(NONCE);

    cluster.runFor(
        5000,
        packet -> {
          if (isRequest(packet)) {
            recipients.add(packet.recipient());
          }
        });

    assertThat(cluster.listCommittedNonces(requester)).containsOnlyOnce(NONCE);
    assertThat(recipients).containsExactly(leader);
  }

  @Test
  void aLeaderThatOmitsTheNonceIsReplaced() {
    cluster.dropPackets(packet -> packet.recipient() == leader && isRequest(packet));
    cluster.getReplica(requester).requestNonceCommit(NONCE);

    cluster.runFor(10_000, _ -> {});

    assertThat(cluster.listCommittedNonces(requester)).contains(NONCE);
    assertThat(cluster.getReplica(requester).getStatus().topLayerLeader()).isNotEqualTo(leader);
  }

  private boolean isRequest(RecordingShell.Packet packet) {
    return reader.readMessage(packet.frame()).getMessage()
            instanceof PeerMessage.Agreement(EngineMessage.NonceRequest request)
        && request.nonce().equals(NONCE);
  }
}
