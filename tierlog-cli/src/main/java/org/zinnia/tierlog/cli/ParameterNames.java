package org.zinnia.tierlog.cli;

import java.util.LinkedHashMap;
import java.util.Map;
import org.zinnia.tierlog.lab.json.Json;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.core.type.TypeReference;

/** Reads and replaces {@link Parameters} by their names in the genesis file. */
final class ParameterNames {

  private ParameterNames() {}

  static Map<String, Long> toMap(Parameters parameters) {
    return Json.MAPPER.convertValue(
        parameters, new TypeReference<LinkedHashMap<String, Long>>() {});
  }

  /**
   * Returns {@code parameters} with the values of {@code replacements}.
   *
   * @throws IllegalArgumentException if a name is unknown, or a value is out of range
   */
  static Parameters replaceValues(Parameters parameters, Map<String, Long> replacements) {
    Map<String, Long> values = toMap(parameters);
    replacements.forEach(
        (name, value) ->
            Checks.checkArgument(
                values.replace(name, value) != null,
                "unknown parameter %s, expected one of %s",
                name,
                values.keySet()));
    try {
      return Json.MAPPER.convertValue(values, Parameters.class);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(
          e.getCause() == null ? e.getOriginalMessage() : e.getCause().getMessage(), e);
    }
  }
}
