package org.zinnia.tierlog.server.api;

import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.MetadataUtils;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.protocol.PeerSelector;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.api.ProveFreshnessRequest;
import org.zinnia.tierlog.protocol.api.ProveFreshnessResponse;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.ClientToken;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/**
 * Obtains an observer's {@link FreshnessProof}s from voters, since only they can have a nonce
 * committed. It passes a proof on only once its own log has reached that block. Thread-safe.
 */
final class FreshnessProxy implements AutoCloseable {
  private static final PeerSelector.Settings SETTINGS =
      new PeerSelector.Settings(0, 1000, 30_000, 60_000, 0, 0);
  private static final int POLL_INTERVAL_MS = 20;
  private static final int TOKEN_LIFETIME_MS = 3_600_000;

  private final EpochChain epochs;
  private final ReplicaHandle replica;
  private final PeerSelector selector = new PeerSelector(SETTINGS);
  private final long shuffleSeed = ThreadLocalRandom.current().nextLong();
  private @Nullable Upstream upstream;

  private record Upstream(int voter, Member description, ManagedChannel channel) {}

  FreshnessProxy(EpochChain epochs, ReplicaHandle replica) {
    this.epochs = epochs;
    this.replica = replica;
  }

  /** Blocks for the answer, or returns null once {@link System#nanoTime} passes the deadline. */
  @Nullable ProveFreshnessResponse proveFreshness(Nonce nonce, long deadlineNs)
      throws InterruptedException {
    while (System.nanoTime() - deadlineNs < 0) {
      Epoch epoch = epochs.getLatestEpoch();
      Upstream current = selectUpstream(epoch.getConfiguration());
      long timeoutNs =
          TimeUnit.MILLISECONDS.toNanos(2L * epoch.getParameters().blockTimeoutMs())
              + FreshnessProver.getRoundIntervalNs(epoch);
      try {
        ProveFreshnessResponse response = callVoter(current, epoch, nonce, timeoutNs);
        verifyResponse(response, nonce, timeoutNs);
        return response;
      } catch (StatusRuntimeException | DecodeException | InvalidProofException _) {
        // It throws first if the client has cancelled the call, which is not the voter's failure.
        Thread.sleep(POLL_INTERVAL_MS);
        recordFailure(current);
      }
    }
    return null;
  }

  @Override
  public synchronized void close() {
    if (upstream != null) {
      upstream.channel().shutdown();
      upstream = null;
    }
  }

  private ProveFreshnessResponse callVoter(
      Upstream target, Epoch epoch, Nonce nonce, long timeoutNs) {
    Keyring keys = replica.getIdentity().keys();
    Configuration configuration = epoch.getConfiguration();
    ClientToken token =
        ClientToken.create(
            epoch.getClusterId(),
            keys.getNodeId(configuration),
            0,
            target.voter(),
            System.currentTimeMillis() + TOKEN_LIFETIME_MS,
            keys.selectKeys(configuration).replySigner());
    Metadata headers = new Metadata();
    headers.put(ClientToken.METADATA_KEY, token.toBytes().toArray());
    return LogGrpc.newBlockingStub(target.channel())
        .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
        .withDeadlineAfter(Duration.ofNanos(timeoutNs))
        .proveFreshness(
            ProveFreshnessRequest.newBuilder().setNonce(WireBytes.encodeField(nonce)).build());
  }

  private void verifyResponse(ProveFreshnessResponse response, Nonce nonce, long timeoutNs)
      throws InterruptedException {
    OrderCertificate order =
        WireBytes.decodeField(response.getOrderCertificate(), OrderCertificate::decode);
    WireBytes.decodeField(response.getProof(), FreshnessProof::decode).verify(nonce, order);

    long deadlineNs = System.nanoTime() + timeoutNs;
    long height = order.checkpoint().height();
    while (replica.getStatus().checkpoint().height() < height) {
      InvalidProofException.checkProof(
          System.nanoTime() - deadlineNs < 0, "the log has not reached height %d", height);
      Thread.sleep(POLL_INTERVAL_MS);
    }
    InvalidProofException.checkProof(
        epochs.isOfSameLog(order) && order.verify(epochs.getEpoch(order.checkpoint().epoch())),
        "the certificate of height %d is not of this observer's log",
        height);
  }

  private synchronized Upstream selectUpstream(Configuration configuration) {
    int owner = NodeIds.getOwner(replica.getIdentity().getLatestId());
    List<Integer> voters = new ArrayList<>(configuration.listVoters());
    voters.removeIf(voter -> !configuration.getMember(voter).clientAddress().hasUriHost());
    Collections.shuffle(voters, new SplittableRandom(shuffleSeed));
    voters.sort(Comparator.comparing(voter -> voter != owner));
    int voter = selector.selectPeer(voters, getNowMs());

    Member description = configuration.getMember(voter);
    if (upstream == null || !upstream.description().equals(description)) {
      close();
      upstream =
          new Upstream(
              voter,
              description,
              BoundaryFetcher.openChannel(
                  description.clientAddress(), description.tlsCertificate()::equals));
    }
    return upstream;
  }

  private synchronized void recordFailure(Upstream failed) {
    selector.recordFailure(failed.voter(), getNowMs());
  }

  private static long getNowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
