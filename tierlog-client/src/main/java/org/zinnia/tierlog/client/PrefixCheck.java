package org.zinnia.tierlog.client;

import io.grpc.Status;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.api.RangeResponse;
import org.zinnia.tierlog.protocol.api.ReadRangeRequest;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.BlockSlice;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/**
 * Checks that a certificate is of the present log, where its signatures and its term do not show
 * that: a plan of release 0.2.0 left two logs in term 0, and retired keys can sign anything in
 * their epoch. The replica must then prove the certificate's log to be a prefix of one that is
 * beyond such doubt. The event loop owns it.
 */
final class PrefixCheck {
  private final ClusterAccess cluster;

  /** The earliest timestamp of a checkpoint that has committed a nonce of this client. */
  private long freshTimestampMs = Long.MAX_VALUE;

  PrefixCheck(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  void onFreshCommit(Checkpoint checkpoint) {
    freshTimestampMs = Math.min(freshTimestampMs, checkpoint.timestampMs());
  }

  /**
   * Completes once {@code order}, whose signatures have been verified, is known to be of this log.
   */
  CompletableFuture<Void> verifyLog(int replica, OrderCertificate order) {
    if (!needsProof(order)) {
      return CompletableFuture.allOf();
    }
    CompletableFuture<Void> reference =
        findTermlessEndMs() == Long.MAX_VALUE
            ? cluster.acquireLease(replica)
            : CompletableFuture.allOf();
    return reference.thenCompose(
        _ ->
            needsProof(order)
                ? provePrefix(replica, order.checkpoint())
                : CompletableFuture.allOf());
  }

  /** A prefix proves no state and no reply, so those need a certificate with current signers. */
  void checkSigners(OrderCertificate order) {
    if (!cluster.getEpochs().hasCurrentSigners(order)) {
      throw createStaleFailure(order);
    }
  }

  private boolean needsProof(OrderCertificate order) {
    return !cluster.getEpochs().hasCurrentSigners(order)
        || (order.certificate().getView().getTerm() == 0
            && order.checkpoint().timestampMs() < findTermlessEndMs());
  }

  /**
   * Returns a time after every plan without a term. No replica that serves this client carries one
   * out, and none did under {@link ProtocolVersion#PLAN_TERMS}.
   */
  private long findTermlessEndMs() {
    EpochChain epochs = cluster.getEpochs().copy();
    Epoch latest = epochs.getLatestEpoch();
    if (latest.getGenesis().protocolVersion() >= ProtocolVersion.PLAN_TERMS) {
      return 0;
    }
    return epochs.getBoundaries(latest.getNumber()).stream()
        .map(OrderCertificate::checkpoint)
        .filter(
            boundary ->
                boundary.listProposals().stream()
                    .anyMatch(
                        proposal ->
                            Objects.equals(proposal.protocolVersion(), ProtocolVersion.PLAN_TERMS)))
        .findFirst()
        .map(boundary -> Math.min(boundary.timestampMs(), freshTimestampMs))
        .orElse(freshTimestampMs);
  }

  /** The left siblings of the next block are the peaks of the log that ends before it. */
  private CompletableFuture<Void> provePrefix(int replica, Checkpoint earlier) {
    ReadRangeRequest request =
        ReadRangeRequest.newBuilder().setFirstIndex(earlier.logSize()).setMaxCount(1).build();
    return cluster
        .getConnections()
        .callUnary(replica, LogGrpc.getReadRangeMethod(), request, cluster.getStallTimeoutMs())
        .thenCompose(
            response ->
                cluster
                    .verifySignatures(replica, response.getOrderCertificate())
                    .thenAccept(
                        order -> {
                          if (needsProof(order)) {
                            throw createStaleFailure(order);
                          }
                          InvalidProofException.checkProof(
                              computePrefixRoot(response, order.checkpoint())
                                  .equals(earlier.logRoot()),
                              "the checkpoint at height %d is of another log, such as one that a recovery plan has discarded",
                              earlier.height());
                        }));
  }

  private static Hash computePrefixRoot(RangeResponse response, Checkpoint later) {
    if (response.getSlicesCount() == 0) {
      return later.logRoot();
    }
    BlockSlice slice = WireBytes.decodeField(response.getSlices(0), BlockSlice::decode);
    var _ = slice.verify(later);
    return slice.blockPath().getPreviousAccumulator().computeRoot();
  }

  /** A correct replica that lags has only such certificates. */
  private static RuntimeException createStaleFailure(OrderCertificate order) {
    return Status.UNAVAILABLE
        .withDescription(
            "the answer is stale: the certificate of height %d is too old to show which log it is of"
                .formatted(order.checkpoint().height()))
        .asRuntimeException();
  }
}
