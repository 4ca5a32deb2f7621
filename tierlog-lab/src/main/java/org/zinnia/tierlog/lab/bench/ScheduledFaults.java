package org.zinnia.tierlog.lab.bench;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.fault.AppliedFault;
import org.zinnia.tierlog.lab.fault.Fault;
import org.zinnia.tierlog.lab.fault.FaultRunner;
import org.zinnia.tierlog.lab.history.HistoryEvent;
import org.zinnia.tierlog.lab.history.HistoryWriter;

/**
 * The faults of a run. The schedule counts time from the first measured row; results and histories
 * count it from the start of the run. A fault that fails becomes part of the result instead of
 * discarding it.
 */
final class ScheduledFaults implements AutoCloseable {
  private final FaultRunner runner;
  private final long firstOffsetUs;
  private List<String> errors = List.of();

  ScheduledFaults(FaultRunner runner, long firstOffsetUs) {
    this.runner = runner;
    this.firstOffsetUs = firstOffsetUs;
  }

  void startFaults(RunClock clock) {
    runner.start(clock.startNanoTime() + firstOffsetUs * 1000);
  }

  /** Undoes the faults in force, and records and returns all that have started. */
  List<BenchResult.ResolvedFault> finishFaults(@Nullable HistoryWriter history) {
    List<BenchResult.ResolvedFault> faults =
        runner.finish().stream().map(this::resolveFault).toList();
    close();
    if (history != null) {
      for (BenchResult.ResolvedFault fault : faults) {
        history.writeEvent(
            new HistoryEvent.Fault(
                fault.action(), fault.members(), fault.startUs(), fault.endUs()));
      }
    }
    return faults;
  }

  /** Complete once {@link #finishFaults} has returned. */
  List<String> getErrors() {
    return errors;
  }

  @Override
  public void close() {
    try {
      runner.close();
    } catch (IOException e) {
      errors = String.valueOf(e.getMessage()).lines().toList();
    }
  }

  private BenchResult.ResolvedFault resolveFault(AppliedFault applied) {
    Fault fault = applied.fault();
    return new BenchResult.ResolvedFault(
        fault.atS(),
        fault.action(),
        fault.selector(),
        fault.durationS(),
        applied.members(),
        applied.startUs() + firstOffsetUs,
        applied.endUs() + firstOffsetUs);
  }
}
