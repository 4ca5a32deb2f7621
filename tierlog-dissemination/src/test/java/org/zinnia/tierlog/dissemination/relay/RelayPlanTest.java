package org.zinnia.tierlog.dissemination.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/** The plans of committees of 25, in which a lane's 12 copies equal the log rate. */
class RelayPlanTest {
  private static final List<String> REGIONS =
      List.of("east", "central", "west", "east", "central", "west", "east", "overseas");
  private static final Epoch EPOCH = new SigningCluster(300, 12, REGIONS).getEpoch();

  private final ValidatorSet committee = EPOCH.getCommittees().getFirst();
  private final int leader = committee.getLeader(View.FIRST);

  @Test
  void relaysShareTheCopiesAndKeepThemInTheirRegion() {
    RelayPlan plan = RelayPlan.createFirst(EPOCH, committee);

    assertThat(plan.listReceivers(leader)).hasSizeLessThanOrEqualTo(8);
    assertThat(plan.listReceivers(EPOCH.getValidators().getLeader(View.FIRST))).isEmpty();
    assertThat(EPOCH.getValidators().getMembers())
        .filteredOn(member -> member != leader && plan.getRelayParent(member) != leader)
        .filteredOn(member -> !getRegion(member).equals(getRegion(plan.getRelayParent(member))))
        .hasSizeLessThanOrEqualTo(5);
    checkShape(EPOCH, 3, 14);
  }

  @Test
  void aRelayAmongAThousandMembersSendsLittleMoreThanTheLog() {
    checkShape(new SigningCluster(1000, 40, REGIONS).getEpoch(), 5, 22);
  }

  @Test
  void hubsAreMembersThatArePresentAndNotBusyInEveryRegion() {
    List<Integer> hubs = RelayPlan.selectHubs(EPOCH, committee, View.FIRST, _ -> true, _ -> false);
    int busy = hubs.getFirst();
    int absent = hubs.getLast();

    assertThat(
            RelayPlan.selectHubs(
                EPOCH, committee, View.FIRST, member -> member != absent, member -> member == busy))
        .doesNotContain(busy, absent)
        .extracting(RelayPlanTest::getRegion)
        .containsAll(REGIONS);
  }

  @Test
  void neighborsAreFewMutualAndMostlyInTheRegion() {
    for (int member : EPOCH.getValidators().getMembers()) {
      Set<Integer> neighbors = Gossip.listNeighbors(EPOCH, member);
      assertThat(neighbors)
          .hasSizeBetween(10, 11)
          .allMatch(neighbor -> Gossip.listNeighbors(EPOCH, neighbor).contains(member))
          .filteredOn(neighbor -> getRegion(neighbor).equals(getRegion(member)))
          .hasSize(8);
    }
  }

  /** Checks the depth of the first twelve lanes, and each member's copies in all of them. */
  private static void checkShape(Epoch epoch, int maxHopCount, int maxCopyCount) {
    int[] copyCounts = new int[epoch.getMembers().size()];
    for (ValidatorSet lane : epoch.getCommittees().subList(0, 12)) {
      RelayPlan plan = RelayPlan.createFirst(epoch, lane);
      for (int member = 0; member < copyCounts.length; member++) {
        assertThat(
                IntStream.iterate(member, hop -> hop >= 0, plan::getRelayParent)
                    .limit(1 + maxHopCount))
            .contains(lane.getLeader(View.FIRST));
        copyCounts[member] += plan.listReceivers(member).size();
      }
    }
    assertThat(IntStream.of(copyCounts).max().orElseThrow()).isLessThanOrEqualTo(maxCopyCount);
  }

  private static String getRegion(int member) {
    return EPOCH.getMember(member).region();
  }
}
