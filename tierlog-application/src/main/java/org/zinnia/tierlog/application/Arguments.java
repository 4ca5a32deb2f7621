package org.zinnia.tierlog.application;

import java.util.regex.Pattern;

/** Argument checks. This module has no dependency that could supply them. */
final class Arguments {
  /** Names reach terminals, URLs and JSON, where these characters need no escaping. */
  private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_]{0,63}");

  private Arguments() {}

  static void checkRange(String parameter, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          parameter + " is " + value + ", expected " + minimum + " to " + maximum);
    }
  }

  static void checkName(String parameter, String value) {
    if (!NAME.matcher(value).matches()) {
      throw new IllegalArgumentException(
          parameter + " is \"" + value + "\", expected a match of " + NAME.pattern());
    }
  }
}
