package org.zinnia.tierlog.core.entry;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

class PendingStreamTest {
  private static final int TIMEOUT_MS = 1000;

  private final SigningCluster cluster = new SigningCluster(4, 1);
  private final PendingStream stream = new PendingStream(0, 0, new StreamWindow(TIMEOUT_MS), 0);

  @Test
  void aFullWindowWithoutProgressIsProbedOnceWithTheNextBundle() {
    VerifiedBundle first = addBundle(0);
    VerifiedBundle second = addBundle(1);
    addBundle(2);
    assertThat(stream.takeUnsent(true, 0)).containsExactly(first);

    assertThat(stream.takeProbe(TIMEOUT_MS, TIMEOUT_MS - 1)).isNull();
    assertThat(stream.takeProbe(TIMEOUT_MS, TIMEOUT_MS)).isSameAs(second);
    assertThat(stream.takeProbe(TIMEOUT_MS, 9 * TIMEOUT_MS)).isNull();
  }

  @Test
  void theLastBundleIsRepeatedIfThereIsNoNext() {
    addBundle(0);
    VerifiedBundle last = addBundle(1);
    assertThat(stream.takeUnsent(false, 0)).hasSize(2);

    assertThat(stream.takeProbe(TIMEOUT_MS, TIMEOUT_MS)).isSameAs(last);
  }

  @Test
  void aStreamThatTheLaneHasTakenIsNotProbed() {
    VerifiedBundle bundle = addBundle(0);
    assertThat(stream.takeUnsent(false, 0)).containsExactly(bundle);
    stream.onBatched(bundle.getHeader(), 0, 1);

    assertThat(stream.takeProbe(TIMEOUT_MS, 9 * TIMEOUT_MS)).isNull();
  }

  @Test
  void onlyALeaderThatHasEverythingSentShowsAnotherEntryReplicaAhead() {
    addBundle(0);
    addBundle(1);
    assertThat(stream.takeUnsent(false, 0)).hasSize(2);
    stream.rewind(0);

    assertThat(stream.recordDuplicate(1)).isFalse();
    assertThat(stream.recordDuplicate(1)).isFalse();
    assertThat(stream.recordDuplicate(2)).isFalse();
    assertThat(stream.recordDuplicate(3)).isTrue();
  }

  @Test
  void aBatchAlsoAcknowledgesTheBundlesThatTheLeaderHadAlready() {
    addBundle(0);
    VerifiedBundle second = addBundle(1);
    VerifiedBundle third = addBundle(2);
    stream.skipTo(2);
    assertThat(stream.takeUnsent(true, 0)).isEmpty();

    assertThat(stream.onBatched(second.getHeader(), 0, 1)).isTrue();

    assertThat(stream.takeUnsent(true, 1)).containsExactly(third);
  }

  private VerifiedBundle addBundle(long sequence) {
    VerifiedBundle bundle = cluster.createBundle(new StreamId(0, 0), sequence, 1, 64 << 10);
    stream.add(bundle);
    return bundle;
  }
}
