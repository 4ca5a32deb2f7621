package org.zinnia.tierlog.protocol.ledger;

import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.regex.Pattern;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * Three uppercase letters, such as an ISO 4217 code. The ledger does not consult the JDK's list of
 * currencies, which differs between releases.
 *
 * @param packed five bits for each letter, with A as 1
 */
public record CurrencyCode(int packed) implements Encodable {
  public static final int BYTES = 3;

  private static final int LETTER_BITS = 5;
  private static final Pattern TEXT_FORM = Pattern.compile("[A-Za-z]{3}");

  public CurrencyCode {
    Checks.checkRange("packed currency code", packed, 1, (1 << (BYTES * LETTER_BITS)) - 1);
    for (int index = 0; index < BYTES; index++) {
      Checks.checkRange("letter of a currency code", getLetter(packed, index), 'A', 'Z');
    }
  }

  /** Parses three letters of any case. */
  public static CurrencyCode parse(String text) {
    Checks.checkArgument(
        TEXT_FORM.matcher(text).matches(),
        "currency is \"%s\", expected three letters such as EUR",
        text);
    return decode(new Decoder(Bytes.encodeUtf8(text.toUpperCase(Locale.ROOT))));
  }

  public static CurrencyCode decode(Decoder decoder) {
    int packed = 0;
    for (int index = 0; index < BYTES; index++) {
      int letter = decoder.readByte();
      Checks.checkRange("letter of a currency code", letter, 'A', 'Z');
      packed = (packed << LETTER_BITS) | (letter - 'A' + 1);
    }
    return new CurrencyCode(packed);
  }

  private static int getLetter(int packed, int index) {
    return 'A' - 1 + ((packed >> ((BYTES - 1 - index) * LETTER_BITS)) & ((1 << LETTER_BITS) - 1));
  }

  @Override
  public void encode(Encoder encoder) {
    for (int index = 0; index < BYTES; index++) {
      encoder.writeByte(getLetter(packed, index));
    }
  }

  @Override
  public String toString() {
    return new String(toBytes().toArray(), StandardCharsets.US_ASCII);
  }
}
