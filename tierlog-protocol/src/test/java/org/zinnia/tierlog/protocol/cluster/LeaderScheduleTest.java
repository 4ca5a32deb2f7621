package org.zinnia.tierlog.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.agreement.View;

class LeaderScheduleTest {
  private static final int SIZE = 28;
  private static final List<String> REGIONS = List.of("east", "west", "north", "south");

  private final Epoch epoch = createEpoch();
  private final ValidatorSet validators = epoch.getValidators();
  private final List<Integer> leaders =
      IntStream.range(0, SIZE).mapToObj(round -> validators.getLeader(new View(round, 0))).toList();

  private static Epoch createEpoch() {
    Epoch sample = new SigningCluster(SIZE, 1, REGIONS).getEpoch();
    return Epoch.createFirst(
        new Genesis(
            "test",
            sample.getSeed(),
            1,
            sample.getParameters().withLeaderRegion("west"),
            sample.getMembers()),
        sample.getCrypto());
  }

  @Test
  void aDeposedLeaderWaitsForEveryoneElseAndIsAmongTheLastCandidates() {
    assertThat(leaders).containsExactlyInAnyOrderElementsOf(validators.getMembers());
    for (int round = 1; round <= Quorums.getFaultTolerance(SIZE); round++) {
      assertThat(validators.getSuccessor(leaders.get(round - 1))).isEqualTo(leaders.get(round));
      assertThat(validators.getCandidates(round).subList(SIZE - round, SIZE))
          .hasSameElementsAs(leaders.subList(0, round));
    }
  }

  @Test
  void theFirstAndTheOddRoundsGoToTheLeaderRegionAndTheOthersToAny() {
    assertThat(Stream.of(0, 1, 3, 5).map(this::getLeaderRegion)).containsOnly("west");
    assertThat(Stream.of(2, 4, 6, 8).map(this::getLeaderRegion).distinct()).hasSizeGreaterThan(1);
  }

  @Test
  void anOddRoundFallsBackWithinTheLeaderRegionAndThenToOneOther() {
    assertThat(validators.getCandidates(1).subList(0, 4))
        .map(member -> epoch.getMember(member).region())
        .containsExactly("west", "west", "east", "east");
  }

  @Test
  void aRegionWithAnEighthOfTheMembersHasTheLastTurns() {
    Epoch sample =
        new SigningCluster(
                32,
                1,
                List.of("east", "central", "west", "east", "central", "west", "east", "overseas"))
            .getEpoch();
    ValidatorSet continental =
        Epoch.createFirst(
                new Genesis(
                    "test",
                    sample.getSeed(),
                    1,
                    sample.getParameters().withLeaderRegion("central"),
                    sample.getMembers()),
                sample.getCrypto())
            .getValidators();

    assertThat(IntStream.range(28, 32).map(round -> continental.getLeader(new View(round, 0))))
        .map(member -> sample.getMember(member).region())
        .containsOnly("overseas");
  }

  private String getLeaderRegion(int round) {
    return epoch.getMember(leaders.get(round)).region();
  }
}
