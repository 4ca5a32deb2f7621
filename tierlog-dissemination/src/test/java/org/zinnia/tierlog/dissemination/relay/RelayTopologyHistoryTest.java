package org.zinnia.tierlog.dissemination.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.consensus.message.ViewStatement;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayTopology;
import org.zinnia.tierlog.core.message.RelayRoles;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;

class RelayTopologyHistoryTest {
  private static final View VIEW = new View(1, 0);

  private final SigningCluster cluster = new SigningCluster(14, 2);
  private final Epoch epoch = cluster.getEpoch();
  private final ValidatorSet committee = epoch.getCommittees().get(1 - epoch.getLane(0));
  private final List<Integer> members = committee.getMembers();
  private final int leader = committee.getLeader(VIEW);
  private final RelayTopologyHistory history =
      new RelayTopologyHistory(
          0, new LaneFixture(cluster, RecoveryMarker.NONE).misbehavior, epoch, committee);

  @Test
  void onlyTheProvenLeaderCanChangeTheRelayParent() {
    int relayParent = history.getLatest().relayParent();
    int follower = members.stream().filter(member -> member != leader).findFirst().orElseThrow();
    BitSet relays = listSlotsExcept(leader, relayParent);
    BitSet oneRelay = relays.get(0, relays.nextSetBit(0) + 1);
    BitSet unknownRelay = listSlotsExcept(leader);
    unknownRelay.set(members.size());
    int quorum = committee.getQuorum();
    List<RelayTopology> invalidTopologies =
        List.of(
            createTopology(follower, quorum, relays),
            createTopology(leader, quorum - 1, relays),
            createTopology(leader, quorum, oneRelay),
            createTopology(leader, quorum, relays, members.size() - 1),
            createTopology(leader, quorum, unknownRelay),
            createTopology(leader, quorum, listSlotsExcept(relayParent)));

    for (int index = 0; index < invalidTopologies.size(); index++) {
      history.addTopology(members.get(index), invalidTopologies.get(index));
      assertThat(history.getLatest().topology()).as("relay topology %d", index).isNull();
    }
    history.addTopology(members.getLast(), createTopology(leader, quorum, relays));

    assertThat(history.getLatest().relayParent()).isIn(members).isNotIn(relayParent, leader);
  }

  @Test
  void aReplacedRelayParentIsAcceptedUntilItsBatchesAreOrdered() {
    int relayParent = history.getLatest().relayParent();
    RelayTopology topology =
        createTopology(leader, committee.getQuorum(), listSlotsExcept(leader, relayParent));
    history.addTopology(leader, topology);

    history.removeBelow(new Rank(View.FIRST, topology.firstHeight() + 1));
    assertThat(history.isRelayParent(relayParent)).isTrue();
    history.removeBelow(topology.getRank(epoch));
    assertThat(history.isRelayParent(relayParent)).isFalse();
  }

  private BitSet listSlotsExcept(int... excludedMembers) {
    BitSet slots = new BitSet();
    slots.set(0, members.size());
    for (int member : excludedMembers) {
      slots.clear(committee.getIndex(member));
    }
    return slots;
  }

  private RelayTopology createTopology(int signer, int viewSignerCount, BitSet relays) {
    return createTopology(signer, viewSignerCount, relays, members.size());
  }

  private RelayTopology createTopology(
      int signer, int viewSignerCount, BitSet relays, int weightCount) {
    QuorumCertificate base = committee.getGenesisCertificate();
    ViewStatement statement = new ViewStatement(VIEW, base.statement());
    ViewCertificate certificate =
        new ViewCertificate(
            statement, cluster.signAll(committee, statement, members.subList(0, viewSignerCount)));
    RelayRoles roles =
        new RelayRoles(
            relays,
            Collections.nCopies(weightCount, RelayRoles.MAX_WEIGHT),
            new BitSet(),
            new BitSet());
    RelayTopology topology =
        new RelayTopology(committee.getEngine(), certificate, 5, roles, Bytes.EMPTY);
    return topology.withSignature(
        cluster.getEd25519Signer(signer).sign(topology.createMessage(epoch)));
  }
}
