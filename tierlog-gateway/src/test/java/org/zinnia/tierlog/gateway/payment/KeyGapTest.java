package org.zinnia.tierlog.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;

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
  void mayHoldAKeyOfAnyDateIfTheLogStartedBeforeVersionFive() {
    String key = Payments.createDatedKey(DatedKeys.MAX_TIME_MS, 1);

    assertThat(GAP.applyFirstVersion(3).mayHoldKey(key, false)).isTrue();
    assertThat(GAP.applyFirstVersion(4).mayHoldKey(key, false)).isTrue();
    assertThat(GAP.applyFirstVersion(5).mayHoldKey(key, false)).isFalse();
  }

  @Test
  void aLaterGapRevokesThePrefixesBelowItsEnd() {
    KeyGap later = new KeyGap(121, 6000, Map.of(257L, 1L), ImmutableSortedMap.of());

    assertThat(GAP.addGap(later).mayHoldKey(PREFIX + "1", false)).isTrue();
  }

  @Test
  void onlyATableThatHasReadEverySkippedRecordFillsIt() {
    TableSummary skipping = createSummary(50, GAP);

    KeyGap lastRecord =
        new KeyGap(List.of(new KeyGap.SkippedRange(256, 9, 10, 100, 5000)), GAP.prefixesByIndex());

    assertThat(KeyGap.mergeTables(skipping, createSummary(9, null))).contains(lastRecord);
    assertThat(KeyGap.mergeTables(createSummary(9, null), skipping)).contains(lastRecord);
    assertThat(KeyGap.mergeTables(skipping, skipping)).contains(GAP);
    assertThat(KeyGap.mergeTables(skipping, createSummary(10, null))).isEmpty();
    assertThat(KeyGap.mergeTables(createSummary(10, null), skipping)).isEmpty();
  }

  @Test
  void readsTheEncodingOfRelease040() {
    Encoder encoder = new Encoder().writeLong(100).writeLong(5000);
    encoder.writeInt(1).writeLong(256).writeLong(10);
    encoder.writeInt(1).writeLong(120).writeString(PREFIX);

    assertThat(Decoder.decodeAll(encoder.toBytes(), KeyGap::decode)).isEqualTo(GAP);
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
