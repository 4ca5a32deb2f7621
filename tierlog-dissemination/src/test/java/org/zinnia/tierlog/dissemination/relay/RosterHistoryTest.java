package org.zinnia.tierlog.dissemination.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.consensus.message.ViewStatement;
import org.zinnia.tierlog.core.message.PeerMessage.RelayRoster;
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

class RosterHistoryTest {
  private static final View VIEW = new View(1, 0);

  private final SigningCluster cluster = new SigningCluster(14, 2);
  private final Epoch epoch = cluster.getEpoch();
  private final ValidatorSet committee = epoch.getCommittees().get(1 - epoch.getLane(0));
  private final List<Integer> members = committee.getMembers();
  private final int leader = committee.getLeader(VIEW);
  private final RosterHistory history =
      new RosterHistory(
          0, new LaneFixture(cluster, RecoveryMarker.NONE).misbehavior, epoch, committee);

  @Test
  void onlyTheProvenLeaderCanChangeTheSupplier() {
    int supplier = history.getLatest().supplier();
    int follower = members.stream().filter(member -> member != leader).findFirst().orElseThrow();
    BitSet relays = listSlotsExcept(leader, supplier);
    BitSet oneRelay = relays.get(0, relays.nextSetBit(0) + 1);
    BitSet unknownRelay = listSlotsExcept(leader);
    unknownRelay.set(members.size());
    int quorum = committee.getQuorum();
    List<RelayRoster> invalidRosters =
        List.of(
            createRoster(follower, quorum, relays),
            createRoster(leader, quorum - 1, relays),
            createRoster(leader, quorum, oneRelay),
            createRoster(leader, quorum, relays, members.size() - 1),
            createRoster(leader, quorum, unknownRelay),
            createRoster(leader, quorum, listSlotsExcept(supplier)));

    for (int index = 0; index < invalidRosters.size(); index++) {
      history.addRoster(members.get(index), invalidRosters.get(index));
      assertThat(history.getLatest().roster()).as("roster %d", index).isNull();
    }
    history.addRoster(members.getLast(), createRoster(leader, quorum, relays));

    assertThat(history.getLatest().supplier()).isIn(members).isNotIn(supplier, leader);
  }

  @Test
  void aReplacedSupplierIsAcceptedUntilItsBatchesAreOrdered() {
    int supplier = history.getLatest().supplier();
    RelayRoster roster =
        createRoster(leader, committee.getQuorum(), listSlotsExcept(leader, supplier));
    history.addRoster(leader, roster);

    history.removeBelow(new Rank(View.FIRST, roster.firstHeight() + 1));
    assertThat(history.isSupplier(supplier)).isTrue();
    history.removeBelow(roster.getRank(epoch));
    assertThat(history.isSupplier(supplier)).isFalse();
  }

  private BitSet listSlotsExcept(int... excludedMembers) {
    BitSet slots = new BitSet();
    slots.set(0, members.size());
    for (int member : excludedMembers) {
      slots.clear(committee.getIndex(member));
    }
    return slots;
  }

  private RelayRoster createRoster(int signer, int viewSignerCount, BitSet relays) {
    return createRoster(signer, viewSignerCount, relays, members.size());
  }

  private RelayRoster createRoster(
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
    RelayRoster roster = new RelayRoster(committee.getEngine(), certificate, 5, roles, Bytes.EMPTY);
    return roster.withSignature(cluster.getEd25519Signer(signer).sign(roster.createMessage(epoch)));
  }
}
