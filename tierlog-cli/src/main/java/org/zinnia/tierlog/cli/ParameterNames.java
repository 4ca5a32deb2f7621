package org.zinnia.tierlog.cli;

import java.util.LinkedHashMap;
import java.util.Map;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.json.Json;
import org.zinnia.tierlog.protocol.json.JsonErrors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.type.TypeReference;

/** Reads and replaces {@link Parameters} by their names in the genesis file. */
final class ParameterNames {

  /** The genesis file omits it if all history is kept. On the command line that is the value 0. */
  private static final String RETENTION = "retention_s";

  private ParameterNames() {}

  static Map<String, Object> toMap(Parameters parameters) {
    Map<String, Object> values =
        Json.MAPPER.convertValue(parameters, new TypeReference<LinkedHashMap<String, Object>>() {});
    values.putIfAbsent(RETENTION, 0L);
    return values;
  }

  /**
   * Returns {@code parameters} with the values of {@code replacements}.
   *
   * @throws IllegalArgumentException if a name is unknown, or a value is out of range
   */
  static Parameters replaceValues(Parameters parameters, Map<String, String> replacements) {
    Map<String, Object> values = toMap(parameters);
    replacements.forEach(
        (name, value) -> {
          Object current = values.get(name);
          Checks.checkArgument(
              current != null, "unknown parameter %s, expected one of %s", name, values.keySet());
          Checks.checkArgument(
              current instanceof String || value.matches("[0-9]{1,18}"),
              "parameter %s is \"%s\", expected a non-negative integer",
              name,
              value);
          values.put(name, current instanceof String ? value : Long.valueOf(value));
        });
    values.remove(RETENTION, 0L);
    try {
      return Json.MAPPER.convertValue(values, Parameters.class);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(JsonErrors.describeError(e), e);
    }
  }
}
