package org.zinnia.tierlog.gateway.writer;

import java.util.concurrent.CompletableFuture;

/** Names the writer that a gateway's requests use. Thread-safe. */
public interface WriterSource {
  /** The local or remote writer of one generation. */
  record Writer(long generation, PaymentStore store) {}

  /** Completes when this gateway is the writer, or has reached a writer that accepts payments. */
  CompletableFuture<Writer> getWriter();

  /** Completes when the gateway has resigned, and fails if its key table is unusable. */
  CompletableFuture<Void> getTermination();
}
