package org.zinnia.tierlog.client;

import io.grpc.ManagedChannel;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.api.ProveFreshnessRequest;
import org.zinnia.tierlog.protocol.api.ProveFreshnessResponse;
import org.zinnia.tierlog.protocol.cluster.Address;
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

  /** How many random members each attempt asks at once. */
  private static final List<Integer> GROUP_SIZES = List.of(2, 16);

  private FreshEpochFetcher() {}

  /**
   * Blocks, and returns whether the log of {@code epochs} has committed a nonce during the call.
   */
  public static boolean fetchCurrent(EpochChain epochs) {
    BoundaryFetcher.fetchLatest(epochs);
    Nonce nonce = Nonce.draw(new SecureRandom());
    for (int groupSize : GROUP_SIZES) {
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        threads.invokeAny(
            BoundaryFetcher.shuffleAddresses(epochs.getLatestEpoch().getConfiguration(), Set.of())
                .stream()
                .limit(groupSize)
                .map(address -> Executors.callable(() -> proveFreshness(epochs, address, nonce)))
                .toList());
        return true;
      } catch (ExecutionException e) {
        LOGGER.log(System.Logger.Level.DEBUG, "no proof of freshness: " + e.getCause());
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        break;
      }
    }
    return false;
  }

  private static void proveFreshness(EpochChain epochs, Address address, Nonce nonce) {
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
              && order.certificate().getView().getTerm() == epochs.getLatestTerm(),
          "the certificate of epoch %d is not of the log of the known boundaries",
          epoch);
    } finally {
      channel.shutdownNow();
    }
  }
}
