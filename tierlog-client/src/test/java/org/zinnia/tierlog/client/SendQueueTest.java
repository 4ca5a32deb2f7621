package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** The window, and the cursors over it, with explicit times. */
class SendQueueTest {
  private static final long RESEND_TIMEOUT_MS = 1000;
  private static final long DOUBLING_INTERVAL_MS = 100;

  /** Gives a bundle a cost just under 256 KiB. */
  private static final int INSTRUCTION_BYTES = 247 << 10;

  private final SendQueue queue = new SendQueue(RESEND_TIMEOUT_MS);

  @Test
  void oldestBundleSetsTheWaitWhateverElseGetsResults() {
    addBundles(0, 3);
    queue.removeBundle(1, 900);
    queue.removeBundle(2, 1400);

    assertThat(queue.getLongestWaitMs(1500)).isEqualTo(1500);
  }

  @Test
  void waitOfABacklogStartsWhenItEntersTheWindow() {
    addBundles(0, 200);
    assertThat(queue.getWindowRequestIds()).hasSize(161);

    removeWindow(9000);

    assertThat(queue.getLongestWaitMs(9100)).isEqualTo(100);
  }

  @Test
  void hedgeSendsOneBundleAndThenTwiceWhatHasGotResults() {
    addBundles(0, 30);
    SendCursor hedge = new SendCursor(queue, 0, DOUBLING_INTERVAL_MS);
    assertThat(pollAll(hedge, queue.findLastHedgedRequestId(), 5000)).containsExactly(0L);

    queue.removeBundle(0, 5000);
    queue.removeBundle(1, 5000);

    assertThat(pollAll(hedge, queue.findLastHedgedRequestId(), 5000))
        .containsExactly(2L, 3L, 4L, 5L, 6L);
  }

  @Test
  void newCallDoublesWhatItHasSentEachInterval() {
    addBundles(0, 30);
    SendCursor cursor = new SendCursor(queue, 0, DOUBLING_INTERVAL_MS);

    assertThat(pollAll(cursor, 0)).containsExactly(0L, 1L);
    assertThat(pollAll(cursor, DOUBLING_INTERVAL_MS)).containsExactly(2L);
    assertThat(pollAll(cursor, 60_000)).hasSize(27);
  }

  @Test
  void refusalPausesOnlyItsStreamOnItsCall() {
    addBundles(0, 1);
    SendCursor refused = new SendCursor(queue, 0, DOUBLING_INTERVAL_MS);
    pollAll(refused, 5000);
    refused.recordRefusal(0, 6000);
    addBundles(0, 1);
    addBundles(1, 1);

    assertThat(pollAll(refused, 5999)).containsExactly(2L);
    assertThat(pollAll(new SendCursor(queue, 0, DOUBLING_INTERVAL_MS), 5999))
        .containsExactly(0L, 1L, 2L);
    assertThat(pollAll(refused, 6000)).containsExactly(0L, 1L);
  }

  private void addBundles(int stream, int count) {
    PendingBundle bundle =
        new PendingBundle(
            new Credentials(Hash.ZERO, 0, 0, FakeCluster.getKeys(0).client()),
            FakeCluster.createToken("0:" + stream + ":0"),
            List.of(Bytes.wrap(new byte[INSTRUCTION_BYTES])),
            List.of(new CompletableFuture<>()),
            _ -> {});
    for (int i = 0; i < count; i++) {
      queue.addBundle(bundle, 0);
    }
  }

  private void removeWindow(long nowMs) {
    List.copyOf(queue.getWindowRequestIds()).forEach(id -> queue.removeBundle(id, nowMs));
  }

  private static List<Long> pollAll(SendCursor cursor, long nowMs) {
    return pollAll(cursor, Long.MAX_VALUE, nowMs);
  }

  private static List<Long> pollAll(SendCursor cursor, long lastId, long nowMs) {
    List<Long> requestIds = new ArrayList<>();
    for (Long id = cursor.pollUnsent(lastId, nowMs);
        id != null;
        id = cursor.pollUnsent(lastId, nowMs)) {
      requestIds.add(id);
    }
    return requestIds;
  }
}
