package org.zinnia.tierlog.gateway;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.client.LogFollower;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.client.key.ClientKeys;
import org.zinnia.tierlog.gateway.payment.MessageCipher;
import org.zinnia.tierlog.gateway.v1.GatewayGrpc;
import org.zinnia.tierlog.gateway.v1.Payment;
import org.zinnia.tierlog.gateway.v1.SubmitPaymentsRequest;
import org.zinnia.tierlog.gateway.v1.SubmitResult;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Open-loop load on member 0's gateway, or on the SDK for comparison; see {@code
 * docs/reference/gateway.md}. A failed request is repeated without resetting its clock. Afterwards
 * the benchmark reads the log, and checks that each key is in it once, at the reported index.
 *
 * <p>Arguments: {@code LAB (sdk|grpc|http) PORT PAYMENTS_PER_S PAYMENTS_PER_REQUEST SECONDS}
 */
public final class GatewayBenchmark {
  /** With a key of 45 characters, an instruction has 400 bytes before its encryption. */
  private static final int ATTACHMENT_BYTES = 313;

  private static final int INSTRUCTION_BYTES = 400;
  private static final int WARM_UP_S = 15;
  private static final int RETRY_DELAY_MS = 1000;
  private static final int MAX_ATTEMPTS = 300;

  /** Saves payments, and returns their indexes. */
  private interface Target {
    List<Long> savePayments(List<Payment> payments) throws Exception;
  }

  private final String keySuffix = UUID.randomUUID().toString();
  private final Histogram latenciesUs = new ConcurrentHistogram(3);
  private final Map<Integer, Long> maxLatencyMsBySecond = new ConcurrentSkipListMap<>();
  private final AtomicInteger retryCount = new AtomicInteger();
  private final int requestSize;
  private final int paymentsPerS;
  private final long[] indexes;

  private GatewayBenchmark(int paymentsPerS, int requestSize, int durationS) {
    this.paymentsPerS = paymentsPerS;
    this.requestSize = requestSize;
    this.indexes = new long[paymentsPerS * (WARM_UP_S + durationS) / requestSize * requestSize];
  }

  public static void main(String[] arguments) throws Exception {
    Path lab = Path.of(arguments[0]);
    String mode = arguments[1];
    int port = Integer.parseInt(arguments[2]);
    GatewayBenchmark benchmark =
        new GatewayBenchmark(
            Integer.parseInt(arguments[3]),
            Integer.parseInt(arguments[4]),
            Integer.parseInt(arguments[5]));
    Crypto crypto = Crypto.createNative();
    Path keyFile = lab.resolve("replicas/0/keys/client.key");
    Bytes key = KeyFile.read(keyFile, KeyFile.Kind.CLIENT);
    try (ClientContext context =
        new ClientContext(GenesisFile.read(lab.resolve("genesis.json")), crypto, 1)) {
      TierlogClient client =
          context.newClient(0, crypto.ed25519().createSigner(key)).connect().join();
      long firstIndex = client.getFloor();
      benchmark.sendLoad(
          switch (mode) {
            case "sdk" -> createSdkTarget(client);
            case "grpc" -> createGrpcTarget(port);
            case "http" -> createHttpTarget(port);
            default -> throw new IllegalArgumentException("unknown mode " + mode);
          });
      if (!mode.equals("sdk")) {
        benchmark.checkLog(
            client,
            new MessageCipher(
                ClientKeys.readDecryptionSecrets(keyFile),
                () -> context.getEpochs().getLatestEpoch().getConfiguration()),
            firstIndex);
      }
    }
  }

  private void sendLoad(Target target) {
    Random random = new Random();
    long scheduledNs = System.nanoTime();
    long startNs = scheduledNs;
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int first = 0; first < indexes.length; first += requestSize) {
        scheduledNs += (long) (random.nextExponential() * 1e9 * requestSize / paymentsPerS);
        LockSupport.parkNanos(scheduledNs - System.nanoTime());
        int firstNumber = first;
        long requestNs = scheduledNs;
        threads.execute(() -> sendRequest(target, firstNumber, requestNs));
      }
    }
    System.out.printf(
        "%d payments at %.0f/s, %d repeated requests; ms: p50 %d, p99 %d, max %d%n",
        indexes.length,
        indexes.length * 1e9 / (System.nanoTime() - startNs),
        retryCount.get(),
        latenciesUs.getValueAtPercentile(50) / 1000,
        latenciesUs.getValueAtPercentile(99) / 1000,
        latenciesUs.getMaxValue() / 1000);
    System.out.println("max ms in each second, with the warm-up: " + maxLatencyMsBySecond.values());
  }

  private void sendRequest(Target target, int firstNumber, long scheduledNs) {
    List<Payment> payments =
        IntStream.range(firstNumber, firstNumber + requestSize)
            .mapToObj(this::createPayment)
            .toList();
    for (int attempt = 1; ; attempt++) {
      try {
        List<Long> saved = target.savePayments(payments);
        IntStream.range(0, requestSize).forEach(i -> indexes[firstNumber + i] = saved.get(i));
        break;
      } catch (Exception e) {
        Checks.checkState(attempt < MAX_ATTEMPTS, "a request failed %d times: %s", attempt, e);
        retryCount.incrementAndGet();
        LockSupport.parkNanos(RETRY_DELAY_MS * 1_000_000L);
      }
    }
    maxLatencyMsBySecond.merge(
        firstNumber / paymentsPerS, (System.nanoTime() - scheduledNs) / 1_000_000, Math::max);
    if (firstNumber >= paymentsPerS * WARM_UP_S) {
      latenciesUs.recordValue((System.nanoTime() - scheduledNs) / 1000);
    }
  }

  /** The key starts with a bijective scramble of the number, so keys are as unordered as UUIDs. */
  private Payment createPayment(int number) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    byte[] attachment = new byte[ATTACHMENT_BYTES];
    random.nextBytes(attachment);
    return Payment.newBuilder()
        .setIdempotencyKey(HexFormat.of().toHexDigits(Integer.reverse(number)) + "-" + keySuffix)
        .setFrom("0:" + random.nextInt(1000))
        .setTo(random.nextInt(1, 4) + ":" + random.nextInt(1000))
        .setAmount(random.nextInt(1, 1000))
        .setAttachment(ByteString.copyFrom(attachment))
        .build();
  }

  private void checkLog(TierlogClient client, MessageCipher cipher, long firstIndex) {
    long endIndex = Arrays.stream(indexes).max().orElseThrow() + 1;
    int foundCount = 0;
    try (LogFollower follower = client.follow(firstIndex)) {
      for (long index = firstIndex; index < endIndex; ) {
        for (LogEntry entry : follower.readNextPage().join().entries()) {
          index++;
          var payment = cipher.readRecord(entry.instruction()).findPayment();
          if (payment != null && payment.idempotencyKey().endsWith(keySuffix)) {
            int number = Integer.reverse(HexFormat.fromHexDigits(payment.idempotencyKey(), 0, 8));
            Checks.checkState(
                indexes[number] == entry.index(),
                "payment %d is at index %d, but was reported at %d",
                number,
                entry.index(),
                indexes[number]);
            foundCount++;
          }
        }
      }
    }
    Checks.checkState(foundCount == indexes.length, "the log has only %d payments", foundCount);
    System.out.println("each key is in the log once, at its reported index");
  }

  private static Target createSdkTarget(TierlogClient client) {
    return payments ->
        payments.stream()
            .map(payment -> client.submit(encodeTransfer(payment)).receipt())
            .toList()
            .stream()
            .map(receipt -> receipt.join().getIndex())
            .toList();
  }

  private static Bytes encodeTransfer(Payment payment) {
    byte[] attachment = new byte[INSTRUCTION_BYTES - Transfer.HEADER_BYTES];
    payment.getAttachment().copyTo(attachment, 0);
    return new Transfer(
            AccountId.parse(payment.getFrom()),
            AccountId.parse(payment.getTo()),
            payment.getAmount(),
            Bytes.wrap(attachment))
        .toBytes();
  }

  private static Target createGrpcTarget(int port) {
    ManagedChannel channel =
        NettyChannelBuilder.forAddress("127.0.0.1", port).usePlaintext().build();
    return payments ->
        GatewayGrpc.newBlockingStub(channel)
            .submitPayments(SubmitPaymentsRequest.newBuilder().addAllPayments(payments).build())
            .getResultsList()
            .stream()
            .map(SubmitResult::getIndex)
            .toList();
  }

  private static Target createHttpTarget(int port) {
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    URI uri = URI.create("http://127.0.0.1:" + port + "/v1/payment-batches");
    return payments -> {
      String body =
          payments.stream()
              .map(GatewayBenchmark::formatJson)
              .collect(Collectors.joining(",", "{\"payments\":[", "]}"));
      HttpResponse<byte[]> response =
          client.send(
              HttpRequest.newBuilder(uri)
                  .header("Content-Type", "application/json")
                  .POST(HttpRequest.BodyPublishers.ofString(body))
                  .build(),
              HttpResponse.BodyHandlers.ofByteArray());
      Checks.checkState(response.statusCode() == 200, "HTTP status %d", response.statusCode());
      return JsonMapper.shared().readTree(response.body()).findValues("index").stream()
          .map(JsonNode::longValue)
          .toList();
    };
  }

  private static String formatJson(Payment payment) {
    return JsonMapper.shared()
        .createObjectNode()
        .put("idempotency_key", payment.getIdempotencyKey())
        .put("from", payment.getFrom())
        .put("to", payment.getTo())
        .put("amount", payment.getAmount())
        .put(
            "attachment", Base64.getEncoder().encodeToString(payment.getAttachment().toByteArray()))
        .toString();
  }
}
