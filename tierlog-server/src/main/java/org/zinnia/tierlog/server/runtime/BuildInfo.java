package org.zinnia.tierlog.server.runtime;

import java.util.Objects;

/** Describes the running build. */
public final class BuildInfo {
  private BuildInfo() {}

  /** Returns the version in the jar's manifest, or "unpackaged" for classes outside a jar. */
  public static String getVersion() {
    return Objects.requireNonNullElse(
        BuildInfo.class.getPackage().getImplementationVersion(), "unpackaged");
  }
}
