package org.zinnia.tierlog.ordering.block;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.dissemination.lane.Dissemination;
import org.zinnia.tierlog.dissemination.lane.LaneEnvironment;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;

class InclusionMonitorTest {
  private final Epoch epoch = new SigningCluster(4, 1).getEpoch();
  private final StepClock clock = new StepClock(0, 0);
  private final InclusionMonitor monitor =
      new InclusionMonitor(clock, new Outbox(0, (_, _) -> {}, clock), epoch, List.of(), null);

  /** Bug 500: a lying learner decides whether its promotion is among the reports. */
  @Test
  void aRecordBecomesOverdueWhileAPromotionAppearsAndDisappears() {
    EngineId engine = epoch.getValidators().getEngine();
    PeerMessage record = new OrderingMessage.GovernanceReport(engine, null);
    PeerMessage promotion = new OrderingMessage.PromotionRequest(engine, null);
    long deadlineMs = epoch.getTiming().orderDeadlineMs();

    for (int step = 0; step <= 10; step++) {
      clock.setTime(step * deadlineMs / 10, 0);
      assertThat(
              monitor.pollReports(1, step % 2 == 0 ? List.of(record) : List.of(record, promotion)))
          .isEqualTo(step == 10);
    }
  }

  /** Bug 870: each forger restarted the order deadline, and so shielded a censoring leader. */
  @Test
  void forgedCertificatesRestartTheOrderDeadlineOnlyOnce() {
    LaneFixture fixture = new LaneFixture(new SigningCluster(31, 1), RecoveryMarker.NONE);
    Epoch largeEpoch = fixture.cluster.getEpoch();
    Dissemination dissemination =
        new Dissemination(
            fixture.clock,
            fixture.outbox,
            fixture.random,
            fixture.store,
            fixture.misbehavior,
            new LaneEnvironment(
                largeEpoch,
                fixture.lanes,
                _ -> {},
                () -> false,
                () -> false,
                () -> false,
                () -> 0));
    InclusionMonitor batchMonitor =
        new InclusionMonitor(
            fixture.clock,
            fixture.outbox,
            largeEpoch,
            fixture.lanes,
            new BlockChain(fixture.start, fixture.counters, fixture.lanes));
    fixture.lanes.getFirst().addVerifiedCertificate(fixture.addBatch(0).certificate());
    VoteStatement uncommitted = fixture.addBatch(0).certificate().statement();
    for (int forger = 1; forger <= 10; forger++) {
      BitSet signers = BitSet.valueOf(new long[] {forger});
      QuorumCertificate forged =
          new QuorumCertificate(
              uncommitted, new AggregateSignature(signers, AggregateSignature.NONE.signature()));
      dissemination.onMessage(forger, new DisseminationMessage.LaneCommit(forged), List.of());
    }

    dissemination.poll();
    while (batchMonitor.pollBatches(1) == null) {
      dissemination.poll();
      fixture.clock.setTime(fixture.clock.getNowMs() + 10, 0);
    }

    Timing timing = largeEpoch.getTiming();
    assertThat(fixture.clock.getNowMs())
        .isLessThanOrEqualTo(timing.orderReminderMs() + timing.computeOrderDeadlineMs(31) + 20);
  }
}
