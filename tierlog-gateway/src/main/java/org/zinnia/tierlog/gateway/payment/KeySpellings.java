package org.zinnia.tierlog.gateway.payment;

import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/**
 * A UUID in any letter case is one idempotency key, and any other key is case-sensitive. A key
 * table has the spelling of the first request, or its {@link #foldMixedCase lower case}, so a
 * look-up tries each.
 */
public final class KeySpellings {
  private static final int UUID_LENGTH = 36;

  private KeySpellings() {}

  /**
   * Returns the spellings under which {@code key} may be stored. {@code key} is first, because
   * earlier releases may have paid each spelling.
   */
  public static List<String> listSpellings(String key) {
    if (!isUuid(key)) {
      return List.of(key);
    }
    String lowerCase = key.toLowerCase(Locale.ROOT);
    String upperCase = key.toUpperCase(Locale.ROOT);
    if (key.equals(lowerCase)) {
      return key.equals(upperCase) ? List.of(key) : List.of(key, upperCase);
    }
    return key.equals(upperCase) ? List.of(key, lowerCase) : List.of(key, lowerCase, upperCase);
  }

  /**
   * Returns the spelling under which a table stores the {@code key} of an encrypted record, since
   * no look-up can try every mixed case. A plain record keeps its spelling, because a gateway of
   * release 0.5.0 may still read the table.
   */
  static String foldMixedCase(String key) {
    return isUuid(key) && !key.equals(key.toUpperCase(Locale.ROOT))
        ? key.toLowerCase(Locale.ROOT)
        : key;
  }

  private static boolean isUuid(String key) {
    boolean isUuid = key.length() == UUID_LENGTH;
    for (int i = 0; isUuid && i < UUID_LENGTH; i++) {
      boolean isSeparator = i == 8 || i == 13 || i == 18 || i == 23;
      isUuid = isSeparator ? key.charAt(i) == '-' : HexFormat.isHexDigit(key.charAt(i));
    }
    return isUuid;
  }
}
