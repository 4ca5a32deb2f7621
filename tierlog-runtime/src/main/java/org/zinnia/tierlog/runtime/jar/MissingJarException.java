package org.zinnia.tierlog.runtime.jar;

import java.nio.file.Path;
import java.util.List;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** A pinned jar is not installed. */
public final class MissingJarException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  private final transient Hash jarSha256;

  MissingJarException(Hash jarSha256, Path directory, List<String> otherJars) {
    super(
        "the cluster pins the application jar with SHA-256 %s, but %s has %s"
            .formatted(
                jarSha256.toHex(),
                directory,
                otherJars.isEmpty() ? "no readable jar" : "only " + String.join(", ", otherJars)));
    this.jarSha256 = jarSha256;
  }

  public Hash getJarSha256() {
    return jarSha256;
  }
}
