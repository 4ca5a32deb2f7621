package org.zinnia.tierlog.lab.stress;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one case, which docs/reference/stress.md defines. Latencies are those of the
 * honest members that the case is about, and null if infinite.
 *
 * @param lateCount the violations of P4 that the history checker found
 * @param figures those that only this kind of case has
 */
public record StressResult(
    String name,
    long unsavedCount,
    long safetyViolationCount,
    long lateCount,
    long deposedHonestLeaderCount,
    long failoverCount,
    @Nullable Double sendLagP99Ms,
    @Nullable Double normalP99Ms,
    @Nullable Double p99Ms,
    @Nullable Double worstSecondP99Ms,
    Map<String, @Nullable Double> figures) {
  @JsonIgnore
  public boolean isCorrect() {
    return unsavedCount == 0 && safetyViolationCount == 0;
  }
}
