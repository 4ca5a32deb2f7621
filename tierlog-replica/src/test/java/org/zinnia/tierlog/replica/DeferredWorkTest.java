package org.zinnia.tierlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

/** Bug 62. The server charges a peer for {@link Replica#onMessage}, and nobody for a poll. */
class DeferredWorkTest {
  @Test
  @ExpectedToFail(
      value = "Bug 62: a follower verifies peers' certificates in polls, which are not charged",
      withExceptions = AssertionError.class)
  void aFollowerVerifiesSignaturesOnlyWhileItTakesAMessage() {
    LockstepCluster cluster = new LockstepCluster(new SigningCluster(8, 2));
    ReplicaStatus status = cluster.getReplica(0).getStatus();
    int follower =
        IntStream.range(0, 8)
            .filter(
                member ->
                    member != status.topLayerLeader() && !status.laneLeaders().contains(member))
            .findFirst()
            .orElseThrow();

    cluster.runFor(600, _ -> {});

    assertThat(cluster.getPollVerificationCount(follower)).isZero();
  }
}
