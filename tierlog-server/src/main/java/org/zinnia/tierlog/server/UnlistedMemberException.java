package org.zinnia.tierlog.server;

import java.io.IOException;

/** No known configuration has the replica's member id. A later record may add it. */
final class UnlistedMemberException extends IOException {
  private static final long serialVersionUID = 1;

  UnlistedMemberException(IllegalArgumentException cause) {
    super(cause.getMessage(), cause);
  }
}
