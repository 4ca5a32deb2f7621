package org.zinnia.tierlog.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.ReplicaKeys;
import org.zinnia.tierlog.core.context.Outbox;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.EpochChain;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

class PullerTest {
  @Test
  void aGroupThatAlwaysAnswersIsNotTheOnlyOneAsked() {
    Epoch epoch = new SigningCluster(16, 4).getEpoch();
    List<Integer> group = List.of(1, 2, 3, 4);
    List<Integer> asked = new ArrayList<>();
    StepClock clock = new StepClock(0, 0);
    Outbox outbox = new Outbox(0, (members, _) -> asked.addAll(members), clock);
    ReplicaContext context =
        new ReplicaContext(
            new ReplicaKeys(0, null, null),
            new EpochChain(epoch),
            clock,
            new SplittableRandom(1),
            null,
            null,
            outbox,
            null,
            null);
    Puller puller = new Puller(context, epoch, group, 0);

    for (int nowMs = 0; nowMs < 10 * epoch.getParameters().blockTimeoutMs(); nowMs += 100) {
      clock.setTime(nowMs, nowMs);
      puller.pull(-1, () -> new PeerMessage.ReplyRequest(1));
      for (int member : group) {
        if (puller.wasAsked(member)) {
          puller.onProgress(member);
          puller.onAnswerEnd(member);
        }
      }
    }

    assertThat(asked).filteredOn(member -> !group.contains(member)).hasSizeBetween(3, 10);
  }
}
