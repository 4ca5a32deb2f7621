package org.zinnia.tierlog.gateway.access;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.JsonFormat;

/** The content of a roles file. */
record CallerRoles(Map<String, Role> rolesByNormalizedName) {
  record Document(Map<String, String> callers) {}

  private static final JsonFormat<Document> FORMAT =
      new JsonFormat<>("--roles", Document.class, 1, ReloadedFiles.MAX_FILE_BYTES);

  static CallerRoles readFile(Path file) throws IOException {
    Map<String, String> callers = FORMAT.read(file).callers();
    Map<String, Role> roles = new HashMap<>();
    try {
      callers.forEach(
          (name, roleName) -> {
            Optional<Role> role = Role.findByName(roleName);
            Checks.checkArgument(
                role.isPresent(),
                "caller \"%s\" has the role \"%s\", expected monitor, read or pay",
                name,
                roleName);
            Checks.checkArgument(
                roles.put(CallerNames.normalizeName(name), role.orElseThrow()) == null,
                "caller \"%s\" is listed twice",
                name);
          });
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("--roles " + file + ": " + e.getMessage(), e);
    }
    return new CallerRoles(Map.copyOf(roles));
  }

  /** Returns the least of the roles that {@code normalizedNames} have. */
  Optional<Role> findRole(List<String> normalizedNames) {
    return normalizedNames.stream()
        .map(rolesByNormalizedName::get)
        .filter(Objects::nonNull)
        .min(Comparator.naturalOrder());
  }

  boolean listsName(CallerNames.Name name) {
    return rolesByNormalizedName.containsKey(name.normalized());
  }

  boolean listsCertificate() {
    return rolesByNormalizedName.keySet().stream().anyMatch(name -> !name.startsWith("UID:"));
  }
}
