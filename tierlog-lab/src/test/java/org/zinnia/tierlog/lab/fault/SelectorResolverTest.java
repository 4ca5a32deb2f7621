package org.zinnia.tierlog.lab.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.lab.cluster.ClusterRoles;

/** 28 members, so f is 9, in four committees of 7 consecutive members. Lane 2 is the busiest. */
class SelectorResolverTest {
  private ClusterRoles roles = createRoles(12, List.of(10L, 30L, 40L, 20L));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          leader:top_layer | [12]
          leader:one_committee | [19]
          leader:every_committee | [5, 19, 26]
          committee:busiest | [14, 15, 16, 17, 18, 19, 20]
          third:even | [0, 5, 7, 12, 14, 19, 21, 26]
          third:packed | [7, 12, 14, 15, 16, 17, 18, 19, 20]
          """)
  void resolvesRoles(String selector, String expected) throws IOException {
    assertThat(createResolver(false).resolveSelector(FaultSelector.parse(selector)))
        .hasToString(expected);
  }

  @Test
  void resolvesLeadersEachTimeAndThirdsOnce() throws IOException {
    SelectorResolver resolver = createResolver(false);
    List<Integer> third = resolver.resolveSelector(FaultSelector.Role.EVEN_THIRD);
    resolver.resolveSelector(FaultSelector.Role.TOP_LAYER_LEADER);

    roles = createRoles(3, List.of(50L, 0L, 0L, 0L));

    assertThat(resolver.resolveSelector(FaultSelector.Role.EVEN_THIRD)).isEqualTo(third);
    assertThat(resolver.resolveSelector(FaultSelector.Role.TOP_LAYER_LEADER)).containsExactly(3);
  }

  @Test
  void ignoresSmallLoadDifferencesBetweenTheSamplesOfHosts() throws IOException {
    roles = createRoles(3, List.of(10L, 1000L, 1010L, 20L));

    assertThat(createResolver(true).resolveSelector(FaultSelector.Role.BUSIEST_LANE_LEADER))
        .containsExactly(12);
  }

  @Test
  void drawsARandomThirdFromTheSeedAlone() throws IOException {
    List<Integer> third =
        createResolver(false).resolveSelector(FaultSelector.parse("third:random"));
    roles = createRoles(3, List.of(50L, 0L, 0L, 0L));

    assertThat(third).hasSize(9).doesNotHaveDuplicates().isSorted();
    assertThat(createResolver(true).resolveSelector(FaultSelector.Role.RANDOM_THIRD))
        .isEqualTo(third);
    assertThat(SelectorResolver.drawRandomThird(28, 2)).isNotEqualTo(third);
  }

  private SelectorResolver createResolver(boolean hasSeveralHosts) {
    return new SelectorResolver(28, hasSeveralHosts, 1, () -> roles);
  }

  private static ClusterRoles createRoles(int topLayerLeader, List<Long> laneOrderedBytes) {
    List<List<Integer>> committees =
        IntStream.range(0, 4)
            .mapToObj(lane -> IntStream.range(7 * lane, 7 * lane + 7).boxed().toList())
            .toList();
    return new ClusterRoles(
        0, topLayerLeader, List.of(5, 12, 19, 26), committees, laneOrderedBytes);
  }
}
