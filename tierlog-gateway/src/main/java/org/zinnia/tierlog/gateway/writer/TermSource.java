package org.zinnia.tierlog.gateway.writer;

import java.util.concurrent.CompletableFuture;

/** Names the writer that a gateway's requests use. Thread-safe. */
public interface TermSource {
  /** Completes when this gateway is the writer, or has reached a writer that accepts payments. */
  CompletableFuture<WriterElection.Term> getTerm();

  /** Completes when the gateway starts no further term, and fails if its key table is unusable. */
  CompletableFuture<Void> getTermination();
}
