package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.api.GetStatusRequest;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.crypto.Hash;

class ReplicaConnectionsTest extends ClientTestBase {
  /** Bug 44: gRPC throws on a host name with an underscore, which a genesis of 0.1.0 may hold. */
  @Test
  void treatsAReplicaWithAnInvalidHostNameAsUnavailable() {
    Genesis genesis = cluster.getGenesis();
    List<Member> members = new ArrayList<>(genesis.members());
    Member old = members.getFirst();
    members.set(
        0,
        new Member(
            old.name(),
            old.region(),
            old.peerAddress(),
            new Address("replica_0", 7401),
            old.voteKey(),
            FakeCluster.getKeys(0).possessionProof(),
            old.replyKey(),
            old.tlsCertificate(),
            old.clientKeys(),
            1,
            0));
    Genesis changed = new Genesis("test", Hash.ZERO, 2, genesis.parameters(), members);
    Credentials credentials =
        new Credentials(changed.computeClusterId(), 0, 0, FakeCluster.getKeys(0).client());
    EmbeddedChannel channel = new EmbeddedChannel();
    try (ClientContext changedContext = new ClientContext(changed, FakeCluster.CRYPTO, 1)) {
      var response =
          new ReplicaConnections(changedContext, credentials, (_, _) -> {}, channel.eventLoop())
              .callUnary(
                  0, LogGrpc.getGetStatusMethod(), GetStatusRequest.getDefaultInstance(), 60_000);
      channel.runPendingTasks();

      assertThat(ReplicaFailure.fromError(response.exceptionNow()).kind())
          .isEqualTo(ReplicaFailure.Kind.UNAVAILABLE);
    }
  }
}
