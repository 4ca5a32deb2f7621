package org.zinnia.tierlog.mempool.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.service.Envelope;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

class BundleWatchTest {
  private static final int TIMEOUT_MS = 1000;

  /** The fixture's own member, so that what is forwarded can be read from its loopback queue. */
  private static final int LEADER = 0;

  private final LaneFixture fixture =
      new LaneFixture(new SigningCluster(4, 1), RecoveryMarker.NONE);
  private final BundleWatch watch =
      new BundleWatch(
          fixture.clock, fixture.outbox, TIMEOUT_MS, new EngineId(0, 0), fixture.counters);
  private final List<Integer> forwardedMembers = new ArrayList<>();

  @Test
  void bundlesAreForwardedOnceSmallestFirstWithinTheBudget() {
    watch.addBundle(createBundle(1, 300_000));
    watch.addBundle(createBundle(2, 200_000));
    watch.addBundle(createBundle(3, 100));

    pollFor(TIMEOUT_MS, false);
    assertThat(forwardedMembers).containsExactly(3, 2);
    pollFor(10 * TIMEOUT_MS, false);
    assertThat(forwardedMembers).containsExactly(3, 2, 1);
  }

  @Test
  void aBundleIsOverdueOneTimeoutAfterItWasForwarded() {
    watch.addBundle(createBundle(1, 100));

    assertThat(pollFor(5 * TIMEOUT_MS, true)).isFalse();
    assertThat(forwardedMembers).isEmpty();
    assertThat(pollFor(TIMEOUT_MS, false)).isFalse();
    assertThat(pollFor(1, false)).isTrue();
  }

  @Test
  void anOverloadNoticeBuysALeaderOnlyTwoMoreTimeouts() {
    watch.addBundle(createBundle(1, 100));

    for (int elapsedMs = 1; elapsedMs < 3 * TIMEOUT_MS; elapsedMs++) {
      assertThat(pollFor(1, false)).isFalse();
      watch.extendTimeouts();
    }

    assertThat(pollFor(1, false)).isTrue();
  }

  private VerifiedBundle createBundle(int member, int byteCount) {
    return fixture.cluster.createBundle(new StreamId(member, 0), 0, 1, byteCount);
  }

  /** Polls every millisecond, and returns whether a bundle is overdue at the end. */
  private boolean pollFor(int durationMs, boolean isCongested) {
    boolean isOverdue = false;
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      fixture.clock.setTime(fixture.clock.getNowMs() + 1, 0);
      isOverdue = watch.poll(LEADER, () -> isCongested, 0);
      Envelope forwarded = fixture.outbox.takeLoopback();
      if (forwarded != null) {
        forwardedMembers.add(forwarded.bundles().getFirst().getHeader().stream().member());
      }
    }
    return isOverdue;
  }
}
