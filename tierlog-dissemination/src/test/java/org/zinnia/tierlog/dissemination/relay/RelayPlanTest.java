package org.zinnia.tierlog.dissemination.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.RelayRoles;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/** The plans of 12 committees of 25, in which a lane's 12 copies equal the log rate. */
class RelayPlanTest {
  private static final int MEMBER_COUNT = 300;
  private static final List<String> REGIONS =
      List.of("east", "central", "west", "east", "central", "west", "east", "overseas");
  private static final Epoch EPOCH = new SigningCluster(MEMBER_COUNT, 12, REGIONS).getEpoch();

  private final ValidatorSet committee = EPOCH.getCommittees().getFirst();
  private final int leader = committee.getLeader(View.FIRST);
  private final BitSet absentMembers = new BitSet();
  private final BitSet idleLanes = new BitSet();
  private final List<Integer> weights =
      new ArrayList<>(Collections.nCopies(committee.getSize(), RelayRoles.MAX_WEIGHT));

  @Test
  void relaysShareTheCopiesAndKeepThemInTheirRegion() {
    RelayPlan plan = createPlan();

    assertThat(countMaxCopies(plan, _ -> true)).isLessThanOrEqualTo(14);
    assertThat(plan.listReceivers(leader)).hasSizeLessThanOrEqualTo(8);
    assertThat(plan.getRelays().stream().flatMap(relay -> plan.listReceivers(relay).stream()))
        .filteredOn(member -> !getRegion(member).equals(getRegion(plan.getRelayParent(member))))
        .hasSizeLessThanOrEqualTo(5);
  }

  @Test
  void aThirdThatIsAbsentLeavesTheOthersBalanced() {
    Random random = new Random(1);
    for (int run = 0; run < 50; run++) {
      absentMembers.clear();
      for (ValidatorSet other : EPOCH.getCommittees()) {
        List<Integer> members =
            other.getMembers().stream().filter(id -> id != leader).collect(Collectors.toList());
        // The first slots are most of a region.
        if (run > 0) {
          Collections.shuffle(members, random);
        }
        members.subList(0, 8).forEach(absentMembers::set);
      }
      RelayPlan plan = createPlan();

      assertThat(countMaxCopies(plan, member -> !absentMembers.get(member))).isLessThan(15);
      assertThat(countMaxCopies(plan, _ -> true)).isLessThan(23);
    }
  }

  @Test
  void idleCommitteesSupplyThemselves() {
    idleLanes.set(8, 12);

    assertThat(countMaxCopies(createPlan(), _ -> true)).isLessThanOrEqualTo(11);
  }

  @Test
  void aHubWithALowWeightLosesItsCopiesAndFewOthersMove() {
    RelayPlan before = createPlan();
    int hub = before.listReceivers(leader).getFirst();

    weights.set(committee.getIndex(hub), RelayRoles.MAX_WEIGHT / 4);
    RelayPlan after = createPlan();

    assertThat(after.listReceivers(hub)).hasSizeBetween(2, 4).noneMatch(committee::contains);
    assertThat(IntStream.range(0, MEMBER_COUNT))
        .filteredOn(member -> before.getRelayParent(member) != after.getRelayParent(member))
        .hasSizeLessThan(30);
  }

  @Test
  void noWeightsGiveARelayMoreThanTheSmallestTopologyDoes() {
    for (int victim : createPlan().getRelays()) {
      Collections.fill(weights, RelayRoles.MIN_WEIGHT);
      weights.set(committee.getIndex(victim), RelayRoles.MAX_WEIGHT);

      assertThat(countMaxCopies(createPlan(), _ -> true)).isLessThanOrEqualTo(27);
    }
  }

  /** Also checks that every member is at most three hops from the leader, or four if it is idle. */
  private RelayPlan createPlan() {
    BitSet relaySlots = new BitSet();
    committee.getMembers().stream()
        .filter(member -> member != leader && !absentMembers.get(member))
        .forEach(member -> relaySlots.set(committee.getIndex(member)));
    RelayPlan plan =
        new RelayPlan(
            EPOCH,
            committee,
            leader,
            new RelayRoles(relaySlots, List.copyOf(weights), absentMembers, idleLanes));
    for (int member = 0; member < MEMBER_COUNT; member++) {
      int maxHopCount = idleLanes.get(EPOCH.getLane(member)) ? 4 : 3;
      assertThat(
              IntStream.iterate(member, hop -> hop >= 0, plan::getRelayParent)
                  .limit(1 + maxHopCount))
          .contains(leader);
    }
    return plan;
  }

  private static long countMaxCopies(RelayPlan plan, IntPredicate isCounted) {
    return plan.getRelays().stream()
        .mapToLong(relay -> plan.listReceivers(relay).stream().filter(isCounted::test).count())
        .max()
        .orElseThrow();
  }

  private static String getRegion(int member) {
    return EPOCH.getMember(member).region();
  }
}
