package org.zinnia.tierlog.server.api;

import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.api.SubmitResult;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.proof.RunProof;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/**
 * A verified bundle of a Submit call that has no result yet. It does not hold the bundle's bytes.
 * The submit thread owns it.
 */
final class Submission {
  private final SubmitCall call;
  private final long requestId;
  private final long cost;
  private final BundleHeader header;
  private @Nullable Future<?> lookUp;

  Submission(SubmitCall call, long requestId, long cost, BundleHeader header) {
    this.call = call;
    this.requestId = requestId;
    this.cost = cost;
    this.header = header;
  }

  SubmitCall getCall() {
    return call;
  }

  long getCost() {
    return cost;
  }

  BundleHeader getHeader() {
    return header;
  }

  /** Records the read that searches the store for a bundle that was ordered earlier. */
  void setLookUp(Future<?> task) {
    lookUp = task;
  }

  void cancelLookUp() {
    if (lookUp != null) {
      lookUp.cancel(true);
    }
  }

  SubmitResult createOrdered(RunProof proof) {
    return SubmitResult.newBuilder()
        .setRequestId(requestId)
        .setOrdered(WireBytes.encodeField(proof))
        .build();
  }

  SubmitResult createSuperseded() {
    return SubmitResult.newBuilder()
        .setRequestId(requestId)
        .setSuperseded(SubmitResult.Superseded.getDefaultInstance())
        .build();
  }

  SubmitResult createRefused(String cause, int retryAfterMs) {
    return SubmitResult.newBuilder()
        .setRequestId(requestId)
        .setRefused(SubmitResult.Refused.newBuilder().setCause(cause).setRetryAfterMs(retryAfterMs))
        .build();
  }
}
