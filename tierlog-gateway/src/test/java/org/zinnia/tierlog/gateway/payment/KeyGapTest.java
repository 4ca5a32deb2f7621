package org.zinnia.tierlog.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.client.PrunedHistoryException;
import org.zinnia.tierlog.protocol.codec.Decoder;

class KeyGapTest {
  private static final String PREFIX = "01234567-89ab-";
  private static final KeyGap GAP =
      new KeyGap(100, 5000, Map.of(256L, 10L), ImmutableSortedMap.of(120L, PREFIX));

  @Test
  void mayHoldEveryKeyThatAWriterCouldAcceptBeforeItsEnd() {
    long lastTimeMs = GAP.endTimeMs() + DatedKeys.MAX_CLOCK_SKEW.toMillis();
    String laterKey = Payments.createDatedKey(lastTimeMs + 1, 1);

    assertThat(GAP.mayHoldKey("undated", false)).isTrue();
    assertThat(GAP.mayHoldKey(Payments.createDatedKey(lastTimeMs, 1), false)).isTrue();
    assertThat(GAP.mayHoldKey(laterKey, true)).isTrue();
    assertThat(GAP.mayHoldKey(laterKey, false)).isFalse();
    assertThat(GAP.mayHoldKey(PREFIX + "1", true)).isFalse();
  }

  @Test
  void mayHoldAKeyOfAnyDateIfTheLogStartedBeforeVersionFour() {
    PrunedHistoryException horizon = new PrunedHistoryException("index 0", 100);
    String key = Payments.createDatedKey(DatedKeys.MAX_TIME_MS, 1);

    assertThat(KeyGap.fromHorizon(256, horizon, 3).mayHoldKey(key, false)).isTrue();
    assertThat(KeyGap.fromHorizon(256, horizon, 4).mayHoldKey(key, false)).isFalse();
  }

  @Test
  void aLaterGapRevokesThePrefixesBelowItsEnd() {
    KeyGap later = new KeyGap(121, 6000, Map.of(257L, 1L), ImmutableSortedMap.of());

    assertThat(GAP.addGap(later).mayHoldKey(PREFIX + "1", false)).isTrue();
  }

  @Test
  void onlyATableThatHasReadEverySkippedRecordFillsIt() {
    TableSummary skipping = createSummary(50, GAP);

    assertThat(KeyGap.mergeTables(skipping, createSummary(9, null))).contains(GAP);
    assertThat(KeyGap.mergeTables(createSummary(9, null), skipping)).contains(GAP);
    assertThat(KeyGap.mergeTables(skipping, skipping)).contains(GAP);
    assertThat(KeyGap.mergeTables(skipping, createSummary(10, null))).isEmpty();
    assertThat(KeyGap.mergeTables(createSummary(10, null), skipping)).isEmpty();
  }

  private static TableSummary createSummary(long nextSequence, KeyGap gap) {
    return Decoder.decodeAll(
        new TableSummary(
                "owner",
                Map.of(256L, nextSequence),
                1,
                0,
                Optional.empty(),
                Optional.ofNullable(gap))
            .toBytes(),
        TableSummary::decode);
  }
}
