package org.zinnia.tierlog.client;

import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The log has committed a nonce below the client's floor, so a recovery plan has discarded blocks
 * that the client has seen. Its reads would go backwards. Connect a new client.
 */
public final class DiscardedFloorException extends TierlogException {
  private static final long serialVersionUID = 1;

  DiscardedFloorException(long floor, long logSize) {
    super(
        "a recovery plan has discarded blocks that this client has seen: its floor is %d, but the log size is %d. Restart the client"
            .formatted(floor, logSize));
  }

  static Optional<DiscardedFloorException> findIn(Throwable error) {
    return Stream.iterate(error, Objects::nonNull, Throwable::getCause)
        .filter(DiscardedFloorException.class::isInstance)
        .map(DiscardedFloorException.class::cast)
        .findFirst();
  }
}
