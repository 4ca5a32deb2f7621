package org.zinnia.tierlog.gateway.access;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a connection proves about its caller. */
sealed interface Identity {
  /**
   * An authenticated caller.
   *
   * @param defaultRole its role if the roles file lists none of {@code names}
   */
  record Known(
      List<CallerNames.Name> names, List<CallerNames.Name> issuerNames, @Nullable Role defaultRole)
      implements Identity {}

  /** A caller that has no role, whatever the roles file lists. */
  record Unknown(String reason) implements Identity {}
}
