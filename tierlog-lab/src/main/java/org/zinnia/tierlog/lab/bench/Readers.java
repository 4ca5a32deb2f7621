package org.zinnia.tierlog.lab.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.client.LogFollower;
import org.zinnia.tierlog.client.LogPage;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.lab.history.HistoryEvent;
import org.zinnia.tierlog.lab.history.HistoryWriter;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.state.FeedCursor;

/**
 * Clients that follow the log from its end and change replica every few seconds. Each verified page
 * becomes one read line, with a random one of its entries.
 */
final class Readers implements AutoCloseable {
  private static final long MIN_REPLICA_CHANGE_INTERVAL_US = 1_000_000;
  private static final long MAX_REPLICA_CHANGE_INTERVAL_US = 5_000_000;

  private final RunClock clock;
  private final @Nullable HistoryWriter history;
  private final List<LogFollower> followers = new ArrayList<>();
  private final List<CompletableFuture<Void>> results = new ArrayList<>();
  private final AtomicLong readCount = new AtomicLong();
  private volatile boolean isClosed;

  Readers(RunClock clock, @Nullable HistoryWriter history) {
    this.clock = clock;
    this.history = history;
  }

  /**
   * Starts a reader on a client that nothing else uses, at the log size that the client last saw.
   */
  void startReader(int reader, TierlogClient client) {
    LogFollower follower = client.follow(FeedCursor.createInCurrentTerm(client.getFloor()));
    followers.add(follower);
    results.add(
        CompletableFuture.runAsync(
            () -> followLog(reader, client, follower),
            Thread.ofVirtual().name("bench-reader-" + reader)::start));
  }

  /** Stops the readers and returns how many pages they read. Throws if one of them has failed. */
  long finishReading() {
    close();
    results.forEach(CompletableFuture::join);
    return readCount.get();
  }

  @Override
  public void close() {
    isClosed = true;
    followers.forEach(LogFollower::close);
  }

  private void followLog(int reader, TierlogClient client, LogFollower follower) {
    clock.sleepUntil(0);
    long nextChangeUs = MIN_REPLICA_CHANGE_INTERVAL_US;
    while (true) {
      long sentUs = clock.getNowUs();
      if (sentUs >= nextChangeUs) {
        client.changeReadReplica();
        nextChangeUs =
            sentUs
                + ThreadLocalRandom.current()
                    .nextLong(MIN_REPLICA_CHANGE_INTERVAL_US, MAX_REPLICA_CHANGE_INTERVAL_US);
      }
      try {
        recordPage(reader, sentUs, follower.readNextPage().join());
      } catch (CompletionException e) {
        if (isClosed) {
          return;
        }
        throw e;
      }
    }
  }

  private void recordPage(int reader, long sentUs, LogPage page) {
    long completedUs = clock.getNowUs();
    readCount.incrementAndGet();
    if (history == null) {
      return;
    }
    HistoryEvent.ReadEntry sample = null;
    if (!page.entries().isEmpty()) {
      LogEntry entry =
          page.entries().get(ThreadLocalRandom.current().nextInt(page.entries().size()));
      sample = new HistoryEvent.ReadEntry(entry.index(), Hash.compute(entry.instruction()));
    }
    history.writeEvent(
        new HistoryEvent.Read(
            reader, page.replica(), sentUs, completedUs, page.checkpoint().logSize(), sample));
  }
}
