package org.zinnia.tierlog.protocol.cluster;

import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.zinnia.tierlog.protocol.api.GetBoundariesRequest;
import org.zinnia.tierlog.protocol.api.GetBoundariesResponse;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.crypto.PinnedTrustManager;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/**
 * Extends an {@link EpochChain} from a replica whose TLS certificate is not known yet, as after a
 * key rotation that the caller has missed. It accepts any certificate: it sends no token, and each
 * boundary proves itself. Every method blocks.
 */
public final class BoundaryFetcher {
  private static final System.Logger LOGGER = System.getLogger(BoundaryFetcher.class.getName());

  /** How many members one call asks at most. */
  private static final int MAX_SOURCES = 16;

  private BoundaryFetcher() {}

  /**
   * Asks random members, one at a time, until the latest configuration meets {@code condition}.
   * Returns whether it does.
   */
  public static boolean fetchUntil(EpochChain epochs, Predicate<Configuration> condition) {
    askMembers(
        epochs, MAX_SOURCES, _ -> condition.test(epochs.getLatestEpoch().getConfiguration()));
    return condition.test(epochs.getLatestEpoch().getConfiguration());
  }

  /** Asks random members until three have answered, since one may lag. Returns whether any has. */
  public static boolean fetchLatest(EpochChain epochs) {
    return askMembers(epochs, MAX_SOURCES, answerCount -> answerCount == 3) > 0;
  }

  /** Asks one random member. */
  public static void fetchOnce(EpochChain epochs) {
    askMembers(epochs, 1, _ -> false);
  }

  /**
   * Returns how many members have answered. {@code isDone} is given that number before each call.
   */
  private static int askMembers(EpochChain epochs, int maxSourceCount, IntPredicate isDone) {
    Set<Address> asked = new HashSet<>();
    int answerCount = 0;
    while (asked.size() < maxSourceCount && !isDone.test(answerCount)) {
      Configuration configuration = epochs.getLatestEpoch().getConfiguration();
      List<Address> unasked =
          configuration.listActiveMembers().stream()
              .map(id -> configuration.getMember(id).clientAddress())
              .filter(address -> !asked.contains(address))
              .toList();
      if (unasked.isEmpty()) {
        break;
      }
      Address address = unasked.get(ThreadLocalRandom.current().nextInt(unasked.size()));
      asked.add(address);
      answerCount += fetchBoundaries(epochs, address) ? 1 : 0;
    }
    return answerCount;
  }

  /**
   * Adds the boundaries that the replica at {@code clientAddress} has. Returns false if the replica
   * fails or lies.
   */
  public static boolean fetchBoundaries(EpochChain epochs, Address clientAddress) {
    ChannelCredentials credentials =
        TlsChannelCredentials.newBuilder().trustManager(new PinnedTrustManager(_ -> true)).build();
    ManagedChannel channel =
        Grpc.newChannelBuilderForAddress(clientAddress.host(), clientAddress.port(), credentials)
            .maxInboundMessageSize(WireBytes.MAX_MESSAGE_BYTES)
            .disableServiceConfigLookUp()
            .build();
    try {
      Epoch known;
      do {
        known = epochs.getLatestEpoch();
        GetBoundariesResponse response =
            LogGrpc.newBlockingStub(channel)
                .withDeadlineAfter(Duration.ofMillis(4L * known.getParameters().blockTimeoutMs()))
                .getBoundaries(
                    GetBoundariesRequest.newBuilder().setFirstEpoch(known.getNumber()).build());
        epochs.addBoundaries(response);
      } while (epochs.getLatestEpoch().getNumber() > known.getNumber());
      return true;
    } catch (StatusRuntimeException | DecodeException | InvalidProofException e) {
      LOGGER.log(System.Logger.Level.DEBUG, "no boundaries from " + clientAddress + ": " + e);
      return false;
    } finally {
      channel.shutdownNow();
    }
  }
}
