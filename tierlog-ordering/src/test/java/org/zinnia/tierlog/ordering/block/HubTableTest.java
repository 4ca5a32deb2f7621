package org.zinnia.tierlog.ordering.block;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

class HubTableTest {
  @Test
  void aSilentHubsGroupIsAddressedDirectlyAndOnlyItsVotersBecomeHubs() {
    LaneFixture fixture = new LaneFixture(new SigningCluster(17, 1), RecoveryMarker.NONE);
    Epoch epoch = fixture.start.epoch();
    HubTable hubs =
        new HubTable(fixture.outbox.getSelf(), fixture.clock, fixture.random, epoch, _ -> false);
    List<List<Integer>> groups = HubTable.listGroups(epoch, fixture.outbox.getSelf());
    List<Integer> members = groups.stream().flatMap(List::stream).toList();
    members.forEach(hubs::onBypass);
    hubs.onProposal();
    assertThat(hubs.listRoutes()).hasSize(groups.size() + 1);

    fixture.clock.setTime(epoch.getTiming().hubTimeoutMs() + 1, 0);
    hubs.onProposal();
    assertThat(hubs.listRoutes()).containsExactly(new HubTable.Route(HubTable.NO_HUB, members));

    hubs.onBypass(members.getFirst());
    fixture.clock.setTime(4L * epoch.getTiming().blockTimeoutMs(), 0);
    hubs.onProposal();
    assertThat(hubs.listRoutes())
        .extracting(HubTable.Route::hub)
        .containsExactly(members.getFirst(), HubTable.NO_HUB);
  }

  /** Bug 800: on noisy machines, a quarter of the members came to be served directly. */
  @Test
  void aMemberReturnsToItsHubAndLaterAfterEachFurtherBypass() {
    LaneFixture fixture = new LaneFixture(new SigningCluster(17, 1), RecoveryMarker.NONE);
    Epoch epoch = fixture.start.epoch();
    HubTable hubs = new HubTable(0, fixture.clock, fixture.random, epoch, _ -> false);
    epoch.getValidators().getMembers().forEach(hubs::onBypass);
    hubs.onProposal();
    int member = hubs.listRoutes().getFirst().members().getFirst();
    List<Integer> directTimeouts = new ArrayList<>();

    for (int timeout = 1; timeout <= 24; timeout++) {
      fixture.clock.setTime((long) timeout * epoch.getTiming().blockTimeoutMs(), 0);
      epoch.getValidators().getMembers().forEach(hubs::onReport);
      if (timeout == 1 || timeout == 7) {
        hubs.onBypass(member);
      }
      hubs.onProposal();
      if (timeout == 5) {
        // This answer to an earlier, direct proposal does not count.
        hubs.onBypass(member);
      }
      if (hubs.listRoutes().getLast().members().contains(member)) {
        directTimeouts.add(timeout);
      }
    }

    assertThat(directTimeouts).hasSize(4 + 16).doesNotContain(5, 6, 23, 24);
  }
}
