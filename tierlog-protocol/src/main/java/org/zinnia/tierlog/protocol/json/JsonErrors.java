package org.zinnia.tierlog.protocol.json;

import java.util.Arrays;
import java.util.Collection;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.exc.InputCoercionException;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.databind.exc.InvalidNullException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;

/** Describes a parser's exception by the line or field of the file, without any Java name. */
public final class JsonErrors {
  private JsonErrors() {}

  /** Returns the location and the cause, such as {@code /members/2/name: missing or null}. */
  public static String describeError(JacksonException error) {
    if (!error.getPath().isEmpty()) {
      return error.getPath().stream()
          .map(step -> step.getIndex() < 0 ? step.getPropertyName() : "" + step.getIndex())
          .collect(Collectors.joining("/", "/", ": " + describeCause(error)));
    }
    int line = error.getLocation() == null ? 0 : error.getLocation().getLineNr();
    return (line < 1 ? "" : "line " + line + ": ") + describeCause(error);
  }

  /** A syntax error quotes no input, since the file may be a private key given by mistake. */
  public static String describeCause(JacksonException error) {
    if (error.getCause() instanceof IllegalArgumentException invalid) {
      return String.valueOf(invalid.getMessage());
    }
    return switch (error) {
      case UnrecognizedPropertyException unknown ->
          "unknown key, expected one of " + unknown.getKnownPropertyIds();
      case InvalidNullException _ -> "missing or null";
      case MismatchedInputException mismatch ->
          "expected " + describeType(mismatch.getTargetType());
      case InputCoercionException _ -> "the number is out of range";
      case StreamConstraintsException _ -> "a value exceeds the limit on length or nesting depth";
      case UnexpectedEndOfInputException _ -> "the file ends inside a value";
      // Jackson has no exception type for a repeated key.
      default ->
          error.getOriginalMessage().startsWith("Duplicate")
              ? error.getOriginalMessage()
              : "malformed JSON";
    };
  }

  private static String describeType(@Nullable Class<?> type) {
    if (type == null) {
      return "a value of another type";
    }
    if (type.isArray() || Collection.class.isAssignableFrom(type)) {
      return "a JSON list";
    }
    if (type.isEnum()) {
      return "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT);
    }
    return switch (type.getSimpleName()) {
      case "int", "long", "Integer", "Long" -> "an integer";
      case "double", "Double" -> "a number";
      case "boolean", "Boolean" -> "true or false";
      case "String" -> "a string";
      default -> "one JSON object";
    };
  }
}
