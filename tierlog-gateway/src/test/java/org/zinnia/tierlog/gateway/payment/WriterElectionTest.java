package org.zinnia.tierlog.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.gateway.api.Admission;
import org.zinnia.tierlog.gateway.api.ApiException;
import org.zinnia.tierlog.gateway.api.WriterRouter;
import org.zinnia.tierlog.gateway.writer.LogProbe;
import org.zinnia.tierlog.gateway.writer.MemberIdentity;
import org.zinnia.tierlog.gateway.writer.PaymentStore;
import org.zinnia.tierlog.gateway.writer.WriterElection;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** Elections on a {@link ModelLog}, with peer connections over loopback. */
@Timeout(60)
class WriterElectionTest {
  private static final Crypto CRYPTO = Crypto.createNative();

  private final ModelLog log = new ModelLog();
  private final List<ModelGateway> runningGateways = new ArrayList<>();
  private boolean isFirstGenerationStale;

  /** Whether the next gateway's table never gets the records that it lacks. */
  private boolean isRebuildEndless;

  /** Whether the gateways' bundles and proofs of freshness get no answer. */
  private volatile boolean isLogStalled;

  private final CompletableFuture<?> stalledCall = new CompletableFuture<>();
  private FakeCluster cluster;
  private ClientContext context;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new FakeCluster();
    context = new ClientContext(cluster.getGenesis(), CRYPTO, 1);
  }

  @AfterEach
  void stopCluster() throws Exception {
    stalledCall.completeExceptionally(new TimeoutException());
    List.copyOf(runningGateways).reversed().forEach(ModelGateway::stopGateway);
    context.close();
    cluster.close();
  }

  @Test
  void keepsAWriterThatWasAnnouncedAfterTheGenerationWasRead() throws Exception {
    new ModelGateway().waitForGeneration(1);
    isFirstGenerationStale = true;

    new ModelGateway().waitForGeneration(1);

    assertThat(getGeneration()).isEqualTo(1);
  }

  @Test
  void followsARecordOfAnEarlierReleaseDespiteAStaleGeneration() throws Exception {
    InstructionId id = new InstructionId(ModelLog.MEMBER, StreamSet.GENERATION_STREAM, 0);
    log.orderBundle(log.signBundle(id, List.of(Bytes.encodeUtf8("TLG1C"))));
    isFirstGenerationStale = true;

    long generation = new ModelGateway().election.getWriter().get().generation();

    assertThat(generation).isEqualTo(2);
  }

  /** Bug 1158. */
  @Test
  void aStandbyThatRebuildsItsTableFollowsTheNextWriter() throws Exception {
    ModelGateway first = new ModelGateway();
    first.waitForGeneration(1);
    isRebuildEndless = true;
    ModelGateway rebuilding = new ModelGateway();
    isRebuildEndless = false;
    rebuilding.waitForGeneration(1);

    first.stopGateway();
    Thread.sleep(Duration.ofSeconds(1));
    new ModelGateway().waitForGeneration(2);

    rebuilding.waitForGeneration(2);
  }

  /** Bug 339. */
  @Test
  void replacesAWriterThatNoCallerCanUseWhichTakesOverOnlyWhenOneCan() throws Exception {
    ModelGateway first = new ModelGateway();
    first.waitForGeneration(1);
    ModelGateway second = new ModelGateway();
    second.waitForGeneration(1);

    first.listenerFailure = Optional.of("the certificate has expired");
    second.waitForGeneration(2);
    first.waitForGeneration(2);
    second.stopGateway();
    Thread.sleep(Duration.ofSeconds(3));

    assertThat(getGeneration()).isEqualTo(2);
    first.listenerFailure = Optional.empty();
    first.waitForGeneration(3);
  }

  @Test
  void keepsTheWriterWhileNoGatewayReachesTheLog() throws Exception {
    ModelGateway writer = new ModelGateway();
    writer.waitForGeneration(1);
    ModelGateway standby = new ModelGateway();
    standby.waitForGeneration(1);

    writer.setLogReachable(false);
    standby.setLogReachable(false);
    Thread.sleep(Duration.ofSeconds(5)); // Exceeds WriterElection.READINESS_TIMEOUT.
    standby.setLogReachable(true);
    writer.setLogReachable(true);

    assertThat(getGeneration()).isEqualTo(1);
  }

  @Test
  void replacesAnIsolatedWriterWhichTakesOverAgainWhenItsSuccessorStops() throws Exception {
    ModelGateway first = new ModelGateway();
    first.waitForGeneration(1);
    ModelGateway second = new ModelGateway();
    second.waitForGeneration(1);

    first.setLogReachable(false);
    second.waitForGeneration(2);
    first.isLogReachable = true;
    first.waitForGeneration(2);
    second.stopGateway();

    // The deadline precedes the end of WriterElection.MIN_STANDBY_PERIOD.
    long deadlineNs = System.nanoTime() + Duration.ofSeconds(8).toNanos();
    while (getGeneration() < 3 && System.nanoTime() - deadlineNs < 0) {
      Thread.sleep(10);
    }
    assertThat(getGeneration()).isEqualTo(3);
    first.waitForGeneration(3);
  }

  /** Bug 1063. */
  @Test
  void readsTheHistoryWhileItWaitsForItsProtocolVersion() throws Exception {
    ModelProcess earlier = new ModelProcess(log, new MemoryKeyTable(), new Random(1));
    earlier.start(StreamSet.createWritable(ModelLog.MEMBER), Duration.ofHours(1));
    assertThat(earlier.trySubmit(List.of(Payments.createPayment("a", 1)))).isPresent();
    earlier.drainSubmissions();
    Genesis genesis = cluster.getGenesis();
    context.close();
    context =
        new ClientContext(
            new Genesis(
                "old",
                genesis.seed(),
                genesis.committeeCount(),
                genesis.parameters(),
                genesis.members(),
                3),
            CRYPTO,
            1);

    ModelGateway early = new ModelGateway();
    while (!early.election.findFailure().orElseThrow().endsWith("is complete")) {
      Thread.sleep(10);
    }

    assertThat(early.table.findPayments(List.of("a"))).containsKey("a");
    assertThat(getGeneration()).isOne();
  }

  /** Bug 1082. */
  @Test
  void aReplacedWriterDoesNotWaitForItsRevokedPayments() throws Exception {
    ModelGateway first = new ModelGateway();
    PaymentStore store = first.election.getWriter().get().store();
    isLogStalled = true;
    CompletableFuture<?> call = store.submitPayments(List.of(Payments.createPayment("a", 1)), null);

    synchronized (log) {
      new ModelProcess(log, new MemoryKeyTable(), new Random(1))
          .start(StreamSet.createWritable(ModelLog.MEMBER), Duration.ofHours(1));
    }

    // The maintenance interval is 2 s, and the timeout of a drain 10 s.
    assertThat(call)
        .failsWithin(Duration.ofSeconds(9))
        .withThrowableOfType(ExecutionException.class);
  }

  /**
   * Bug 5: the writer of the latest generation denied a key that a process of an earlier one had
   * saved.
   */
  @Test
  void deniesNoKeyAfterATakeoverThatItHasNotNoticed() throws Exception {
    ModelGateway gateway = new ModelGateway();
    gateway.waitForGeneration(1);
    WriterRouter router =
        new WriterRouter(
            gateway.election, () -> 0, new Admission().getMetrics(), Duration.ofMillis(10));
    assertThat(
            router.findPayments(List.of("a"), System.nanoTime() + Duration.ofMinutes(1).toNanos()))
        .isEmpty();
    synchronized (log) {
      ModelProcess delayed = new ModelProcess(log, new MemoryKeyTable(), new Random(1));
      delayed.start(StreamSet.createWritable(ModelLog.MEMBER), Duration.ofHours(1));
      assertThat(delayed.trySubmit(List.of(Payments.createPayment("a", 1)))).isPresent();
      delayed.drainSubmissions();
    }

    try {
      assertThat(
              router.findPayments(
                  List.of("a"), System.nanoTime() + Duration.ofSeconds(1).toNanos()))
          .containsKey("a");
    } catch (ApiException e) {
      assertThat(e.getKind()).isEqualTo(ApiException.Kind.TIMEOUT);
    }
  }

  /**
   * Bug 16: a standby relied on a writer that had forgotten keys within the standby's retention.
   */
  @Test
  void paysNoKeyAgainThroughAWriterWithAShorterRetention() throws Exception {
    String datedKey = Payments.createDatedKey(log.timeMs, 1);
    List<Payment> payments =
        List.of(Payments.createPayment("a", 1), Payments.createPayment(datedKey, 1));
    ModelProcess earlier = new ModelProcess(log, new MemoryKeyTable(), new Random(1));
    earlier.start(StreamSet.createWritable(ModelLog.MEMBER), Duration.ofHours(1));
    assertThat(earlier.trySubmit(payments)).isPresent();
    earlier.drainSubmissions();
    log.timeMs += Duration.ofMinutes(90).toMillis();
    earlier.writer.runMaintenance();
    earlier.drainSubmissions();
    new ModelGateway().waitForGeneration(1);

    ModelGateway longer = new ModelGateway(Duration.ofHours(2), InetAddress.getLoopbackAddress());

    PaymentStore store = longer.election.getWriter().get().store();
    assertThat(longer.election.isWriter()).isFalse();
    assertThat(store.submitPayments(payments, null).get())
        .extracting(SubmitResult::status)
        .containsExactly(SubmitResult.Status.REPLAYED, SubmitResult.Status.OUTCOME_UNKNOWN);
    assertThat(store.findPayments(List.of(datedKey)).get().isOutcomeUnknown(datedKey)).isTrue();
  }

  /** Bug 1345. A table from before a recovery plan may have a cutoff that the log has not. */
  @Test
  void ordersTheCutoffOfItsTableOnceBeforeALookUpReportsIt() throws Exception {
    String datedKey = Payments.createDatedKey(log.timeMs, 1);
    ModelGateway gateway = new ModelGateway();
    PaymentStore store = gateway.election.getWriter().get().store();
    gateway.table.raiseCutoff(log.timeMs + 1);

    for (int count = 0; count < 2; count++) {
      long cutoffMs = store.findPayments(List.of(datedKey)).get().cutoffMs();

      assertThat(DatedKeys.isDatedBefore(datedKey, cutoffMs)).isTrue();
      synchronized (log) {
        assertThat(log.listCutoffs()).containsExactly(cutoffMs);
      }
    }
  }

  /** Bug 44: gRPC throws on a host name with an underscore. */
  @Test
  void reachesAWriterWhoseHostNameHasAnUnderscore() throws Exception {
    new ModelGateway(
            Duration.ofHours(1),
            InetAddress.getByAddress("gateway_1", InetAddress.getLoopbackAddress().getAddress()))
        .waitForGeneration(1);

    assertThat(new ModelGateway().election.getWriter().get().generation()).isOne();
  }

  /**
   * Bugs 44 and 46: an announcement that was unusable, or lost, kept every gateway from starting.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesAnAnnouncementThatItCannotUse(boolean isLost) throws Exception {
    orderFirstAnnouncement();
    if (isLost) {
      log.lostIndexes.add(0L);
    }

    assertThat(new ModelGateway().election.getWriter().get().generation()).isPositive();
  }

  /** Bug 45: a writer whose disk hung stayed ready, and kept all requests waiting. */
  @Test
  void replacesAWriterWhoseDiskHangsAndFailsItsCalls() throws Exception {
    ModelGateway first = new ModelGateway();
    PaymentStore store = first.election.getWriter().get().store();
    ModelGateway second = new ModelGateway();
    second.waitForGeneration(1);
    CompletableFuture<Void> hang = new CompletableFuture<>();
    CompletableFuture<Void> repair = new CompletableFuture<>();
    first.table.onUpdate =
        () -> {
          hang.complete(null);
          repair.join();
        };
    try {
      hang.get();
      CompletableFuture<?> call = store.findPayments(List.of("a"));

      second.waitForGeneration(2);
      first.waitForGeneration(2);

      assertThat(second.election.isWriter()).isTrue();
      assertThat(first.election.findFailure().orElseThrow()).contains("disk");
      assertThat(call).isCompletedExceptionally();
    } finally {
      repair.complete(null);
    }
  }

  private MemberIdentity createIdentity() {
    return new MemberIdentity(
        context.getEpochs(),
        ModelLog.MEMBER,
        CRYPTO.ed25519().createSigner(FakeCluster.getClientSecret(ModelLog.MEMBER)));
  }

  /** Its host is unusable, so the next gateway replaces it. */
  private void orderFirstAnnouncement() {
    Bytes announcement =
        new Encoder()
            .writeFixedBytes(Bytes.encodeUtf8("TLW1"))
            .writeInt(0)
            .write(new Address("gateway_1", 7482))
            .write(Hash.ZERO)
            .toBytes();
    log.orderBundle(
        log.signBundle(
            new InstructionId(ModelLog.MEMBER, StreamSet.GENERATION_STREAM, 0),
            List.of(announcement)));
  }

  private int getGeneration() {
    synchronized (log) {
      return log.getStream(StreamSet.GENERATION_STREAM).size();
    }
  }

  /** Returns thread-safe access to the log. An election's first read is the generation. */
  private LogAccess createLogAccess(MemoryKeyTable table) {
    ModelProcess process = new ModelProcess(log, table, new Random(1));
    process.hasExactSequences = true;
    AtomicBoolean isStale = new AtomicBoolean(isFirstGenerationStale);
    boolean hasEndlessRebuild = isRebuildEndless;
    return Reflection.newProxy(
        LogAccess.class,
        (_, method, arguments) -> {
          if (hasEndlessRebuild && method.getName().equals("readEntry")) {
            return stalledCall;
          }
          if (method.getName().equals("getNextSequences") && isStale.getAndSet(false)) {
            return CompletableFuture.completedFuture(List.of(0L));
          }
          if (isLogStalled && List.of("submitBundle", "refreshFloor").contains(method.getName())) {
            return stalledCall;
          }
          synchronized (log) {
            return method.invoke(process, arguments);
          }
        });
  }

  private final class ModelGateway {
    volatile boolean isLogReachable = true;
    volatile Optional<String> listenerFailure = Optional.empty();
    final LogProbe probe =
        new LogProbe(this::refreshFloor, () -> false, () -> Duration.ofSeconds(5));
    final WriterElection election;

    final MemoryKeyTable table = new MemoryKeyTable();

    ModelGateway() throws IOException {
      this(Duration.ofHours(1), InetAddress.getLoopbackAddress());
    }

    ModelGateway(Duration retention, InetAddress peerHost) throws IOException {
      this(retention, new InetSocketAddress(peerHost, 0));
    }

    ModelGateway(Duration retention, InetSocketAddress peerAddress) throws IOException {
      LogAccess access = createLogAccess(table);
      int member = ModelLog.MEMBER;
      election =
          new WriterElection(
              access,
              probe,
              createIdentity(),
              new KeyIndex(access, member, table, Payments.CIPHER, retention),
              () -> listenerFailure,
              peerAddress,
              runningGateways.size());
      runningGateways.add(this);
    }

    void waitForGeneration(long minGeneration) throws Exception {
      while (election.getWriter().get().generation() < minGeneration) {
        Thread.sleep(10);
      }
    }

    /** Blocks until the probe reports {@code isReachable}. */
    void setLogReachable(boolean isReachable) throws InterruptedException {
      isLogReachable = isReachable;
      while (probe.getFailure().isEmpty() != isReachable) {
        Thread.sleep(10);
      }
    }

    void stopGateway() {
      runningGateways.remove(this);
      election.resignWriter();
      election.close();
      probe.close();
    }

    private CompletableFuture<Void> refreshFloor() {
      return isLogReachable
          ? CompletableFuture.completedFuture(null)
          : CompletableFuture.failedFuture(new TimeoutException());
    }
  }
}
