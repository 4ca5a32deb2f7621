package org.zinnia.tierlog.lab.stress;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.tierlog.lab.fault.FaultAction;
import org.zinnia.tierlog.lab.stress.StressCase.EpochChange;
import org.zinnia.tierlog.lab.stress.StressCase.Failure;
import org.zinnia.tierlog.lab.stress.StressCase.Followers;
import org.zinnia.tierlog.lab.stress.StressCase.LargeInstructions;
import org.zinnia.tierlog.lab.stress.StressCase.Layout;
import org.zinnia.tierlog.lab.stress.StressCase.Overload;
import org.zinnia.tierlog.lab.stress.StressCase.SmallBundles;

/** The cases of {@code bench stress}. Changing one invalidates the figures of earlier builds. */
public final class StressCases {
  private static final Layout CAPPED_LINKS = new Layout(8, 2, 100, null);
  private static final int CAPPED_RATE_PER_S = 8000;
  private static final Layout FOUR_COMMITTEES = new Layout(28, 4, null, null);
  private static final int FAILURE_RATE_PER_S = 20_000;

  private StressCases() {}

  public static List<StressCase> listCases() {
    List<StressCase> cases =
        new ArrayList<>(
            List.of(
                createOverload(
                    "links-20", new Layout(8, 2, 20, null), new Overload(3800, 20, false)),
                createOverload(
                    "links-300", new Layout(8, 2, 300, null), new Overload(57_000, 12, false)),
                createOverload("disks", new Layout(8, 2, null, null), new Overload(4200, 20, true)),
                createOverload("cpu", new Layout(8, 2, null, 3), new Overload(40_000, 12, false)),
                new StressCase(
                    "traffic/followers", CAPPED_LINKS, CAPPED_RATE_PER_S, new Followers(4)),
                new StressCase(
                    "traffic/large-instructions",
                    CAPPED_LINKS,
                    CAPPED_RATE_PER_S,
                    new LargeInstructions()),
                new StressCase(
                    "traffic/small-bundles",
                    CAPPED_LINKS,
                    CAPPED_RATE_PER_S,
                    new SmallBundles(50, 300)),
                createFailure("fault/leaders-paused", FaultAction.PAUSE, "leader:all", 8),
                createFailure("fault/leaders-killed", FaultAction.CRASH, "leader:all", 8),
                createFailure(
                    "fault/leaders-throttled", FaultAction.THROTTLE_UPLOAD, "leader:all", 8),
                createFailure("fault/third-paused", FaultAction.PAUSE, "third:busiest", 12),
                createFailure(
                    "fault/split",
                    FaultAction.ISOLATE,
                    "members:0,2,4,6,8,10,12,14,16,18,20,22,24,26",
                    10),
                createFailure("fault/power-cut", FaultAction.CUT_POWER, "all", 3),
                new StressCase(
                    "fault/epoch-change", FOUR_COMMITTEES, FAILURE_RATE_PER_S, new EpochChange())));
    for (String third : List.of("busiest", "packed")) {
      for (FaultAction action : FaultAction.values()) {
        if (action.isLying()) {
          cases.add(createFailure("lie/" + third + "/" + action, action, "third:" + third, 20));
        }
      }
    }
    return cases;
  }

  private static StressCase createOverload(String resource, Layout layout, Overload overload) {
    return new StressCase("overload/" + resource, layout, overload.capacityPerS() / 2, overload);
  }

  private static StressCase createFailure(
      String name, FaultAction action, String selector, int durationS) {
    return new StressCase(
        name, FOUR_COMMITTEES, FAILURE_RATE_PER_S, new Failure(action, selector, durationS));
  }
}
