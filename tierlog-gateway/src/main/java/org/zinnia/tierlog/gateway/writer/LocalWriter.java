package org.zinnia.tierlog.gateway.writer;

import java.lang.System.Logger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.zinnia.tierlog.gateway.payment.KeyIndex;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.gateway.payment.PaymentWriter;
import org.zinnia.tierlog.gateway.payment.SavedPayment;
import org.zinnia.tierlog.gateway.payment.SubmitResult;

/** Runs a {@link PaymentWriter} on a thread of its own, for one term. */
final class LocalWriter implements PaymentStore, AutoCloseable {
  private static final Logger LOGGER = System.getLogger(LocalWriter.class.getName());
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(10);

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("gateway-writer").factory());
  private final PaymentWriter writer;
  private final CoalescedRead<Void> ownershipProofs;
  private final CoalescedRead<Void> ownershipChecks;

  /** Blocks until earlier writers are fenced and the key table is complete. */
  LocalWriter(KeyIndex keys, CompletableFuture<?> tableUpdate, Duration linger) {
    writer = keys.startWriter(tableUpdate, thread);
    ownershipProofs = new CoalescedRead<>(writer::proveOwnership);
    ownershipChecks = new CoalescedRead<>(writer::checkOwnership);
    var _ =
        thread.scheduleWithFixedDelay(
            () -> runOrFail(writer::sendPayments), 0, linger.toMillis(), TimeUnit.MILLISECONDS);
  }

  CompletableFuture<Void> getTermination() {
    return writer.getTermination();
  }

  void runMaintenance() {
    thread.execute(() -> runOrFail(writer::runMaintenance));
  }

  @Override
  public CompletableFuture<List<SubmitResult>> submitPayments(List<Payment> payments) {
    return CompletableFuture.completedFuture(payments)
        .thenApply(writer::preparePayments)
        .thenComposeAsync(
            prepared -> {
              List<CompletableFuture<SubmitResult>> results =
                  writer.trySubmit(prepared).orElseThrow(WriterOverloadedException::new);
              return combineFutures(results)
                  .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
            },
            thread);
  }

  @Override
  public CompletableFuture<Map<String, SavedPayment>> findPayments(List<String> keys) {
    return CompletableFuture.completedFuture(keys).thenComposeAsync(this::collectPayments, thread);
  }

  @Override
  public CompletableFuture<Void> proveOwnership() {
    return ownershipProofs.requestRead();
  }

  @Override
  public CompletableFuture<Void> checkOwnership() {
    return ownershipChecks.requestRead();
  }

  /** Saves the pending payments and releases the streams, unless the writer has failed. */
  @Override
  public void close() {
    thread.execute(writer::releaseStreams);
    try {
      getTermination().get(RELEASE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException | InterruptedException e) {
      LOGGER.log(Logger.Level.WARNING, "the writer stops without releasing its streams");
      thread.execute(() -> writer.fail(new IllegalStateException("the writer has stopped", e)));
    }
    thread.close();
  }

  private CompletableFuture<Map<String, SavedPayment>> collectPayments(List<String> keys) {
    Map<String, SavedPayment> payments = new HashMap<>();
    List<CompletableFuture<Void>> insertions = new ArrayList<>();
    for (String key : keys) {
      writer
          .findPayment(key)
          .map(pending -> pending.thenAccept(saved -> payments.put(key, saved)))
          .ifPresent(insertions::add);
    }
    return combineFutures(insertions).thenApply(_ -> payments);
  }

  private void runOrFail(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      writer.fail(e);
    }
  }

  private static CompletableFuture<Void> combineFutures(
      List<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
  }
}
