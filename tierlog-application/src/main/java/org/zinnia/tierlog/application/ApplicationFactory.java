package org.zinnia.tierlog.application;

import org.jspecify.annotations.Nullable;

/** The entry point of an application. */
@FunctionalInterface
public interface ApplicationFactory {
  /**
   * Returns the rules under {@code configuration}. It must accept every configuration: one that the
   * log has recorded cannot be refused, so an exception stops execution.
   */
  Application createApplication(ApplicationConfiguration configuration);

  /**
   * Validates a genesis or a proposal before members sign it. Execution never calls it.
   *
   * @param current the configuration that {@code proposed} replaces, or null for a genesis
   * @throws IllegalArgumentException with a message for the operator
   */
  default void checkConfiguration(
      @Nullable ApplicationConfiguration current, ApplicationConfiguration proposed) {}
}
