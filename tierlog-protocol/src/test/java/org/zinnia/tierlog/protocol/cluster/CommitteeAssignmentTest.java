package org.zinnia.tierlog.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;
import org.zinnia.tierlog.protocol.crypto.Hash;

class CommitteeAssignmentTest {
  private static List<Member> createMembers(int memberCount, IntFunction<String> regionById) {
    Bytes voteKey = Bytes.wrap(new byte[BlsScheme.PUBLIC_KEY_BYTES]);
    Bytes proof = Bytes.wrap(new byte[BlsScheme.SIGNATURE_BYTES]);
    return IntStream.range(0, memberCount)
        .mapToObj(id -> SampleCluster.createMember(id, regionById.apply(id), voteKey, proof))
        .toList();
  }

  @Property(tries = 200)
  void committeesPartitionTheMembersAndEachRegionEvenly(
      @ForAll @IntRange(min = 4, max = 1000) int memberCount,
      @ForAll @IntRange(min = 1, max = 12) int regionCount,
      @ForAll long seed) {
    Random random = new Random(seed);
    int committeeCount = 1 + random.nextInt(memberCount / Limits.MIN_MEMBERS);
    List<Member> members =
        createMembers(
            memberCount, _ -> "region-" + random.nextInt(1 + random.nextInt(regionCount)));

    List<List<Integer>> committees =
        assignCommittees(members, committeeCount, SampleCluster.createHash(seed));

    assertThat(committees.stream().flatMap(List::stream).sorted().toList())
        .isEqualTo(IntStream.range(0, memberCount).boxed().toList());
    assertThat(committees.stream().map(List::size).toList())
        .isEqualTo(CommitteeAssignment.getCommitteeSizes(memberCount, committeeCount));
    assertThat(committees.getFirst().size() - committees.getLast().size()).isBetween(0, 1);
    for (String region : members.stream().map(Member::region).distinct().toList()) {
      LongSummaryStatistics shares =
          committees.stream()
              .mapToLong(
                  ids -> ids.stream().filter(id -> members.get(id).region().equals(region)).count())
              .summaryStatistics();
      assertThat(shares.getMax() - shares.getMin()).as(region).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void theSeedAloneDeterminesTheAssignment() {
    List<Member> members = createMembers(28, id -> "region-" + id % 2);
    assertThat(assignCommittees(members, 4, SampleCluster.createHash(1)))
        .isEqualTo(assignCommittees(members, 4, SampleCluster.createHash(1)))
        .isNotEqualTo(assignCommittees(members, 4, SampleCluster.createHash(2)));
  }

  @Test
  void aMemberCannotChooseItsCommitteeByNamingARegion() {
    List<Member> members = createMembers(28, id -> "region-" + id);
    assertThat(assignCommittees(members, 4, SampleCluster.createHash(1)))
        .isNotEqualTo(assignCommittees(members, 4, SampleCluster.createHash(2)));
  }

  @Test
  void inOneRegionCorruptionIsAsFrequentAsCalculated() {
    List<Member> members = createMembers(28, _ -> "east");
    int seedCount = 4000;
    long corruptedCount =
        IntStream.range(0, seedCount)
            .mapToObj(seed -> assignCommittees(members, 4, SampleCluster.createHash(seed)))
            .filter(
                committees ->
                    committees.stream()
                        .anyMatch(ids -> ids.stream().filter(id -> id < 5).count() > 2))
            .count();
    assertThat((double) corruptedCount / seedCount)
        .isCloseTo(new CommitteeRisk(28, 5).computeCorruptionProbability(4), within(0.03));
  }

  @ParameterizedTest
  @CsvSource({"4, 1", "37, 1", "38, 2", "300, 12", "1000, 40"})
  void theDefaultCommitteeHasAbout25Members(int memberCount, int expectedCommitteeCount) {
    assertThat(CommitteeAssignment.getDefaultCommitteeCount(memberCount))
        .isEqualTo(expectedCommitteeCount);
  }

  private static List<List<Integer>> assignCommittees(
      List<Member> members, int committeeCount, Hash seed) {
    Genesis genesis =
        new Genesis(
            "test", seed, committeeCount, Parameters.derive(100, 2, committeeCount), members);
    return CommitteeAssignment.assignCommittees(Configuration.createFirst(genesis), seed);
  }
}
