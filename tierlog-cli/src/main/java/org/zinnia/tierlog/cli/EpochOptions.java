package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.client.FreshEpochFetcher;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import picocli.CommandLine.Option;

/** A mixin for a command that needs the cluster's current configuration. */
final class EpochOptions {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final String TOO_FEW_ANSWERS =
      "too few replicas answer or vote to establish the current configuration: the cluster is stopped or unreachable. If all replicas have moved since the genesis, pass --bootstrap. If they run release 0.3.0 or earlier, use the command of that release";

  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT",
      description = "A replica's client address, needed once no address in the genesis answers.")
  @Nullable String bootstrapAddress;

  /** Extends {@code epochs} from the bootstrap address, if there is one. */
  void bootstrapEpochs(EpochChain epochs) throws IOException {
    if (bootstrapAddress != null
        && !BoundaryFetcher.fetchBoundaries(epochs, Address.parse(bootstrapAddress))) {
      throw new IOException(
          "no replica of this cluster answers on --bootstrap " + bootstrapAddress);
    }
  }

  /** Extends {@code epochs}, and returns its latest epoch once that log has committed a nonce. */
  Epoch fetchConfirmedEpoch(EpochChain epochs) throws IOException {
    checkConfirmed(confirmEpochs(epochs));
    return epochs.getLatestEpoch();
  }

  /** Like {@link #fetchConfirmedEpoch}, but returns a checkpoint that is newer than the call. */
  Checkpoint fetchFreshCheckpoint(EpochChain epochs) throws IOException {
    bootstrapEpochs(epochs);
    return FreshEpochFetcher.fetchCheckpoint(epochs)
        .orElseThrow(() -> new IOException(TOO_FEW_ANSWERS));
  }

  /** Extends {@code epochs}, and returns whether its log has committed a nonce. */
  boolean confirmEpochs(EpochChain epochs) throws IOException {
    bootstrapEpochs(epochs);
    return FreshEpochFetcher.fetchCurrent(epochs);
  }

  static void checkConfirmed(boolean isConfirmed) throws IOException {
    if (!isConfirmed) {
      throw new IOException(TOO_FEW_ANSWERS);
    }
  }

  /**
   * Returns the epoch for a recovery plan: the latest of any replica, other than {@code
   * ignoredMembers}.
   */
  Epoch fetchLatestEpoch(EpochChain epochs, Set<Integer> ignoredMembers) throws IOException {
    bootstrapEpochs(epochs);
    if (!BoundaryFetcher.fetchFromAll(epochs, ignoredMembers)) {
      throw new IOException(TOO_FEW_ANSWERS);
    }
    return epochs.getLatestEpoch();
  }

  /** Like {@link #fetchConfirmedEpoch}, but keeps asking for {@code timeoutS}. */
  Epoch awaitConfirmedEpoch(EpochChain epochs, int timeoutS) throws IOException {
    bootstrapEpochs(epochs);
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutS);
    while (!FreshEpochFetcher.fetchCurrent(epochs)) {
      if (System.nanoTime() - deadlineNs > 0) {
        throw new IOException(TOO_FEW_ANSWERS);
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
    return epochs.getLatestEpoch();
  }

  static EpochChain createChain(Genesis genesis) {
    return EpochChain.createReplaceable(Epoch.createFirst(genesis, Crypto.createNative()));
  }
}
