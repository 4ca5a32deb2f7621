package org.zinnia.tierlog.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.lab.fault.FaultAction;
import org.zinnia.tierlog.lab.fault.FaultSchedule;
import org.zinnia.tierlog.lab.fault.FaultSelector;

class FaultImpactTest {
  private static final FaultSelector SELECTOR = FaultSelector.Role.BUSIEST_THIRD;

  @Test
  void eachFaultGetsItsOwnSecondsAndDepositionsHoweverManyShardsReportIt() {
    List<BenchResult.ResolvedFault> faults =
        List.of(createPause(10, 1), createPause(10, 1), createPause(30, 2));
    List<BenchResult.Window> timeline =
        List.of(
            createSecond(7, 9000.0),
            createSecond(9, 3000.0),
            createSecond(12, 2500.0),
            createSecond(13, 700.0),
            createSecond(29, null));
    List<BenchResult.Deposition> depositions =
        List.of(
            new BenchResult.Deposition(11_000_000, null, 1),
            new BenchResult.Deposition(12_000_000, null, 2),
            new BenchResult.Deposition(31_000_000, 0, 2),
            new BenchResult.Deposition(31_000_000, 1, 1));

    MemberLatencies members = new MemberLatencies();
    recordLatency(members.getHistogram(10, 1), 2000);
    recordLatency(members.getHistogram(10, 3), 1000);
    members.getHistogram(30, 1).recordOffer();
    Map<Integer, Long> lastLateReceiptsUs = Map.of(7, 19_000_000L, 12, 16_500_000L);

    assertThat(
            FaultImpact.computeImpacts(faults, timeline, depositions, members, lastLateReceiptsUs))
        .containsExactly(
            new FaultImpact(10, FaultAction.PAUSE, SELECTOR, 3000.0, 1.0, 1.5, 3, 0, 1),
            new FaultImpact(30, FaultAction.PAUSE, SELECTOR, null, null, null, 0, 1, 0));
  }

  @Test
  void aMembersLateInstructionsAfterAFaultCount() {
    MemberLatencies members = new MemberLatencies();
    recordLatency(members.getHistogram(10, 3), 1000);
    members.getHistogram(20, 3).recordOffer();

    assertThat(
            FaultImpact.computeImpacts(
                List.of(createPause(10, 1)), List.of(), List.of(), members, Map.of()))
        .singleElement()
        .extracting(FaultImpact::worstMemberWindowP99Ms)
        .isNull();
  }

  @Test
  void everyScenarioFileIsValid() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../scenarios"))) {
      assertThat(files)
          .isNotEmpty()
          .allSatisfy(file -> assertThat(FaultSchedule.readFile(file).faults()).isNotEmpty());
    }
  }

  private static BenchResult.ResolvedFault createPause(int atS, int member) {
    return new BenchResult.ResolvedFault(
        atS,
        FaultAction.PAUSE,
        SELECTOR,
        5.0,
        List.of(member),
        atS * 1_000_000L,
        (atS + 5) * 1_000_000L);
  }

  private static void recordLatency(LatencyHistogram histogram, long latencyUs) {
    histogram.recordOffer();
    histogram.recordLatency(latencyUs);
  }

  private static BenchResult.Window createSecond(long startS, @Nullable Double p99Ms) {
    return new BenchResult.Window(startS, 100, p99Ms == null ? 90 : 100, 500.0, p99Ms);
  }
}
