package org.zinnia.tierlog.protocol.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * What the genesis or a governance record fixes for the application, from {@link
 * ProtocolVersion#APPLICATIONS}.
 *
 * @param settings text that only the application interprets. It is printable ASCII, so that members
 *     can read what they sign without the application's code.
 * @param jarSha256 the hash of the application's jar, or null for the built-in ledger
 * @param retroactive whether its governance record also applies it to every block whose execution
 *     is not certified yet. That replaces an application which has stopped execution.
 */
public record ApplicationSpec(
    Map<String, String> settings,
    @JsonSetter(nulls = Nulls.SET) @Nullable Hash jarSha256,
    @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean retroactive)
    implements Encodable {
  private static final int MAX_SETTING_COUNT = 1024;
  private static final int MAX_TEXT_BYTES = 1024;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_.-]{1,64}");
  private static final Pattern VALUE = Pattern.compile("\\p{Print}{1," + MAX_TEXT_BYTES + "}");

  /**
   * The one setting that replicas check. It says what every plain transfer has moved, so offline
   * verifiers depend on it, and no record may change it.
   */
  public static final String DEFAULT_CURRENCY = "default_currency";

  /**
   * The application id of a bundle that names none. See {@link Configuration#computeApplicationId}.
   */
  public static final long UNNAMED_ID = 0;

  public static final ApplicationSpec DEFAULT = new ApplicationSpec(Map.of());

  public ApplicationSpec {
    Checks.checkRange("number of application settings", settings.size(), 0, MAX_SETTING_COUNT);
    settings = Collections.unmodifiableSortedMap(new TreeMap<>(settings));
    settings.forEach(
        (name, value) -> {
          Checks.checkArgument(
              NAME.matcher(name).matches(),
              "the name of an application setting does not match %s",
              NAME.pattern());
          Checks.checkArgument(
              VALUE.matcher(value).matches(),
              "application setting %s must have 1 to %d printable ASCII characters",
              name,
              MAX_TEXT_BYTES);
        });
  }

  /** Creates a spec of the built-in ledger. */
  public ApplicationSpec(Map<String, String> settings) {
    this(settings, null, false);
  }

  static ApplicationSpec decode(Decoder decoder) {
    ApplicationSpec extended =
        decoder.readExtension(
            in -> {
              Hash jarSha256 = in.readOptional(Hash::decode);
              boolean retroactive = in.readBoolean();
              return new ApplicationSpec(decodeSettings(in), jarSha256, retroactive);
            });
    Checks.checkArgument(
        extended == null || extended.hasExtension(), "the application's extension is empty");
    return extended == null ? new ApplicationSpec(decodeSettings(decoder)) : extended;
  }

  /** Returns the valid {@link #DEFAULT_CURRENCY} of the built-in ledger in upper case, or null. */
  public @Nullable String findDefaultCurrency() {
    String code = settings.getOrDefault(DEFAULT_CURRENCY, "");
    return jarSha256 == null && code.matches("[A-Za-z]{3}") ? code.toUpperCase(Locale.ROOT) : null;
  }

  /** Names the application for an operator. */
  public String formatJar() {
    return jarSha256 == null ? "the built-in ledger" : "the jar with SHA-256 " + jarSha256.toHex();
  }

  private boolean hasExtension() {
    return jarSha256 != null || retroactive;
  }

  private static Map<String, String> decodeSettings(Decoder decoder) {
    NavigableMap<String, String> settings = new TreeMap<>();
    for (int count = decoder.readLength("setting count", MAX_SETTING_COUNT); count > 0; count--) {
      String name = decoder.readString(MAX_TEXT_BYTES);
      Checks.checkArgument(
          settings.ceilingKey(name) == null, "the setting names are not in ascending order");
      settings.put(name, decoder.readString(MAX_TEXT_BYTES));
    }
    return settings;
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeExtension(
        hasExtension() ? this : null,
        (out, _) -> out.writeOptional(jarSha256).writeBoolean(retroactive));
    encoder.writeList(
        settings.entrySet(),
        (out, setting) -> out.writeString(setting.getKey()).writeString(setting.getValue()));
  }
}
