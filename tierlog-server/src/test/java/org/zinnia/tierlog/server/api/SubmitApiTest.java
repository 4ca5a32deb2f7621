package org.zinnia.tierlog.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.server.api.ApiFixture.CLIENT;
import static org.zinnia.tierlog.server.api.ApiFixture.CLUSTER;
import static org.zinnia.tierlog.server.api.ApiFixture.PAYMENT;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.ledger.LedgerCluster;
import org.zinnia.tierlog.mempool.entry.Admission;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.api.ReadRangeRequest;
import org.zinnia.tierlog.protocol.api.SubmitRequest;
import org.zinnia.tierlog.protocol.api.SubmitResponse;
import org.zinnia.tierlog.protocol.api.SubmitResult;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.proof.RunProof;
import org.zinnia.tierlog.protocol.proof.WireBytes;

@Timeout(60)
class SubmitApiTest {
  private static final int MAX_PENDING_BUNDLES = 20;

  private ApiFixture api;
  private BlockingClientCall<SubmitRequest, SubmitResponse> call;

  @BeforeEach
  void startService() throws IOException {
    api = new ApiFixture(new ApiLimits(8, 8, 2, MAX_PENDING_BUNDLES, 60_000));
    call = openCall();
  }

  @AfterEach
  void stopService() {
    api.close();
  }

  private BlockingClientCall<SubmitRequest, SubmitResponse> openCall() {
    return ApiFixture.authenticateAs(CLIENT, LogGrpc.newBlockingV2Stub(api.channel)).submit();
  }

  private void sendBundle(long requestId, Bytes bundle) throws Exception {
    call.write(
        SubmitRequest.newBuilder()
            .setRequestId(requestId)
            .setBundle(ByteString.copyFrom(bundle.toArray()))
            .build());
  }

  /** Returns once the replica has the bundle. */
  private void submitBundle(long requestId, Bundle bundle) throws Exception {
    sendBundle(requestId, bundle.toBytes());
    assertThat(api.admittedBundles.take().getHeader()).isEqualTo(bundle.computeHeader());
  }

  private SubmitResult readOnlyResult() throws Exception {
    List<SubmitResult> results = call.read().getResultsList();
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  /** Reads a response, verifies its proofs, and returns the runs by request id. */
  private Map<Long, Run> readReceipts() throws Exception {
    SubmitResponse response = call.read();
    SavedCheckpoint saved =
        WireBytes.decodeField(response.getSavedCheckpoint(), SavedCheckpoint::decode);
    Map<Long, Run> runs = new HashMap<>();
    for (SubmitResult result : response.getResultsList()) {
      RunProof proof = WireBytes.decodeField(result.getOrdered(), RunProof::decode);
      proof.verify(saved.order().checkpoint());
      runs.put(result.getRequestId(), proof.run());
    }
    return runs;
  }

  @Test
  void receiptIsSentOnceASavedCheckpointCoversTheBlockAndNeedsNoRead() throws Exception {
    Bundle first = CLUSTER.signBundle(CLIENT, 0, PAYMENT, PAYMENT);
    Bundle second = CLUSTER.signBundle(CLIENT, 2, PAYMENT);
    submitBundle(7, first);
    submitBundle(8, second);
    CommittedBlock firstBlock = api.commitBlock(CLUSTER.signBundle(2, 0, PAYMENT), first);
    api.commitBlock(second);

    api.saveBlock(firstBlock);
    assertThat(readReceipts()).isEqualTo(Map.of(7L, new Run(first.computeHeader(), 0, 1)));

    api.saveBlock(api.commitBlock(CLUSTER.signBundle(2, 1, PAYMENT)));
    assertThat(readReceipts()).isEqualTo(Map.of(8L, new Run(second.computeHeader(), 0, 3)));
    assertThat(api.readCount).hasValue(0);
  }

  @Test
  void bundlesReachTheReplicaInOrderAndShareAResponse() throws Exception {
    List<Bundle> bundles =
        IntStream.range(0, MAX_PENDING_BUNDLES)
            .mapToObj(sequence -> CLUSTER.signBundle(CLIENT, sequence, PAYMENT))
            .toList();
    for (Bundle bundle : bundles) {
      sendBundle(bundle.getFirstSequence(), bundle.toBytes());
    }
    call.halfClose();

    CommittedBlock block = null;
    for (Bundle bundle : bundles) {
      assertThat(api.admittedBundles.take().getHeader()).isEqualTo(bundle.computeHeader());
      block = api.commitBlock(bundle);
    }
    api.saveBlock(block);

    assertThat(readReceipts())
        .hasSize(bundles.size())
        .allSatisfy((requestId, run) -> assertThat(run.firstIndex()).isEqualTo(requestId));
    assertThat(call.read()).as("the end of the call").isNull();
  }

  @Test
  void retryOfAnOldBundleGetsItsOriginalIndexes() throws Exception {
    Bundle bundle = CLUSTER.signBundle(CLIENT, 0, PAYMENT, PAYMENT);
    api.commitBlock(CLUSTER.signBundle(2, 0, PAYMENT), bundle);
    // More blocks than the service caches.
    IntStream.range(0, 600).forEach(_ -> api.commitBlock());
    api.admission = new Admission.AlreadyOrdered();

    submitBundle(1, bundle);
    api.replyRequests.acquire();
    api.saveBlock(api.commitBlock(bundle));

    assertThat(readReceipts()).isEqualTo(Map.of(1L, new Run(bundle.computeHeader(), 0, 1)));
  }

  @Test
  void overlappingBundleGetsTheRunOfItsNewInstructions() throws Exception {
    Bundle overlapping = CLUSTER.signBundle(CLIENT, 0, PAYMENT, PAYMENT, PAYMENT);
    submitBundle(1, overlapping);

    api.commitBlock(CLUSTER.signBundle(CLIENT, 0, PAYMENT));
    api.saveBlock(api.commitBlock(overlapping));

    assertThat(readReceipts()).isEqualTo(Map.of(1L, new Run(overlapping.computeHeader(), 1, 1)));
  }

  @Test
  void bundleWhoseSequencesGoToOtherBytesIsSuperseded() throws Exception {
    Bundle loser = CLUSTER.signBundle(CLIENT, 0, PAYMENT);
    submitBundle(1, loser);
    api.commitBlock(CLUSTER.signBundle(CLIENT, 0, Bytes.EMPTY, PAYMENT));
    assertThat(readOnlyResult().hasSuperseded()).isTrue();

    api.admission = new Admission.AlreadyOrdered();
    submitBundle(2, loser);
    assertThat(readOnlyResult().hasSuperseded()).isTrue();
  }

  @Test
  void allowanceIsGrantedAboveTheReceivedCost() throws Exception {
    Bytes bundle = CLUSTER.signBundle(CLIENT, 0, Bytes.wrap(new byte[200_000])).toBytes();
    call.write(
        SubmitRequest.newBuilder()
            .setBundle(ByteString.copyFrom(bundle.toArray()))
            .setAcceptsCreditUpdates(true)
            .build());

    api.allowanceQueries.take().complete(500_000L);

    SubmitResponse update = call.read();
    assertThat(update.getResultsList()).isEmpty();
    assertThat(update.getCreditLimit()).isEqualTo(bundle.getLength() + 4096 + 500_000);
  }

  @Test
  void callThatIgnoresItsCreditWaitsWithoutDelayingTheMembersOtherCall() throws Exception {
    Bundle large = CLUSTER.signBundle(CLIENT, 0, Bytes.wrap(new byte[600_000]));
    // The second one exhausts the credit, when the transport may still deliver three more.
    for (int i = 0; i <= SubmitCall.REQUEST_WINDOW; i++) {
      submitBundle(i, large);
    }
    Bundle excess = CLUSTER.signBundle(CLIENT, 1, PAYMENT);
    sendBundle(9, excess.toBytes());
    assertThat(api.admittedBundles.poll(200, TimeUnit.MILLISECONDS)).isNull();

    call = openCall();
    submitBundle(0, CLUSTER.signBundle(CLIENT, 2, PAYMENT));

    api.allowanceQueries.take().complete(10_000_000L);
    assertThat(api.admittedBundles.take().getHeader()).isEqualTo(excess.computeHeader());
  }

  @Test
  void refusalCarriesTheCauseAndTheRetryHint() throws Exception {
    api.admission = new Admission.Refused("the lane is full", 250);

    submitBundle(1, CLUSTER.signBundle(CLIENT, 0, PAYMENT));

    SubmitResult.Refused refused = readOnlyResult().getRefused();
    assertThat(refused.getCause()).isEqualTo("the lane is full");
    assertThat(refused.getRetryAfterMs()).isEqualTo(250);
  }

  @Test
  void invalidBundlesGetTheirCauseAndTheCallGoesOn() throws Exception {
    Bytes valid = CLUSTER.signBundle(CLIENT, 0, PAYMENT).toBytes();
    Signer otherKey = LedgerCluster.getClientKey(2);
    int oversize = Limits.MAX_INSTRUCTION_BYTES + 1;
    Map<String, Bytes> bundlesByCause =
        Map.of(
            "malformed bundle: input ends",
            valid.slice(0, valid.getLength() - 1),
            "signature does not match client key 0 of member 1",
            CLUSTER.signBundle(new StreamId(CLIENT, 0), 0, List.of(PAYMENT), otherKey).toBytes(),
            "unknown member 9",
            CLUSTER.signBundle(new StreamId(9, 0), 0, List.of(PAYMENT), otherKey).toBytes(),
            "the bundle is of member 2, but the token is of member 1",
            CLUSTER.signBundle(2, 0, PAYMENT).toBytes(),
            "instruction size in bytes is " + oversize,
            new Encoder()
                .writeFixedBytes(valid.slice(0, Bundle.OVERHEAD_BYTES))
                .writeBytes(Bytes.wrap(new byte[oversize]))
                .toBytes());

    for (Map.Entry<String, Bytes> entry : bundlesByCause.entrySet()) {
      sendBundle(1, entry.getValue());
      assertThat(readOnlyResult().getInvalid()).contains(entry.getKey());
    }

    Bundle largest =
        CLUSTER.signBundle(CLIENT, 0, Bytes.wrap(new byte[Limits.MAX_INSTRUCTION_BYTES]));
    submitBundle(2, largest);
    api.saveBlock(api.commitBlock(largest));
    assertThat(readReceipts()).containsOnlyKeys(2L);
  }

  @Test
  void memberAtItsLimitIsRefusedUntilACallIsCancelled() throws Exception {
    Bundle bundle = CLUSTER.signBundle(CLIENT, 0, PAYMENT);
    for (int i = 0; i < MAX_PENDING_BUNDLES; i++) {
      submitBundle(i, bundle);
    }
    BlockingClientCall<SubmitRequest, SubmitResponse> fullCall = call;
    call = openCall();
    sendBundle(0, bundle.toBytes());
    assertThat(readOnlyResult().getRefused().getCause()).contains("too many unanswered bundles");

    fullCall.cancel("the client has gone", null);

    waitUntilReplicaIsReached();
  }

  @Test
  void requestThatIsNotProtobufEndsOnlyItsCallAndReleasesItsBundles() throws Exception {
    MethodDescriptor<SubmitRequest, SubmitResponse> method = LogGrpc.getSubmitMethod();
    MethodDescriptor.Marshaller<SubmitRequest> corrupter =
        new MethodDescriptor.Marshaller<>() {
          @Override
          public InputStream stream(SubmitRequest request) {
            return request.getBundle().isEmpty()
                ? new ByteArrayInputStream(new byte[] {-1})
                : method.streamRequest(request);
          }

          @Override
          public SubmitRequest parse(InputStream stream) {
            return method.parseRequest(stream);
          }
        };
    call =
        ClientCalls.blockingBidiStreamingCall(
            api.createBlockingStub(CLIENT).getChannel(),
            method.toBuilder().setRequestMarshaller(corrupter).build(),
            CallOptions.DEFAULT);
    for (int i = 0; i < MAX_PENDING_BUNDLES; i++) {
      submitBundle(i, CLUSTER.signBundle(CLIENT, 0, PAYMENT));
    }

    sendBundle(0, Bytes.EMPTY);

    assertThatThrownBy(call::read).isInstanceOf(StatusException.class);
    call = openCall();
    waitUntilReplicaIsReached();
  }

  /** Resends a bundle while the service itself refuses it. */
  private void waitUntilReplicaIsReached() throws Exception {
    api.admission = new Admission.Refused("reached", 1);
    do {
      sendBundle(0, CLUSTER.signBundle(CLIENT, 0, PAYMENT).toBytes());
    } while (!readOnlyResult().getRefused().getCause().equals("reached"));
  }

  @Test
  void aBundleThatASnapshotSkipsIsRefusedAndSoIsItsRetry() throws Exception {
    Bundle bundle = CLUSTER.signBundle(CLIENT, 0, PAYMENT);
    submitBundle(1, bundle);

    api.skipBundleBySnapshot(bundle);
    assertThat(readOnlyResult().getRefused().getCause()).contains("installed a snapshot");

    api.admission = new Admission.AlreadyOrdered();
    submitBundle(2, bundle);
    assertThat(readOnlyResult().getRefused().getCause()).contains("not backfilled");
  }

  @Test
  void stalledReadsDoNotDelayANewReceipt() throws Exception {
    Bundle old = CLUSTER.signBundle(2, 0, PAYMENT);
    api.commitBlock(old);
    api.readPermits.drainPermits();
    var stalledRead =
        api.createFutureStub(CLIENT)
            .readRange(ReadRangeRequest.newBuilder().setMaxCount(1).build());
    Bundle bundle = CLUSTER.signBundle(CLIENT, 0, PAYMENT);

    submitBundle(1, bundle);
    api.saveBlock(api.commitBlock(bundle));

    assertThat(readReceipts()).containsOnlyKeys(1L);
    assertThat(stalledRead.isDone()).isFalse();
  }
}
