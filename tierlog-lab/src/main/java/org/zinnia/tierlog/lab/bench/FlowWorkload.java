package org.zinnia.tierlog.lab.bench;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Merges the arrivals of several flows. Each member's keys count from 0. */
final class FlowWorkload implements Workload {
  private record Arrival(double offsetUs, Flow flow, ZipfDistribution ranks) {}

  private final SplittableRandom random;
  private final PriorityQueue<Arrival> arrivals =
      new PriorityQueue<>(Comparator.comparingDouble(Arrival::offsetUs));
  private final long[] nextKeys;
  private final long endUs;

  FlowWorkload(int memberCount, List<Flow> flows, double zipfExponent, long seed) {
    random = new SplittableRandom(seed);
    nextKeys = new long[memberCount];
    endUs = flows.stream().mapToLong(Flow::endS).max().orElse(0) * 1_000_000;
    for (Flow flow : flows) {
      addSuccessor(
          new Arrival(
              flow.startS() * 1e6, flow, new ZipfDistribution(flow.memberCount(), zipfExponent)));
    }
  }

  @Override
  public @Nullable TraceRow readRow() {
    Arrival arrival = arrivals.poll();
    if (arrival == null) {
      return null;
    }
    addSuccessor(arrival);
    int member = arrival.flow().firstMember() + arrival.ranks().drawRank(random);
    return new TraceRow(
        (long) arrival.offsetUs(), member, arrival.flow().payloadBytes(), nextKeys[member]++);
  }

  private void addSuccessor(Arrival arrival) {
    Flow flow = arrival.flow();
    double offsetUs = arrival.offsetUs() + random.nextExponential() * 1e6 / flow.ratePerS();
    if (offsetUs < flow.endS() * 1e6) {
      arrivals.add(new Arrival(offsetUs, flow, arrival.ranks()));
    }
  }

  @Override
  public boolean isRowRepeatedLater() {
    return false;
  }

  @Override
  public long getFirstOffsetUs() {
    return 0;
  }

  @Override
  public long getLastOffsetUs() {
    return endUs;
  }

  @Override
  public void close() {}
}
