package org.zinnia.tierlog.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.Hash;

class BundleHeaderTest {
  @ParameterizedTest
  @CsvSource({"-1, 000003e7000003ff", "0, 83e703ff00000000", "4294967295, 83e703ffffffffff"})
  void theFirstEightBytesNameTheFormatTheStreamAndTheTerm(long term, String expectedHex) {
    BundleHeader header = new BundleHeader(new StreamId(999, 1023), term, 5, 6, 7, Hash.ZERO);

    assertThat(HexFormat.of().formatHex(header.toBytes().toArray())).startsWith(expectedHex);
    assertThat(Decoder.decodeAll(header.toBytes(), BundleHeader::decode)).isEqualTo(header);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 256, 3, true",
    "0, 256, 2, false",
    "0, 510, 4, false",
    "0, 255, 2, true",
    "0, 511, 2, true",
    "0, 512, 2, true",
    "-1, 256, 2, true"
  })
  void aGenerationAppliesOnlyToGatewaysPaymentStreamsInVersion4(
      long term, int stream, long writerId, boolean isAccepted) {
    BundleHeader header =
        new BundleHeader(new StreamId(1, stream), term, 0, writerId, 1, Hash.ZERO);

    assertThat(header.matchesGeneration(Map.of(new StreamId(1, 511), 3L)::get))
        .isEqualTo(isAccepted);
  }
}
