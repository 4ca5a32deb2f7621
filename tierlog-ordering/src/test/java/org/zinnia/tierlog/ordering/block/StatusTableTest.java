package org.zinnia.tierlog.ordering.block;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.LaneStatus;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.StreamId;

class StatusTableTest {
  private final SigningCluster cluster = new SigningCluster(4, 1);
  private final LaneFixture leader = new LaneFixture(cluster, RecoveryMarker.NONE);
  private final LaneFixture voter = new LaneFixture(cluster, RecoveryMarker.NONE);
  private final StatusTable table = new StatusTable(cluster.getEpoch(), 0);

  @Test
  void votersThatAreAheadOfTheLeaderStillCount() {
    ProposalRef tip = leader.addBatch(0).batch();
    voter.addBatch(0);
    reportStatuses();
    voter.addBatch(0);
    reportStatuses();

    assertThat(getQuorumHeight(tip)).isEqualTo(tip.height());
  }

  @Test
  void votersOnAnotherBranchDoNotCount() {
    ProposalRef tip = leader.addBatch(0).batch();
    voter.addBatch(0, cluster.createBundle(new StreamId(0, 0), 0, 1, 10));
    reportStatuses();
    voter.addBatch(0);
    reportStatuses();

    assertThat(getQuorumHeight(tip)).isZero();
  }

  private void reportStatuses() {
    ValidatorSet validators = cluster.getEpoch().getValidators();
    OrderingMessage.Status status =
        new OrderingMessage.Status(
            validators.getEngine(), 0, 0, List.of(voter.lanes.getFirst().getStatus()));
    validators.getMembers().forEach(member -> table.update(member, status));
  }

  private long getQuorumHeight(ProposalRef tip) {
    return table.getQuorumHeight(0, leader.lanes.getFirst().getChain(), tip);
  }

  @Test
  void equalLaneStatusesShareOneInstance() {
    Supplier<OrderingMessage.Status> statuses =
        () ->
            new OrderingMessage.Status(
                cluster.getEpoch().getValidators().getEngine(),
                0,
                0,
                List.of(
                    new LaneStatus(new ProposalRef(1, Hash.ZERO), new ProposalRef(2, Hash.ZERO))));

    OrderingMessage.Status first = table.internLanes(statuses.get());
    OrderingMessage.Status second = table.internLanes(statuses.get());

    assertThat(second).isEqualTo(statuses.get());
    assertThat(second.lanes().getFirst()).isSameAs(first.lanes().getFirst());
  }
}
