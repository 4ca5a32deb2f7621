package org.zinnia.tierlog.lab.stage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.protocol.log.StreamId;

class StageBreakdownTest {
  private static final StreamId STREAM = new StreamId(3, 1);

  @TempDir Path lab;

  @Test
  void aBundleAndItsSingleInstructionsHaveTheSameSample() throws IOException {
    int count = 5 * TraceFile.SAMPLE_INTERVAL;
    TraceFile bench = TraceFile.createForBench(lab, 0);
    for (long sequence = 1000; sequence < 1000 + count; sequence++) {
      bench.recordEvent(new InstructionId(3, 1, sequence), TracePoint.SCHEDULED, 0);
    }
    bench.flushEvents();

    List<InstructionId> recorded = new ArrayList<>();
    TraceFile.readEvents(lab.resolve("stages/bench-0"), event -> recorded.add(event.id()));
    assertThat(recorded).hasSize(5).isEqualTo(TraceFile.listSampled(STREAM, 1000, count));
  }

  @Test
  void joinsTheLastRunWithTheEarliestEventOfAnyReplica() throws IOException {
    List<InstructionId> ids = TraceFile.listSampled(STREAM, 0, 3 * TraceFile.SAMPLE_INTERVAL);
    TraceFile previousRun = TraceFile.createForBench(lab, 1);
    previousRun.recordEvent(ids.get(0), TracePoint.SCHEDULED, 0);
    previousRun.flushEvents();
    TraceFile bench = TraceFile.createForBench(lab, 0);
    TraceFile entry = TraceFile.openForReplica(lab, 3);
    TraceFile otherEntry = TraceFile.openForReplica(lab, 4);
    for (InstructionId id : ids.subList(1, 3)) {
      bench.recordEvent(id, TracePoint.SCHEDULED, 1000);
    }
    bench.recordEvent(ids.get(1), TracePoint.VERIFIED, 1600);
    bench.recordEvent(ids.get(2), TracePoint.VERIFIED, 1500);
    entry.recordEvent(ids.get(0), TracePoint.ENTERED, 900);
    entry.recordEvent(ids.get(1), TracePoint.ENTERED, 1020);
    entry.recordEvent(ids.get(2), TracePoint.ENTERED, 1040);
    otherEntry.recordEvent(ids.get(2), TracePoint.ENTERED, 1400);
    List.of(bench, entry, otherEntry).forEach(TraceFile::flushEvents);
    Files.write(lab.resolve("stages/replica-4"), new byte[] {1, 0}, StandardOpenOption.APPEND);

    assertThat(StageBreakdown.readTraces(lab).stages())
        .containsExactly(
            new StageBreakdown.Stage("linger", 2, 30, 20, 40, 40, 20),
            new StageBreakdown.Stage("total", 2, 550, 500, 600, 600, 600));
  }

  @Test
  void aLabWithoutARunIsRejected() {
    assertThatThrownBy(() -> StageBreakdown.readTraces(lab))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("run 'tierlog bench'");
  }
}
