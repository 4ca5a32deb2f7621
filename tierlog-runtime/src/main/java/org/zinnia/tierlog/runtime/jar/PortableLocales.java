package org.zinnia.tierlog.runtime.jar;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.Checks;

/**
 * What a jar calls in place of the JDK's sources of locales; see {@link LocaleRewriter}. Each
 * method throws {@link IllegalArgumentException} for a locale whose data depend on the runtime.
 */
public final class PortableLocales {
  private static final List<Locale> LOCALES = List.of(Locale.ROOT, Locale.ENGLISH, Locale.US);

  private PortableLocales() {}

  public static Locale checkLocale(Locale locale) {
    Checks.checkArgument(
        LOCALES.contains(locale),
        "an application cannot use the locale %s, expected ROOT, ENGLISH or US",
        locale);
    return locale;
  }

  /** Replaces {@code DecimalStyle.getAvailableLocales}. */
  public static Set<Locale> getAvailableLocaleSet() {
    return new LinkedHashSet<>(LOCALES);
  }

  // The following names are those of the methods that they replace.

  public static Locale of(String language) {
    return of(language, "", "");
  }

  public static Locale of(String language, String country) {
    return of(language, country, "");
  }

  public static Locale of(String language, String country, String variant) {
    return checkLocale(Locale.of(language, country, variant));
  }

  public static Locale forLanguageTag(String languageTag) {
    return checkLocale(Locale.forLanguageTag(languageTag));
  }

  public static Locale build(Locale.Builder builder) {
    return checkLocale(builder.build());
  }

  public static Locale[] getAvailableLocales() {
    return LOCALES.toArray(Locale[]::new);
  }

  public static Stream<Locale> availableLocales() {
    return LOCALES.stream();
  }
}
