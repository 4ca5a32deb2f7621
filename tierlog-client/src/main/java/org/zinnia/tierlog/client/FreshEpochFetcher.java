package org.zinnia.tierlog.client;

import io.grpc.ManagedChannel;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.api.ProveFreshnessRequest;
import org.zinnia.tierlog.protocol.api.ProveFreshnessResponse;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/**
 * Extends an {@link EpochChain} to the current epoch, for a caller without a client key. Replicas
 * that hold a discarded log can answer, but cannot commit a nonce, so only that counts as proof.
 */
public final class FreshEpochFetcher {
  private static final System.Logger LOGGER = System.getLogger(FreshEpochFetcher.class.getName());

  /** Replicas that have just started answer before they vote. */
  private static final long MIN_TIMEOUT_MS = 10_000;

  /** A call that fails after this long was not refused: its replica has waited for a commit. */
  private static final long MIN_COMMIT_WAIT_MS = 5_000;

  /** Such calls are repeated for long enough to replace several leaders. */
  private static final long COMMIT_WAIT_IN_BLOCK_TIMEOUTS = 4;

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int MAX_CONCURRENT_CALLS = 16;

  private FreshEpochFetcher() {}

  /**
   * Blocks, and returns whether the log of {@code epochs} has committed a nonce during the call.
   */
  public static boolean fetchCurrent(EpochChain epochs) {
    return fetchCheckpoint(epochs).isPresent();
  }

  /** Like {@link #fetchCurrent}, but returns the checkpoint that certifies the nonce. */
  public static Optional<Checkpoint> fetchCheckpoint(EpochChain epochs) {
    if (!BoundaryFetcher.fetchLatest(epochs)) {
      return Optional.empty();
    }
    Epoch knownEpoch = epochs.getLatestEpoch();
    Nonce nonce = Nonce.draw(new SecureRandom());
    long blockTimeoutMs = epochs.getLatestEpoch().getParameters().blockTimeoutMs();
    long startMs = ClusterAccess.getNowMs();
    long deadlineMs = startMs + Math.max(MIN_TIMEOUT_MS, blockTimeoutMs);
    for (int callCount = 2;
        ClusterAccess.getNowMs() < deadlineMs;
        callCount = MAX_CONCURRENT_CALLS) {
      long callStartMs = ClusterAccess.getNowMs();
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        return Optional.of(
            threads.invokeAny(
                BoundaryFetcher.shuffleAddresses(
                        epochs.getLatestEpoch().getConfiguration(), Set.of())
                    .stream()
                    .limit(callCount)
                    .<Callable<Checkpoint>>map(
                        address -> () -> proveFreshness(epochs, address, nonce, knownEpoch))
                    .toList()));
      } catch (ExecutionException e) {
        LOGGER.log(System.Logger.Level.DEBUG, "no proof of freshness: " + e.getCause());
        if (ClusterAccess.getNowMs() - callStartMs >= MIN_COMMIT_WAIT_MS) {
          deadlineMs =
              Math.max(deadlineMs, startMs + COMMIT_WAIT_IN_BLOCK_TIMEOUTS * blockTimeoutMs);
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        break;
      }
    }
    return Optional.empty();
  }

  private static Checkpoint proveFreshness(
      EpochChain epochs, Address address, Nonce nonce, Epoch knownEpoch) {
    ManagedChannel channel = BoundaryFetcher.openChannel(address, _ -> true);
    try {
      ProveFreshnessResponse response =
          BoundaryFetcher.createStub(channel, epochs.getLatestEpoch())
              .proveFreshness(
                  ProveFreshnessRequest.newBuilder()
                      .setNonce(WireBytes.encodeField(nonce))
                      .build());
      OrderCertificate order =
          WireBytes.decodeField(response.getOrderCertificate(), OrderCertificate::decode);
      WireBytes.decodeField(response.getProof(), FreshnessProof::decode).verify(nonce, order);
      BoundaryFetcher.fetchBoundaries(epochs, address);
      long epoch = order.checkpoint().epoch();
      InvalidProofException.checkProof(
          epoch <= epochs.getLatestEpoch().getNumber()
              && order.verify(epochs.getEpoch(epoch))
              && epochs.hasCurrentSigners(order)
              && order.certificate().getView().getTerm() == epochs.getLatestTerm(),
          "the certificate of epoch %d is not of the log of the known boundaries",
          epoch);
      epochs.onFreshCommit(order.checkpoint(), knownEpoch);
      return order.checkpoint();
    } finally {
      channel.shutdownNow();
    }
  }
}
