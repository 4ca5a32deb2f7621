package org.zinnia.tierlog.client;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.protocol.api.FindBlockRequest;
import org.zinnia.tierlog.protocol.api.FollowRequest;
import org.zinnia.tierlog.protocol.api.GetHorizonRequest;
import org.zinnia.tierlog.protocol.api.GetOutcomesRequest;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.api.LookUpRequest;
import org.zinnia.tierlog.protocol.api.ReadEventsRequest;
import org.zinnia.tierlog.protocol.api.ReadRangeRequest;
import org.zinnia.tierlog.protocol.proof.HorizonProof;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.StreamCountersProof;
import org.zinnia.tierlog.protocol.proof.WireBytes;
import org.zinnia.tierlog.protocol.state.FeedCursor;
import org.zinnia.tierlog.protocol.state.FeedHead;
import org.zinnia.tierlog.protocol.state.FeedProof;

/**
 * Makes a replica prove its claim to have pruned what a request needs, so that a liar cannot hide
 * retained history.
 */
record HorizonCheck(ClusterAccess cluster, int replica, long timeoutMs) {
  /**
   * How far this host's clock may be behind the log's. Beyond it, the log's time may be wrong, and
   * correct replicas keep the data.
   */
  private static final long MAX_CLOCK_LAG_MS = 120_000;

  /**
   * Returns a future that fails: with a {@link PrunedHistoryException} if {@code error} makes that
   * claim and the replica proves it, and otherwise with a failure of the replica.
   */
  <T> CompletableFuture<T> explainFailure(Object request, Throwable error) {
    if (Status.fromThrowable(error).getCode() != Status.Code.OUT_OF_RANGE) {
      return CompletableFuture.failedFuture(error);
    }
    int member =
        switch (request) {
          case LookUpRequest lookUp -> lookUp.getMember();
          case ReadEventsRequest events -> events.getMember();
          default -> 0;
        };
    return cluster
        .getConnections()
        .callUnary(
            replica,
            LogGrpc.getGetHorizonMethod(),
            GetHorizonRequest.newBuilder()
                .setMember(member)
                .setIncludeFeed(request instanceof ReadEventsRequest)
                .build(),
            timeoutMs)
        .thenCompose(
            response -> {
              HorizonProof proof = WireBytes.decodeField(response.getProof(), HorizonProof::decode);
              StreamCountersProof counters =
                  WireBytes.decodeField(response.getCounters(), StreamCountersProof::decode);
              counters.verify(proof.summary(), member);
              return cluster
                  .verifyOrder(replica, WireBytes.encodeField(proof.expiry()), 0)
                  .thenCompose(
                      _ -> cluster.verifyOrder(replica, WireBytes.encodeField(proof.base()), 0))
                  .thenCompose(
                      _ ->
                          CompletableFuture.failedFuture(
                              verifyClaim(request, proof, counters, response.getFeed())));
            });
  }

  private RuntimeException verifyClaim(
      Object request, HorizonProof proof, StreamCountersProof counters, ByteString feed) {
    long expiryMs = proof.verifyExpiryMs(cluster.getEpochs());
    if (expiryMs > System.currentTimeMillis() + MAX_CLOCK_LAG_MS) {
      return Status.UNAVAILABLE
          .withDescription(
              "the replica reports history as pruned that by this host's clock is retained until "
                  + Instant.ofEpochMilli(expiryMs))
          .asRuntimeException();
    }
    FeedCursor first =
        FeedCursor.createAtIndex(proof.summary().logSize()).withTerm(cluster.getLatestTerm());
    return switch (request) {
      case LookUpRequest lookUp
          when lookUp.getSequence() < counters.getNextSequence(lookUp.getStream()) ->
          new PrunedHistoryException(
              "the instruction that was ordered as "
                  + new InstructionId(lookUp.getMember(), lookUp.getStream(), lookUp.getSequence()),
              first,
              counters.getNextSequence(lookUp.getStream()),
              proof.base().checkpoint().timestampMs());
      case FindBlockRequest find when !find.hasIndex() ->
          confirmClaim(
              find.getAfterTimeMs() < proof.base().checkpoint().timestampMs(),
              "the time " + Instant.ofEpochMilli(find.getAfterTimeMs()),
              first);
      case FindBlockRequest find -> confirmIndex(find.getIndex(), first);
      case ReadRangeRequest range -> confirmIndex(range.getFirstIndex(), first);
      case FollowRequest follow -> confirmIndex(follow.getFirstIndex(), first);
      case GetOutcomesRequest outcomes -> confirmIndex(outcomes.getIndex(), first);
      case ReadEventsRequest events -> {
        FeedHead head =
            WireBytes.decodeField(feed, FeedProof::decode)
                .verifyHead(events.getMember(), proof.summary().applicationDigest());
        // A pruned hook's event can have the position of the first retained instruction, so no
        // index selects exactly the retained events.
        yield confirmClaim(
            FeedCursor.fromRequest(events).precedesHead(head),
            "the feed of member " + events.getMember() + " before batch " + head.getBatchCount(),
            first.moveToBatch(head.getBatchCount()));
      }
      default -> confirmClaim(false, "the requested data", first);
    };
  }

  private static RuntimeException confirmIndex(long index, FeedCursor first) {
    return confirmClaim(index < first.firstIndex(), "index " + index, first);
  }

  private static RuntimeException confirmClaim(boolean isPruned, String subject, FeedCursor first) {
    return isPruned
        ? new PrunedHistoryException(subject, first, 0, 0)
        : new InvalidProofException(
            subject + " is reported as pruned, but is above the replica's horizon");
  }
}
