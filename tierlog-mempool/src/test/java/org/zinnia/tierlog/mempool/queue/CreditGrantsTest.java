package org.zinnia.tierlog.mempool.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.MempoolMessage;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.mempool.flow.LoadMeter;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.Timing;

class CreditGrantsTest {
  private static final int MEMBER_COUNT = 100;
  private static final long POOL_COST = 4 << 20;

  /** The fixture's own member, so that grants can be read from its loopback queue. */
  private static final int ENTRY_REPLICA = 0;

  private final LaneFixture fixture =
      new LaneFixture(new SigningCluster(4, 1), RecoveryMarker.NONE);
  private final Timing timing = fixture.start.epoch().getTiming();
  private final CreditGrants grants =
      new CreditGrants(
          fixture.clock,
          fixture.outbox,
          new EngineId(0, 0),
          new LoadMeter(fixture.clock, timing, MEMBER_COUNT, 1));

  @Test
  void aLoneMemberGetsThePoolAndYieldsHalfToASecondOne() {
    IntStream.of(1, 2, 1, 2)
        .forEach(member -> grants.onRequest(ENTRY_REPLICA, member, POOL_COST, false));

    assertThat(takeGrants())
        .extracting(MempoolMessage.CreditGrant::cost)
        .startsWith(POOL_COST)
        .endsWith(POOL_COST / 2, POOL_COST / 2);
  }

  @Test
  void simultaneousBacklogsAreGrantedAtMostTwiceThePool() {
    IntStream.range(0, MEMBER_COUNT)
        .forEach(member -> grants.onRequest(ENTRY_REPLICA, member, POOL_COST, true));

    List<MempoolMessage.CreditGrant> sent = takeGrants();
    assertThat(sent).hasSize(MEMBER_COUNT).allMatch(MempoolMessage.CreditGrant::isThrottled);
    assertThat(sent.stream().mapToLong(MempoolMessage.CreditGrant::cost).sum())
        .isLessThan(2 * POOL_COST);
  }

  @Test
  void anUnchangedGrantIsSentTwiceInItsLifetime() {
    for (long nowMs = 0; nowMs < 2L * timing.grantLifetimeMs(); nowMs += 10) {
      fixture.clock.setTime(nowMs, 0);
      grants.onRequest(ENTRY_REPLICA, 1, POOL_COST, true);
    }

    assertThat(takeGrants()).hasSize(4);
  }

  private List<MempoolMessage.CreditGrant> takeGrants() {
    return Stream.generate(fixture.outbox::takeLoopback)
        .takeWhile(Objects::nonNull)
        .map(envelope -> (MempoolMessage.CreditGrant) envelope.message())
        .toList();
  }
}
