package org.zinnia.tierlog.ordering.block;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

class InclusionMonitorTest {
  private final Epoch epoch = new SigningCluster(4, 1).getEpoch();
  private final StepClock clock = new StepClock(0, 0);
  private final InclusionMonitor monitor =
      new InclusionMonitor(clock, new Outbox(0, (_, _) -> {}, clock), epoch, List.of(), null);

  /** Bug 500: a lying learner decides whether its promotion is among the reports. */
  @Test
  void aRecordBecomesOverdueWhileAPromotionAppearsAndDisappears() {
    EngineId engine = epoch.getValidators().getEngine();
    PeerMessage record = new PeerMessage.GovernanceReport(engine, null);
    PeerMessage promotion = new PeerMessage.PromotionRequest(engine, null);
    long deadlineMs = epoch.getTiming().orderDeadlineMs();

    for (int step = 0; step <= 10; step++) {
      clock.setTime(step * deadlineMs / 10, 0);
      assertThat(
              monitor.pollReports(1, step % 2 == 0 ? List.of(record) : List.of(record, promotion)))
          .isEqualTo(step == 10);
    }
  }
}
