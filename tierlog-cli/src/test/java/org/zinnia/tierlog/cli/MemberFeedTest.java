package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.ExecutedPayment;
import org.zinnia.tierlog.client.FeedEntry;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.client.MemberFeed;
import org.zinnia.tierlog.client.PaymentFeed;
import org.zinnia.tierlog.client.PaymentReader;
import org.zinnia.tierlog.client.PrunedHistoryException;
import org.zinnia.tierlog.client.StatementLineReader;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.lab.cluster.FileTrees;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.state.FeedCursor;

/** Compares feeds with a scan of the log, on replicas with real sockets, keys and disks. */
@Timeout(300)
class MemberFeedTest {
  private static final int MEMBER = 3;
  private static final int TRANSFER_COUNT = 3000;
  private static final int LARGE_ATTACHMENT_BYTES = 800_000;

  @Test
  void aBackfilledReplicaServesEveryRangeInPagesThatEndWithinABatch(@TempDir Path directory)
      throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    try (GovernanceCluster cluster = new GovernanceCluster(directory);
        ClientContext context =
            new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1)) {
      TierlogClient payer =
          context.newClient(0, cluster.readClientKey(0)).setStreams(0, 4).connect().join();
      IntStream.range(0, TRANSFER_COUNT)
          .mapToObj(number -> payer.submit(createTransfer(number, random)).receipt())
          .toList()
          .forEach(CompletableFuture::join);
      List<ExecutedPayment> expected = scanLog(payer);
      assertThat(expected)
          .map(ExecutedPayment::outcome)
          .contains(Outcome.SETTLED, Outcome.UNKNOWN_ACCOUNT, Outcome.INSUFFICIENT_FUNDS);
      cluster.stopReplica(MEMBER);
      FileTrees.deleteTree(cluster.getDataDirectory(MEMBER));
      cluster.startReplica(MEMBER);
      cluster.waitUntilActive(MEMBER);

      Set<Integer> replicas = ConcurrentHashMap.newKeySet();
      // Until the backfill has ended, another replica must give the same answers.
      do {
        replicas.clear();
        try (TierlogClient client =
            context
                .newClient(MEMBER, cluster.readClientKey(MEMBER))
                .setStreams(0, 0)
                .setConnectionHook((replica, _) -> replicas.add(replica))
                .connect()
                .join()) {
          checkRange(client, expected, 0, TRANSFER_COUNT);
          for (int round = 0; round < 10; round++) {
            int firstIndex = random.nextInt(TRANSFER_COUNT);
            checkRange(client, expected, firstIndex, random.nextInt(firstIndex, TRANSFER_COUNT));
          }
        }
      } while (!replicas.equals(Set.of(MEMBER)));
    }
  }

  /** Eight consecutive large transfers exceed a page, so it ends within their block. */
  private static Bytes createTransfer(int number, SplittableRandom random) {
    boolean isLarge = number / 8 == 100;
    AccountId payee = new AccountId(isLarge ? MEMBER : random.nextInt(6), random.nextInt(3));
    Bytes attachment = Bytes.wrap(new byte[isLarge ? LARGE_ATTACHMENT_BYTES : random.nextInt(400)]);
    return new Transfer(new AccountId(0, 0), payee, 1, attachment).toBytes();
  }

  private static List<ExecutedPayment> scanLog(TierlogClient client) {
    List<LogEntry> entries = new ArrayList<>();
    while (entries.size() < TRANSFER_COUNT) {
      entries.addAll(client.readRange(entries.size(), TRANSFER_COUNT).join().entries());
    }
    return new PaymentReader(client, MEMBER).selectPayments(entries);
  }

  private static void checkRange(
      TierlogClient client, List<ExecutedPayment> expected, long firstIndex, long endIndex) {
    try (PaymentFeed feed = new PaymentFeed(client, MEMBER, firstIndex, endIndex)) {
      for (long index = firstIndex; feed.hasNextPage(); ) {
        long pageIndex = index;
        PaymentFeed.Page page = feed.readNextPage();
        assertThat(page.payments())
            .isEqualTo(
                expected.stream()
                    .filter(
                        payment ->
                            payment.entry().index() >= pageIndex
                                && payment.entry().index() < page.nextIndex())
                    .toList());
        index = page.nextIndex();
      }
    }
  }

  /** Bugs 850 and 855. */
  @Test
  void aFeedDeliversTheExpiriesDirectlyBeforeAJarOnce(@TempDir Path directory) throws Exception {
    try (GovernanceCluster cluster = new GovernanceCluster(directory);
        ClientContext context =
            new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1)) {
      cluster.applyChanges("--app-setting default_currency=EUR");
      TierlogClient client =
          context.newClient(0, cluster.readClientKey(0)).setStreams(0, 1).connect().join();
      Leg leg =
          new Leg(new AccountId(0, 0), new AccountId(MEMBER, 0), 1, CurrencyCode.parse("EUR"));
      Bytes transfer = new Transfer(leg.payer(), leg.payee(), 1, Bytes.EMPTY).toBytes();
      client.submit(transfer).receipt().join();
      Bytes reserve =
          new LedgerInstruction.Reserve(System.currentTimeMillis() + 10_000, List.of(leg))
              .toBytes();
      client.submit(reserve).receipt().join();
      Polling.waitUntil(
          Duration.ofMinutes(1), () -> client.findReservation(1).join().value().isEmpty());
      cluster.applyChanges("--application " + RecordingApplication.writeJar(directory));
      client.submit(transfer).receipt().join();
      client.submit(transfer).receipt().join();

      assertThat(readUntilJar(client, 0))
          .containsExactly("0 TRANSFER EUR", "1 RESERVE EUR", "2 EXPIRY EUR", "next 3");
      assertThat(readUntilJar(client, 2)).containsExactly("2 EXPIRY EUR", "next 3");
      assertThat(readUntilJar(client, 3)).containsExactly("next 3");

      // Bug 1101: a feed also resumes at an expiry's own cursor.
      FeedEntry expiry = readOtherEvents(client, FeedCursor.createAtIndex(0), 3).getLast();
      assertThat(expiry.isExpiry()).isTrue();
      assertThat(readOtherEvents(client, expiry.cursor(), 3)).containsExactly(expiry);
    }
  }

  /** Bug 1101: expiries share an index, so only their own cursors separate them. */
  @Test
  void aFeedResumesBetweenTwoExpiriesOfOneIndex(@TempDir Path directory) throws Exception {
    try (GovernanceCluster cluster = new GovernanceCluster(directory);
        ClientContext context =
            new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1)) {
      cluster.applyChanges("--app-setting default_currency=EUR");
      TierlogClient client =
          context.newClient(0, cluster.readClientKey(0)).setStreams(0, 1).connect().join();
      Leg leg =
          new Leg(new AccountId(0, 0), new AccountId(MEMBER, 0), 1, CurrencyCode.parse("EUR"));
      Bytes reserve =
          new LedgerInstruction.Reserve(System.currentTimeMillis() + 90_000, List.of(leg))
              .toBytes();
      client.submit(reserve).receipt().join();
      client.submit(reserve).receipt().join();
      cluster.setClockOffsetMs(90_000);
      Polling.waitUntil(
          Duration.ofMinutes(2), () -> client.findReservation(1).join().value().isEmpty());
      client
          .submit(new Transfer(leg.payer(), leg.payee(), 1, Bytes.EMPTY).toBytes())
          .receipt()
          .join();

      List<FeedEntry> expiries = readOtherEvents(client, FeedCursor.createAtIndex(2), 3);

      assertThat(expiries).map(FeedEntry::getExpiredId).containsExactly(0L, 1L);
      assertThat(readOtherEvents(client, expiries.getFirst().cursor(), 3)).isEqualTo(expiries);
      assertThat(readOtherEvents(client, expiries.getLast().cursor(), 3))
          .containsExactly(expiries.getLast());
    }
  }

  private static List<FeedEntry> readOtherEvents(
      TierlogClient client, FeedCursor start, long endIndex) {
    List<FeedEntry> events = new ArrayList<>();
    try (PaymentFeed feed = new PaymentFeed(client, MEMBER, start, endIndex)) {
      while (feed.hasNextPage()) {
        events.addAll(feed.readNextPage().otherEvents());
      }
    }
    return events;
  }

  /** Bug 1007: the pruned expiry has the position of the first retained instruction. */
  @Test
  void theCursorOfAPrunedFeedSelectsEveryRetainedPayment(@TempDir Path directory) throws Exception {
    try (GovernanceCluster cluster = new GovernanceCluster(directory);
        ClientContext context =
            new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1)) {
      cluster.applyChanges("--app-setting default_currency=EUR");
      TierlogClient client =
          context.newClient(0, cluster.readClientKey(0)).setStreams(0, 1).connect().join();
      Leg leg =
          new Leg(new AccountId(0, 0), new AccountId(MEMBER, 0), 1, CurrencyCode.parse("EUR"));
      Bytes reserve =
          new LedgerInstruction.Reserve(System.currentTimeMillis() + 10_000, List.of(leg))
              .toBytes();
      client.submit(reserve).receipt().join();
      assertThat(client.getOutcome(0).join()).isEqualTo(Outcome.RESERVED);
      long reservedAtMs = client.findBlock(0).join().timestampMs();
      cluster.applyChanges("--parameter retention_s=2");
      Polling.waitUntil(
          Duration.ofMinutes(2),
          () ->
              findPruning(client).filter(error -> error.getFirstCursor().batch() == 2).isPresent());
      cluster.applyChanges("--parameter retention_s=0");
      PrunedHistoryException error = findPruning(client).orElseThrow();
      client
          .submit(new Transfer(leg.payer(), leg.payee(), 1, Bytes.EMPTY).toBytes())
          .receipt()
          .join();

      // Bug 1084: the first block was still cached, so no replica reported the time as pruned.
      assertThatThrownBy(() -> client.findBlockAfter(reservedAtMs).join())
          .hasCauseInstanceOf(PrunedHistoryException.class);
      assertThat(error).hasMessageEndingWith("starts at index 1, and a feed at the cursor 1:2:0");
      try (PaymentFeed feed = new PaymentFeed(client, MEMBER, error.getFirstCursor(), 2)) {
        assertThat(feed.readNextPage().payments())
            .map(payment -> payment.entry().index())
            .containsExactly(1L);
      }
    }
  }

  private static Optional<PrunedHistoryException> findPruning(TierlogClient client) {
    return new MemberFeed(client, MEMBER, FeedCursor.createAtIndex(0), MemberFeed.NO_END_INDEX)
        .readNextPage()
        .handle((_, error) -> PrunedHistoryException.findIn(error))
        .join();
  }

  private static List<String> readUntilJar(TierlogClient client, long firstIndex) {
    List<String> lines = new ArrayList<>();
    StatementLineReader reader = new StatementLineReader(client, MEMBER);
    long nextIndex = firstIndex;
    try (PaymentFeed feed = new PaymentFeed(client, MEMBER, firstIndex, MemberFeed.NO_END_INDEX)) {
      while (feed.hasNextPage()) {
        PaymentFeed.Page page = feed.readNextPage();
        reader
            .readLines(page)
            .forEach(line -> lines.add(line.index() + " " + line.kind() + " " + line.currency()));
        nextIndex = page.nextIndex();
      }
    } catch (IllegalArgumentException e) {
      assertThat(e).hasMessageContaining("is of an application jar");
      lines.add("next " + nextIndex);
    }
    return lines;
  }
}
