package org.zinnia.tierlog.protocol.cluster;

import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * What the genesis or a governance record fixes for the application, from {@link
 * ProtocolVersion#APPLICATIONS}.
 *
 * @param settings text that only the application interprets. It is printable ASCII, so that members
 *     can read what they sign without the application's code.
 */
public record ApplicationSpec(Map<String, String> settings) implements Encodable {
  private static final int MAX_SETTING_COUNT = 1024;
  private static final int MAX_TEXT_BYTES = 1024;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_.-]{1,64}");
  private static final Pattern VALUE = Pattern.compile("\\p{Print}{1," + MAX_TEXT_BYTES + "}");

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

  static ApplicationSpec decode(Decoder decoder) {
    NavigableMap<String, String> settings = new TreeMap<>();
    for (int count = decoder.readLength("setting count", MAX_SETTING_COUNT); count > 0; count--) {
      String name = decoder.readString(MAX_TEXT_BYTES);
      Checks.checkArgument(
          settings.ceilingKey(name) == null, "the setting names are not in ascending order");
      settings.put(name, decoder.readString(MAX_TEXT_BYTES));
    }
    return new ApplicationSpec(settings);
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeList(
        settings.entrySet(),
        (out, setting) -> out.writeString(setting.getKey()).writeString(setting.getValue()));
  }
}
