package org.zinnia.tierlog.client;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.zinnia.tierlog.protocol.PrintableText;

/** Why a client stops using a replica. */
record ReplicaFailure(Kind kind, String cause) {
  enum Kind {
    /** The connection failed, or the replica said that it cannot serve. */
    UNAVAILABLE,
    /**
     * The replica made no progress: it may be paused, cut off or lying, or the log may be stalled.
     */
    STALLED,
    /** The replica gave an answer that no correct replica gives. */
    INVALID
  }

  ReplicaFailure {
    cause = PrintableText.escapeLine(cause);
  }

  /** Classifies the failure of a call, or of the verification of its answer. */
  static ReplicaFailure fromError(Throwable error) {
    return switch (error) {
      case CompletionException e when e.getCause() != null -> fromError(e.getCause());
      case StatusRuntimeException e -> fromStatus(e.getStatus());
      default ->
          new ReplicaFailure(Kind.INVALID, Objects.toString(error.getMessage(), error.toString()));
    };
  }

  static ReplicaFailure fromStatus(Status status) {
    Throwable rootCause = status.getCause();
    while (rootCause != null && rootCause.getCause() != null) {
      rootCause = rootCause.getCause();
    }
    String detail = rootCause == null ? status.getDescription() : rootCause.getMessage();
    return new ReplicaFailure(
        status.getCode() == Status.Code.DEADLINE_EXCEEDED ? Kind.STALLED : Kind.UNAVAILABLE,
        status.getCode() + (detail == null ? "" : ": " + detail));
  }

  static ReplicaFailure createStall(long timeoutMs) {
    return new ReplicaFailure(Kind.STALLED, "no progress for " + timeoutMs + " ms");
  }
}
