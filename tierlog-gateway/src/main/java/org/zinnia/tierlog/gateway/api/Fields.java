package org.zinnia.tierlog.gateway.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.Times;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** Parses the fields of a request. Each error names its field. */
public final class Fields {
  private Fields() {}

  /** Parses each element of the list {@code name}, which counts as empty if it is absent. */
  public static <T, R> List<R> parseElements(
      String name, @Nullable List<T> elements, Function<T, R> parser) {
    List<R> parsed = new ArrayList<>();
    for (T element : Objects.requireNonNullElse(elements, List.<T>of())) {
      Checks.checkArgument(element != null, "field %s contains null", name);
      try {
        parsed.add(parser.apply(element));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(name + "[" + parsed.size() + "]: " + e.getMessage(), e);
      }
    }
    return parsed;
  }

  public static <T> T parseField(String name, @Nullable String text, Function<String, T> parser) {
    String present = requireField(name, text);
    try {
      return parser.apply(present);
    } catch (IllegalArgumentException | DecodeException e) {
      throw new IllegalArgumentException("field " + name + ": " + e.getMessage(), e);
    }
  }

  static <T> T requireField(String name, @Nullable T value) {
    if (value == null) {
      throw new IllegalArgumentException("field " + name + " is missing");
    }
    return value;
  }

  static AccountId parseAccount(String name, @Nullable String text) {
    return parseField(name, text, AccountId::parse);
  }

  static CurrencyCode parseCurrency(@Nullable String text) {
    return parseField("currency", text, CurrencyCode::parse);
  }

  static long parseExpiryMs(@Nullable String text) {
    return text == null ? Transfer.NO_EXPIRY : Times.parseTimeMs("field expires_at", text);
  }
}
