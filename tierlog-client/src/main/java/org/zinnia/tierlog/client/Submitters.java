package org.zinnia.tierlog.client;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client's two {@link Submitter}s, which send new bundles and retries through different replicas.
 * The event loop owns it.
 */
final class Submitters {
  private final ClusterAccess cluster;

  // Each is created on first use, when the ranking reflects what connecting has shown.
  private @Nullable Submitter submitter;
  private @Nullable Submitter retrySubmitter;

  Submitters(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  void sendBundle(PendingBundle bundle) {
    bundle.setFirstSendTime(cluster.getLease().readClocks());
    sendCallersBundle(bundle);
  }

  /** Like {@link #sendBundle}, for a token that the caller may have used before. */
  void sendCallersBundle(PendingBundle bundle) {
    if (submitter == null) {
      submitter = new Submitter(cluster, cluster.getCredentials().member());
    }
    submitter.submitBundle(bundle);
  }

  void sendRetry(PendingBundle bundle) {
    int excluded =
        submitter == null
            ? cluster.getCredentials().member()
            : submitter.getFailover().getReplica();
    if (retrySubmitter == null) {
      retrySubmitter = new Submitter(cluster, selectOtherReplica(excluded));
    } else if (retrySubmitter.getFailover().getReplica() == excluded) {
      retrySubmitter.getFailover().setPreferredReplica(selectOtherReplica(excluded));
    }
    retrySubmitter.submitBundle(bundle);
  }

  /** Fails the pending bundles. A later bundle gets a new submitter. */
  void close() {
    Stream.of(submitter, retrySubmitter).filter(Objects::nonNull).forEach(Submitter::close);
    submitter = null;
    retrySubmitter = null;
  }

  private int selectOtherReplica(int excluded) {
    return cluster.getRanking().rankReplicas(ClusterAccess.getNowMs()).stream()
        .filter(replica -> replica != excluded)
        .findFirst()
        .orElseThrow();
  }
}
