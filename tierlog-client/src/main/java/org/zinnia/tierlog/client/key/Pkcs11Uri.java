package org.zinnia.tierlog.client.key;

import com.google.common.base.Splitter;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.zinnia.tierlog.protocol.Checks;

/** The attributes of RFC 7512 that locate a key pair: its token's label, and its own. */
record Pkcs11Uri(String tokenLabel, String objectLabel, Path modulePath, Path pinFile) {
  private static final Pattern PARTS = Pattern.compile("(?i:pkcs11):([^?\\v]+)\\?(\\V+)");
  private static final Set<String> NAMES = Set.of("token", "object", "module-path", "pin-source");

  /** The error does not quote {@code text}, which may hold a PIN by mistake. */
  static Pkcs11Uri parse(String text) {
    Matcher parts = PARTS.matcher(text);
    Map<String, String> values = new HashMap<>();
    boolean isValid = parts.matches();
    if (isValid) {
      for (String attribute :
          Splitter.onPattern("[;&]").split(parts.group(1) + ";" + parts.group(2))) {
        List<String> pair = Splitter.on('=').limit(2).splitToList(attribute);
        isValid &=
            pair.size() == 2
                && values.put(
                        pair.getFirst(),
                        URLDecoder.decode(
                            pair.getLast().replace("+", "%2B"), StandardCharsets.UTF_8))
                    == null;
      }
    }
    Checks.checkArgument(
        isValid && values.keySet().equals(NAMES),
        "the PKCS #11 URI is invalid, expected pkcs11:token=LABEL;object=LABEL?module-path=LIBRARY&pin-source=FILE");
    Function<String, String> getValue = name -> Objects.requireNonNull(values.get(name));
    Pkcs11Uri uri =
        new Pkcs11Uri(
            getValue.apply("token"),
            getValue.apply("object"),
            Path.of(getValue.apply("module-path")),
            Path.of(getValue.apply("pin-source").replaceFirst("^file:", "")));
    Checks.checkArgument(
        uri.modulePath.isAbsolute() && uri.pinFile.isAbsolute(),
        "module-path and pin-source of the PKCS #11 URI must be absolute paths");
    return uri;
  }
}
