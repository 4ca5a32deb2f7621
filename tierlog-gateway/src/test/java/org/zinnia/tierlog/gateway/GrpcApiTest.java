package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.ReceiptFile;
import org.zinnia.tierlog.gateway.v1.FollowIncomingPaymentsRequest;
import org.zinnia.tierlog.gateway.v1.FollowLogRequest;
import org.zinnia.tierlog.gateway.v1.GatewayGrpc;
import org.zinnia.tierlog.gateway.v1.GetBalanceRequest;
import org.zinnia.tierlog.gateway.v1.GetPaymentRequest;
import org.zinnia.tierlog.gateway.v1.GetPaymentResponse;
import org.zinnia.tierlog.gateway.v1.GetPaymentsRequest;
import org.zinnia.tierlog.gateway.v1.GetReceiptRequest;
import org.zinnia.tierlog.gateway.v1.GetStatementRequest;
import org.zinnia.tierlog.gateway.v1.IncomingPayment;
import org.zinnia.tierlog.gateway.v1.Outcome;
import org.zinnia.tierlog.gateway.v1.Payment;
import org.zinnia.tierlog.gateway.v1.SubmitPaymentsRequest;
import org.zinnia.tierlog.gateway.v1.SubmitResult;
import org.zinnia.tierlog.gateway.v1.SubmitStatus;

@Timeout(120)
class GrpcApiTest {
  private static GatewayFixture fixture;
  private static ManagedChannel channel;
  private static GatewayGrpc.GatewayBlockingStub stub;

  @BeforeAll
  static void startGateway(@TempDir Path directory) throws Exception {
    fixture = new GatewayFixture(directory, Duration.ofMinutes(1), null);
    channel =
        NettyChannelBuilder.forAddress("127.0.0.1", fixture.gateway.getGrpcPort())
            .usePlaintext()
            .build();
    stub = GatewayGrpc.newBlockingStub(channel);
  }

  @AfterAll
  static void stopGateway() {
    channel.shutdownNow();
    fixture.close();
  }

  @Test
  void savesAKeyOnceAndServesItsOutcomeReceiptAndBalance() {
    Payment payment = createPayment("a", "1:0", 10);
    List<SubmitResult> results = submitPayments(payment, payment, createPayment("a", "1:0", 11));
    long index = results.getFirst().getIndex();

    assertThat(results)
        .extracting(SubmitResult::getStatus)
        .containsExactly(
            SubmitStatus.SUBMIT_STATUS_SAVED,
            SubmitStatus.SUBMIT_STATUS_REPLAYED,
            SubmitStatus.SUBMIT_STATUS_CONFLICT);
    assertThat(results).extracting(SubmitResult::getIndex).containsOnly(index);
    assertThat(
            stub.getPayment(GetPaymentRequest.newBuilder().setIdempotencyKey("a").build())
                .getOutcome())
        .isEqualTo(Outcome.OUTCOME_SETTLED);
    String receipt =
        stub.getReceipt(GetReceiptRequest.newBuilder().setIdempotencyKey("a").build())
            .getReceiptJson();
    assertThat(ReceiptFile.parseJson(receipt.getBytes(UTF_8)).index()).isEqualTo(index);
    assertThat(
            stub.getBalance(GetBalanceRequest.newBuilder().setAccount("0:0").build()).getLogSize())
        .isGreaterThan(index);
  }

  @Test
  void streamsPaymentsOfTheMaximumSizeToTheirPayee() {
    List<Payment> expected = new ArrayList<>();
    long endIndex = 0;
    for (int i = 0; i < 2; i++) {
      expected.add(createPayment("k".repeat(127) + i, "2:0", 1_000_000));
      endIndex = submitPayments(expected.getLast()).getFirst().getIndex() + 1;
    }

    List<IncomingPayment> incoming = new ArrayList<>();
    stub.followIncomingPayments(
            FollowIncomingPaymentsRequest.newBuilder().setMember(2).setEndIndex(endIndex).build())
        .forEachRemaining(page -> incoming.addAll(page.getPaymentsList()));

    assertThat(incoming).extracting(IncomingPayment::getPayment).isEqualTo(expected);
  }

  @Test
  void keepsAnExpiryAndReportsAnOutgoingPaymentInBulkAndInTheFeed() {
    Payment lasting = createPayment("expiring", "3:0", 1);
    Payment expiring = lasting.toBuilder().setExpiresAt("2999-01-31T17:00:00Z").build();
    List<SubmitResult> results = submitPayments(expiring, lasting);
    long index = results.getFirst().getIndex();

    var states =
        stub.getPayments(
            GetPaymentsRequest.newBuilder()
                .addAllIdempotencyKeys(List.of("unknown", "expiring"))
                .build());
    var page =
        stub.followPayments(
                FollowIncomingPaymentsRequest.newBuilder()
                    .setMember(0)
                    .setFirstIndex(index)
                    .setEndIndex(index + 1)
                    .build())
            .next();

    assertThat(results.getLast().getStatus()).isEqualTo(SubmitStatus.SUBMIT_STATUS_CONFLICT);
    assertThat(states.getPaymentsList())
        .singleElement()
        .matches(state -> state.getIndex() == index);
    assertThat(states.getUnknownKeysList()).containsExactly("unknown");
    assertThat(page.getPayments(0).getPayment()).isEqualTo(expiring);
    assertThat(Instant.parse(page.getPayments(0).getTime())).isBeforeOrEqualTo(states.getAsOf());
  }

  @Test
  void listsAPaymentAsAStatementLine() {
    long index = submitPayments(createPayment("line", "3:0", 1)).getFirst().getIndex();

    var page =
        stub.followStatementLines(
                FollowIncomingPaymentsRequest.newBuilder()
                    .setMember(3)
                    .setFirstIndex(index)
                    .setEndIndex(index + 1)
                    .build())
            .next();

    assertThat(page.getLinesList())
        .map(line -> line.getKind() + " " + line.getPayee())
        .containsExactly("LINE_KIND_TRANSFER 3:0");
    assertThat(page.getNextIndex()).isEqualTo(index + 1);
  }

  /** Bug 112: a payer's expiry put a year of five digits into the payee's feed. */
  @Test
  void reportsAnExpiryAfterTheYear9999AsTheEndOfThatYear() {
    long index =
        submitPayments(
                createPayment("late", "4:0", 0).toBuilder()
                    .setExpiresAt("9999-12-31T23:59:59-05:00")
                    .build())
            .getFirst()
            .getIndex();

    var page =
        stub.followIncomingPayments(
                FollowIncomingPaymentsRequest.newBuilder()
                    .setMember(4)
                    .setFirstIndex(index)
                    .setEndIndex(index + 1)
                    .build())
            .next();

    assertThat(page.getPayments(0).getPayment().getExpiresAt())
        .isEqualTo("9999-12-31T23:59:59.999Z");
  }

  @Test
  void cancelledFollowersFreeTheirQuota() throws Exception {
    for (int count = 0; count < 20; count++) {
      try (Context.CancellableContext context = Context.current().withCancellation()) {
        var page = context.call(() -> stub.followLog(FollowLogRequest.getDefaultInstance()).next());
        assertThat(page.getEntries(0).getIndex()).isZero();
      }
    }
  }

  /** Bug 48: one page of the log, or one answer in bulk, exceeded a default client's 4 MiB. */
  @Test
  void streamsFeedsAndStatesBeyondTheLimitOfOneMessage(@TempDir Path directory) throws Exception {
    try (GatewayFixture large = new GatewayFixture(directory, Duration.ofMinutes(1), null)) {
      ManagedChannel largeChannel =
          NettyChannelBuilder.forAddress("127.0.0.1", large.gateway.getGrpcPort())
              .usePlaintext()
              .build();
      try {
        checkLargeStreams(GatewayGrpc.newBlockingStub(largeChannel));
      } finally {
        largeChannel.shutdownNow();
      }
    }
  }

  private static void checkLargeStreams(GatewayGrpc.GatewayBlockingStub gateway) {
    List<String> keys = IntStream.range(0, 30_000).mapToObj("%0128d"::formatted).toList();
    for (List<String> part : Lists.partition(keys, 1000)) {
      var _ =
          gateway.submitPayments(
              SubmitPaymentsRequest.newBuilder()
                  .addAllPayments(Lists.transform(part, key -> createPayment(key, "1:0", 0)))
                  .build());
    }
    var statement = gateway.streamStatement(GetStatementRequest.getDefaultInstance()).next();
    long endIndex = statement.getEndIndex();
    assertThat(statement.getAccountsCount()).isEqualTo(1);

    var states =
        Lists.newArrayList(
            gateway.streamPayments(
                GetPaymentsRequest.newBuilder()
                    .addAllIdempotencyKeys(keys)
                    .addIdempotencyKeys("x")
                    .build()));
    var payments =
        Lists.newArrayList(
            gateway.followPayments(
                FollowIncomingPaymentsRequest.newBuilder().setEndIndex(endIndex).build()));
    var pages =
        Lists.newArrayList(
            gateway.followLog(FollowLogRequest.newBuilder().setEndIndex(endIndex).build()));

    assertThat(states.stream().mapToInt(Message::getSerializedSize).sum()).isGreaterThan(4 << 20);
    assertThat(
            states.stream()
                .flatMap(part -> part.getPaymentsList().stream())
                .map(GetPaymentResponse::getIdempotencyKey)
                .toList())
        .isEqualTo(keys);
    assertThatThrownBy(
            () ->
                gateway.getPayments(
                    GetPaymentsRequest.newBuilder().addAllIdempotencyKeys(keys).build()))
        .hasMessageStartingWith("INVALID_ARGUMENT")
        .hasMessageEndingWith("send the same request to StreamPayments");
    assertThat(states.getLast().getUnknownKeysList()).containsExactly("x");
    assertThat(states.getFirst().getAsOf()).isNotEmpty().isEqualTo(states.getLast().getAsOf());
    assertThat(payments.stream().mapToInt(part -> part.getPaymentsCount()).sum())
        .isEqualTo(keys.size());
    for (var part : payments) {
      assertThat(part.getNextIndex()).isEqualTo(part.getPaymentsList().getLast().getIndex() + 1);
    }
    long entryCount = 0;
    for (var page : pages) {
      entryCount += page.getEntriesCount();
      assertThat(page.getNextIndex()).isEqualTo(entryCount);
    }
    assertThat(entryCount).isEqualTo(endIndex);
  }

  @Test
  void reportsMistakesByStatusCode() {
    assertThatThrownBy(
            () ->
                submitPayments(
                    Collections.nCopies(2_000_000, Payment.getDefaultInstance())
                        .toArray(Payment[]::new)))
        .hasMessage("INVALID_ARGUMENT: the request has more than 200000 elements");
    assertThatThrownBy(() -> submitPayments(createPayment("", "1:0", 0)))
        .hasMessageStartingWith("INVALID_ARGUMENT: payments[0]: idempotency key length is 0");
    assertThatThrownBy(() -> submitPayments(createPayment("big", "1:0", 1_000_001)))
        .hasMessageContaining("attachment size in bytes is 1000001");
    assertThatThrownBy(
            () -> stub.getPayment(GetPaymentRequest.newBuilder().setIdempotencyKey("x").build()))
        .hasMessageStartingWith("NOT_FOUND");
  }

  @Test
  void hasAConstantForEachOutcome() {
    for (var outcome : org.zinnia.tierlog.protocol.ledger.Outcome.values()) {
      assertThat(Outcome.getDescriptor().findValueByName("OUTCOME_" + outcome)).isNotNull();
    }
  }

  private static Payment createPayment(String key, String payee, int attachmentBytes) {
    return Payment.newBuilder()
        .setIdempotencyKey(key)
        .setFrom("0:0")
        .setTo(payee)
        .setAmount(1)
        .setAttachment(ByteString.copyFrom(new byte[attachmentBytes]))
        .build();
  }

  private static List<SubmitResult> submitPayments(Payment... payments) {
    return stub.submitPayments(
            SubmitPaymentsRequest.newBuilder().addAllPayments(List.of(payments)).build())
        .getResultsList();
  }
}
