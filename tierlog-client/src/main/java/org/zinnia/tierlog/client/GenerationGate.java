package org.zinnia.tierlog.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.log.StreamId;

/**
 * Holds back bundles of a gateway's payment streams until their writer generation is proven to have
 * started. Replicas would refuse any other bundle for ever, and a liar could keep it until that
 * generation does start. The event loop owns it.
 */
final class GenerationGate {
  private final ClusterAccess cluster;
  private final LogReader reader;
  private long startedGeneration;
  private int cancellationCount;

  /** Completes after the last held bundle, so that bundles keep their order. */
  private CompletableFuture<?> queueTail = CompletableFuture.allOf();

  GenerationGate(ClusterAccess cluster, LogReader reader) {
    this.cluster = cluster;
    this.reader = reader;
  }

  /**
   * Runs {@code sender} for the bundle that starts at {@code firstToken}, or fails without that.
   */
  CompletableFuture<Void> admitBundle(RetryToken firstToken, Runnable sender) {
    int stream = firstToken.id().stream();
    if (!StreamId.isGatewayStream(stream)
        || stream == StreamId.GENERATION_STREAM
        || cluster.getConfiguration().version() < ProtocolVersion.BUNDLE_REVOCATION) {
      sender.run();
      return CompletableFuture.allOf();
    }

    int earlierCancellationCount = cancellationCount;
    CompletableFuture<Void> admission =
        queueTail
            .thenCompose(_ -> checkStarted(firstToken.writerId()))
            .thenRun(
                () -> {
                  if (cancellationCount != earlierCancellationCount) {
                    throw TierlogException.createClosed();
                  }
                  sender.run();
                });
    queueTail = admission.handle((_, _) -> true);
    return admission;
  }

  /** The receipt of a generation's own record saves a read. */
  void onReceipt(Receipt receipt) {
    if (receipt.getId().stream() == StreamId.GENERATION_STREAM) {
      startedGeneration = Math.max(startedGeneration, receipt.getId().sequence() + 1);
    }
  }

  void cancelBundles() {
    cancellationCount++;
  }

  private CompletableFuture<Void> checkStarted(long generation) {
    if (generation >= 0 && generation <= startedGeneration) {
      return CompletableFuture.allOf();
    }
    return reader
        .proveFreshness()
        .thenCompose(_ -> reader.getNextSequences(List.of(StreamId.GENERATION_STREAM)))
        .thenAccept(
            sequences -> {
              startedGeneration = sequences.getFirst();
              Checks.checkRange(
                  "writer id on a gateway stream, which is a writer generation,",
                  generation,
                  0,
                  startedGeneration);
            });
  }
}
