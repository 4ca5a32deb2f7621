package org.zinnia.tierlog.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.ProposalTracer.Step;
import org.zinnia.tierlog.protocol.agreement.EngineId;

class StageTrackerTest implements DurationRecorder {
  private static final EngineId TOP_LAYER = new EngineId(0, EngineId.TOP_LAYER);

  private final List<Map.Entry<Stage, Long>> durationsNs = new ArrayList<>();
  private long nowNs;
  private final StageTracker tracker = new StageTracker(this, () -> nowNs);

  @Test
  void aLeadersStagesAddUpToTheTimeFromBuildToCommit() {
    traceStep(Step.BUILD_STARTED, 7, 100, 100);
    traceStep(Step.PROPOSED, 7, 100, 104);
    traceStep(Step.PROPOSED, 8, 130, 131);
    traceStep(Step.CERTIFIED, 7, 160, 162);
    traceStep(Step.COMMIT_CERTIFIED, 7, 220, 222);
    traceStep(Step.COMMIT_CERTIFIED, 7, 250, 252);

    assertThat(durationsNs)
        .containsExactly(
            Map.entry(Stage.BLOCK_BUILD, 4L),
            Map.entry(Stage.BLOCK_FIRST_ROUND, 56L),
            Map.entry(Stage.BLOCK_AGGREGATION, 2L),
            Map.entry(Stage.BLOCK_SECOND_ROUND, 60L));
  }

  private void traceStep(Step step, long height, long eventStartNs, long stepNs) {
    nowNs = eventStartNs;
    tracker.onEventStarted();
    nowNs = stepNs;
    tracker.traceStep(step, TOP_LAYER, height);
  }

  @Override
  public void recordStage(Stage stage, long durationNs) {
    durationsNs.add(Map.entry(stage, durationNs));
  }

  @Override
  public void recordRoundTrip(String region, long durationNs) {}
}
