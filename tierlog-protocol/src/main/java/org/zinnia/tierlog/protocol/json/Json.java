package org.zinnia.tierlog.protocol.json;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.SmallFiles;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.exc.ValueInstantiationException;
import tools.jackson.databind.json.JsonMapper;

/** Maps records to JSON with snake_case fields. Reading rejects unknown and repeated fields. */
public final class Json {
  public static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private static final int MAX_FILE_BYTES = 16 << 20;

  private Json() {}

  /** Returns {@code value} as indented JSON. */
  public static String formatDocument(Object value) {
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value);
  }

  /**
   * Reads a file of at most 16 MiB.
   *
   * @throws IllegalArgumentException with the file, line and field, if the content is invalid
   */
  public static <T> T readFile(Path file, Class<T> type) throws IOException {
    try {
      T value = MAPPER.readValue(SmallFiles.readBytes(file, "JSON file", MAX_FILE_BYTES), type);
      Checks.checkArgument(value != null, "%s: the document is null", file);
      return value;
    } catch (JacksonException e) {
      throw new IllegalArgumentException(file + describeLocation(e) + ": " + describeCause(e), e);
    }
  }

  /** Replaces {@code file} atomically, so that another process never reads a part of it. */
  public static void writeFile(Path file, Object value) throws IOException {
    Path temporary = file.resolveSibling(file.getFileName() + "." + ProcessHandle.current().pid());
    Files.writeString(temporary, formatDocument(value) + "\n");
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static String describeLocation(JacksonException exception) {
    if (exception instanceof ValueInstantiationException && exception.getPath().isEmpty()) {
      // The document as a whole was rejected. Its last line would mislead; the cause names the
      // field.
      return "";
    }
    TokenStreamLocation location = exception.getLocation();
    String line =
        location == null || location.getLineNr() < 1 ? "" : ", line " + location.getLineNr();
    StringBuilder field = new StringBuilder();
    for (JacksonException.Reference step : exception.getPath()) {
      String name = step.getPropertyName();
      field.append(
          name == null ? "[" + step.getIndex() + "]" : field.isEmpty() ? name : "." + name);
    }
    return field.isEmpty() ? line : line + ", field " + field;
  }

  private static String describeCause(JacksonException exception) {
    if (exception instanceof UnrecognizedPropertyException unknown) {
      return "unknown field, expected one of " + unknown.getKnownPropertyIds();
    }

    return JsonErrors.describeCause(exception);
  }
}
