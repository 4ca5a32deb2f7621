package org.zinnia.tierlog.lab.stress;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.bench.Flow;
import org.zinnia.tierlog.lab.bench.Load;
import org.zinnia.tierlog.lab.fault.Fault;
import org.zinnia.tierlog.lab.fault.FaultAction;
import org.zinnia.tierlog.lab.fault.FaultSchedule;
import org.zinnia.tierlog.lab.fault.FaultSelector;
import org.zinnia.tierlog.lab.stress.StressCase.EpochChange;
import org.zinnia.tierlog.lab.stress.StressCase.Failure;
import org.zinnia.tierlog.lab.stress.StressCase.Followers;
import org.zinnia.tierlog.lab.stress.StressCase.LargeInstructions;
import org.zinnia.tierlog.lab.stress.StressCase.Overload;
import org.zinnia.tierlog.lab.stress.StressCase.SmallBundles;
import org.zinnia.tierlog.protocol.Limits;

/** The load and the faults of a case's two runs. */
record StressPlan(StressCase stressCase, double overloadFactor) {
  static final int WARM_UP_S = 16;

  /** The stress starts at this time of the second run, once its new clients are warm. */
  static final int START_S = 4;

  /** After a failure, the latency must be normal from this long after its end. */
  static final int RECOVERY_S = 30;

  static final int MEASUREMENT_S = 5;

  private static final int WARM_UP_STEP_COUNT = 8;
  private static final int QUIET_RATE_PER_S = 20;
  private static final int DEFAULT_DURATION_S = 20;

  /** Returns the load of the first run. It rises in steps, so cold JVMs start without a backlog. */
  Load createNormalLoad() {
    int endS = WARM_UP_S + MEASUREMENT_S;
    List<Flow> flows = new ArrayList<>(List.of(createQuietFlow(endS)));
    for (int startS = 0; startS < WARM_UP_STEP_COUNT; startS++) {
      flows.add(createBusyFlow((double) stressCase.ratePerS() / WARM_UP_STEP_COUNT, startS, endS));
    }
    if (stressCase.stress() instanceof SmallBundles small) {
      flows.addAll(createUnbatchedFlows(small.normalRatePerS(), 0, endS));
    }
    return new Load.Flows(flows, getUnbatchedMembers());
  }

  Load createStressLoad() {
    int endS = getEndS();
    int runEndS = stressCase.stress() instanceof Failure ? endS + RECOVERY_S + MEASUREMENT_S : endS;
    List<Flow> flows =
        new ArrayList<>(
            List.of(createQuietFlow(runEndS), createBusyFlow(stressCase.ratePerS(), 0, runEndS)));
    switch (stressCase.stress()) {
      case Overload overload ->
          flows.add(
              createBusyFlow(
                  overloadFactor * overload.capacityPerS() - stressCase.ratePerS(), START_S, endS));
      case LargeInstructions _ ->
          flows.add(new Flow(getQuietMember(), 1, 1, Limits.MAX_INSTRUCTION_BYTES, START_S, endS));
      case SmallBundles small ->
          flows.addAll(createUnbatchedFlows(small.ratePerS(), START_S, endS));
      case Followers _, Failure _, EpochChange _ -> {}
    }
    return new Load.Flows(flows, getUnbatchedMembers());
  }

  FaultSchedule createFaults() {
    return new FaultSchedule(
        switch (stressCase.stress()) {
          case Failure failure ->
              List.of(
                  new Fault(
                      START_S,
                      failure.action(),
                      FaultSelector.parse(failure.selector()),
                      (double) failure.durationS()));
          case Overload overload when overload.isDiskThrottled() ->
              List.of(new Fault(0, FaultAction.THROTTLE_DISK, FaultSelector.parse("all"), null));
          default -> List.of();
        });
  }

  int getReaderCount() {
    return stressCase.stress() instanceof Followers followers
        ? followers.countPerReplica() * stressCase.layout().memberCount()
        : 0;
  }

  /** Returns the length of an epoch that ends once during the stress, or null for the default. */
  @Nullable Integer getEpochS() {
    return stressCase.stress() instanceof EpochChange ? DEFAULT_DURATION_S : null;
  }

  /** Returns the time of the second run at which the stress ends. */
  int getEndS() {
    return START_S
        + switch (stressCase.stress()) {
          case Overload overload -> overload.durationS();
          case Failure failure -> failure.durationS();
          default -> DEFAULT_DURATION_S;
        };
  }

  /** Returns whether the case is about the latency of {@code member}. */
  boolean isMeasured(int member) {
    return switch (stressCase.stress()) {
      case Overload _ -> member == getQuietMember();
      case LargeInstructions _ -> member != getQuietMember();
      case SmallBundles _ -> member != 0 && member != getQuietMember();
      case Followers _, Failure _, EpochChange _ -> true;
    };
  }

  private int getQuietMember() {
    return stressCase.layout().getQuietMember();
  }

  private Set<Integer> getUnbatchedMembers() {
    return stressCase.stress() instanceof SmallBundles
        ? new TreeSet<>(IntStream.range(1, getQuietMember()).boxed().toList())
        : Set.of();
  }

  private Flow createQuietFlow(int endS) {
    return new Flow(getQuietMember(), 1, QUIET_RATE_PER_S, Load.DEFAULT_PAYLOAD_BYTES, 0, endS);
  }

  private Flow createBusyFlow(double ratePerS, int startS, int endS) {
    int memberCount = getQuietMember() - getUnbatchedMembers().size();
    return new Flow(0, memberCount, ratePerS, Load.DEFAULT_PAYLOAD_BYTES, startS, endS);
  }

  private List<Flow> createUnbatchedFlows(int ratePerS, int startS, int endS) {
    return getUnbatchedMembers().stream()
        .map(member -> new Flow(member, 1, ratePerS, Load.DEFAULT_PAYLOAD_BYTES, startS, endS))
        .toList();
  }
}
