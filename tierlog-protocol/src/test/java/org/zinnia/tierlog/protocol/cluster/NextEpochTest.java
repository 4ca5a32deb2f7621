package org.zinnia.tierlog.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** Bug 330: the term in a boundary's seed is input from a peer. */
class NextEpochTest {
  private static final Term TERM = new Term(7, new View(5, 1));
  private static final Hash SEED = TERM.createSeed(Hash.ZERO);

  @Test
  void decodesTheTermOfASeed() {
    assertThat(decodeWithBaseView(5, 1).getTerm()).isEqualTo(TERM);
  }

  @ParameterizedTest(name = "round={0}, candidate={1}")
  @CsvSource({"-1, 0", "9223372036854775807, 0", "0, 1", "5, 65535"})
  void aSeedWithAnInvalidViewIsADecodingError(long round, int candidate) {
    assertThatThrownBy(() -> decodeWithBaseView(round, candidate))
        .isInstanceOf(DecodeException.class);
  }

  private static NextEpoch decodeWithBaseView(long round, int candidate) {
    Hash seed = new Hash((SEED.word0() & ~0xffffL) | candidate, round, SEED.word2(), SEED.word3());
    Encodable transition =
        encoder ->
            encoder
                .write(seed)
                .writeList(List.<Integer>of(), Encoder::writeInt)
                .writeOptional(null);
    return Decoder.decodeAll(transition.toBytes(), NextEpoch::decode);
  }
}
