package org.zinnia.tierlog.gateway.writer;

import com.google.common.collect.Maps;
import java.lang.System.Logger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.payment.FoundPayments;
import org.zinnia.tierlog.gateway.payment.KeyGap;
import org.zinnia.tierlog.gateway.payment.KeyIndex;
import org.zinnia.tierlog.gateway.payment.KeyedRecord;
import org.zinnia.tierlog.gateway.payment.PaymentWriter;
import org.zinnia.tierlog.gateway.payment.SavedPayment;
import org.zinnia.tierlog.gateway.payment.SubmitResult;
import org.zinnia.tierlog.gateway.payment.WriterGeneration;
import org.zinnia.tierlog.protocol.Checks;

/** Runs a {@link PaymentWriter} on a thread of its own, for one generation. */
final class LocalWriter implements PaymentStore {
  private static final Logger LOGGER = System.getLogger(LocalWriter.class.getName());
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("gateway-writer").factory());

  /** A read that hangs on a virtual thread would keep its carrier from all other requests. */
  private final ExecutorService lookUpThreads =
      Executors.newFixedThreadPool(
          Runtime.getRuntime().availableProcessors(),
          Thread.ofPlatform().name("gateway-look-up").factory());

  private final Set<CompletableFuture<?>> calls = ConcurrentHashMap.newKeySet();
  private final KeyIndex keyIndex;
  private final PaymentWriter writer;
  private final CoalescedRead<Void> ownershipProofs;
  private final CoalescedRead<Void> ownershipChecks;

  /** Blocks until the key table is complete. */
  LocalWriter(
      KeyIndex keys,
      WriterGeneration generation,
      CompletableFuture<?> tableUpdate,
      Duration linger) {
    keyIndex = keys;
    writer = keys.startWriter(generation, tableUpdate, thread);
    ownershipProofs = new CoalescedRead<>(writer::proveOwnership);
    ownershipChecks = new CoalescedRead<>(writer::checkOwnership);
    var _ =
        thread.scheduleWithFixedDelay(
            () -> runOrFail(writer::sendPayments), 0, linger.toMillis(), TimeUnit.MILLISECONDS);
  }

  CompletableFuture<Void> getStart() {
    return writer.getStart();
  }

  CompletableFuture<Void> getTermination() {
    return writer.getTermination();
  }

  void runMaintenance() {
    thread.execute(() -> runOrFail(writer::runMaintenance));
    keyIndex.checkpointIfDue(
        instruction ->
            startCall(
                _ ->
                    CompletableFuture.completedFuture(instruction)
                        .thenComposeAsync(writer::orderCheckpoint, thread)));
  }

  @Override
  public CompletableFuture<List<SubmitResult>> submitPayments(
      List<? extends KeyedRecord> payments, @Nullable String caller) {
    return startCall(
        call ->
            CompletableFuture.completedFuture(payments)
                .thenApplyAsync(_ -> writer.preparePayments(payments, caller), lookUpThreads)
                .thenComposeAsync(
                    prepared -> {
                      Checks.checkState(!call.isDone(), "the call was cancelled");
                      List<CompletableFuture<SubmitResult>> results =
                          writer.trySubmit(prepared).orElseThrow(WriterOverloadedException::new);
                      return combineFutures(results, call)
                          .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
                    },
                    thread));
  }

  @Override
  public CompletableFuture<FoundPayments> findPayments(List<String> keys) {
    return startCall(
        call ->
            CompletableFuture.completedFuture(keys)
                .thenComposeAsync(_ -> collectPayments(keys, call), thread));
  }

  @Override
  public CompletableFuture<Void> proveOwnership() {
    return startCall(_ -> ownershipProofs.requestRead());
  }

  @Override
  public CompletableFuture<Void> checkOwnership() {
    return startCall(_ -> ownershipChecks.requestRead());
  }

  /**
   * Saves the pending payments, unless the writer has failed or is replaced, or its disk hangs. The
   * result completes when the key table is unused.
   */
  CompletableFuture<Void> stopWriter(boolean isReplaced) {
    thread.execute(writer::stopAfterDrain);
    RuntimeException stopped = new IllegalStateException("the writer has stopped");
    try {
      Duration timeout =
          isReplaced || keyIndex.findStall().isPresent() ? Duration.ZERO : DRAIN_TIMEOUT;
      getTermination().get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException | InterruptedException _) {
      LOGGER.log(
          Logger.Level.WARNING, "the writer stops without a result for any pending payments");
      thread.execute(() -> writer.fail(stopped));
    }
    lookUpThreads.shutdown();
    thread.shutdown();
    calls.forEach(call -> call.completeExceptionally(stopped));
    return CompletableFuture.runAsync(
        () -> {
          lookUpThreads.close();
          thread.close();
        },
        Thread::startVirtualThread);
  }

  /** Queues nothing behind a disk that hangs, and lets {@link #stopWriter} fail what is queued. */
  @SuppressWarnings("UndefinedEquals") // A CompletableFuture has identity equality.
  private <T> CompletableFuture<T> startCall(UnaryOperator<CompletableFuture<T>> operation) {
    Optional<String> stall = keyIndex.findStall();
    if (stall.isPresent()) {
      return CompletableFuture.failedFuture(new IllegalStateException(stall.get()));
    }
    CompletableFuture<T> call = new CompletableFuture<>();
    calls.add(call);
    var _ =
        operation
            .apply(call)
            .whenComplete(
                (result, failure) -> {
                  calls.remove(call);
                  if (failure == null) {
                    call.complete(result);
                  } else {
                    call.completeExceptionally(failure);
                  }
                });
    return call;
  }

  private CompletableFuture<FoundPayments> collectPayments(
      List<String> keys, CompletableFuture<?> call) {
    Map<String, CompletableFuture<SavedPayment>> payments = new HashMap<>();
    for (String key : keys) {
      var _ = payments.computeIfAbsent(key, _ -> writer.findPayment(key).orElse(null));
    }
    CompletableFuture<Long> cutoffMs = writer.confirmCutoff(keys);
    Optional<KeyGap> gap = writer.getGap();
    List<CompletableFuture<?>> results = new ArrayList<>(payments.values());
    results.add(cutoffMs);
    return combineFutures(results, call)
        .thenApply(
            _ ->
                new FoundPayments(
                    Map.copyOf(Maps.transformValues(payments, CompletableFuture::join)),
                    cutoffMs.join(),
                    gap));
  }

  private void runOrFail(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      writer.fail(e);
    }
  }

  /** Abandons {@code futures} if {@code call} is cancelled, so that the writer can drop them. */
  private static CompletableFuture<Void> combineFutures(
      Collection<? extends CompletableFuture<?>> futures, CompletableFuture<?> call) {
    var _ =
        call.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                // Dependent futures would each wrap any other exception, with a stack trace.
                CompletionException cause = new CompletionException(failure);
                futures.forEach(future -> future.completeExceptionally(cause));
              }
            });
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
  }
}
