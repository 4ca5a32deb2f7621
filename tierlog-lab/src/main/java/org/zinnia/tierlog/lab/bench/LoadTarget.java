package org.zinnia.tierlog.lab.bench;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.RetryToken;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** What the sender needs from the members' clients. No method blocks. */
interface LoadTarget {
  /**
   * An instruction that a client has accepted, and resends until it is saved.
   *
   * @param index completes once the client has verified the receipt
   */
  record Accepted(RetryToken token, CompletableFuture<Long> index) {}

  /** Submits a new instruction. Returns null if the member's client has no room for it. */
  @Nullable Accepted submitInstruction(int member, Bytes payload);

  /** Submits an instruction again, through another replica. Returns null if there is no room. */
  @Nullable Accepted retryInstruction(RetryToken token, Bytes payload);
}
