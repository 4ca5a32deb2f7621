package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import picocli.CommandLine.Option;

/** A mixin for a command that needs the cluster's current configuration. */
final class EpochOptions {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final String TOO_FEW_ANSWERS =
      "too few replicas answer to establish the current configuration: the cluster is stopped or unreachable. If all replicas have moved since the genesis, pass --bootstrap";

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

  /** Extends {@code epochs} from more than f replicas, and returns its latest epoch. */
  Epoch fetchLatestEpoch(EpochChain epochs) throws IOException {
    return fetchLatestEpoch(epochs, Set.of());
  }

  /**
   * Like {@link #fetchLatestEpoch(EpochChain)}, without the boundaries that only {@code
   * ignoredMembers} have.
   */
  Epoch fetchLatestEpoch(EpochChain epochs, Set<Integer> ignoredMembers) throws IOException {
    bootstrapEpochs(epochs);
    if (!BoundaryFetcher.fetchLatest(epochs, ignoredMembers)) {
      throw new IOException(TOO_FEW_ANSWERS);
    }
    return epochs.getLatestEpoch();
  }

  /**
   * Like {@link #fetchLatestEpoch}, but waits for a quorum. Fewer replicas may all hold a log that
   * a recovery plan has discarded.
   */
  Epoch fetchEpochFromQuorum(EpochChain epochs, int timeoutS) throws IOException {
    bootstrapEpochs(epochs);
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutS);
    while (!BoundaryFetcher.fetchFromQuorum(epochs)) {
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
