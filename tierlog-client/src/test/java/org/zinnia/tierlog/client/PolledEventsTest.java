package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Bug 1265: a replica could keep a reader that polls for events at an old state for a lease. */
class PolledEventsTest extends ClientTestBase {
  @Test
  void aPollingReaderRefreshesItsFloorBeforeItsLeaseEnds() throws Exception {
    long startMs = ClusterAccess.getNowMs();
    TierlogClient client = connectFifoClient();
    getOwnReplica().lastSnapshot = cluster.getLog().getLatest();
    cluster.commitBundle("1:0:0", "later");

    while (client.readEvents(0, 0).join().logSize() == 0) {
      Thread.sleep(200);
    }

    assertThat(ClusterAccess.getNowMs() - startMs).isLessThan(FreshnessLease.DURATION_MS);
  }
}
