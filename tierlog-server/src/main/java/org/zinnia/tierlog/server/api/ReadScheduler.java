package org.zinnia.tierlog.server.api;

import io.grpc.Status;
import io.grpc.StatusException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.BelowHorizonException;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.execution.CertifiedState;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.server.egress.EgressScheduler;

/**
 * Runs each read on its own virtual thread, which waits for the replica's progress and for the
 * store. Cancelling a read interrupts that thread. The store is read only on the read executor,
 * whose threads are never interrupted, since an interrupt closes a file channel.
 */
final class ReadScheduler implements AutoCloseable {
  /** The steps of one read. A {@link StatusException} is its answer. */
  @FunctionalInterface
  interface Task {
    void runTask(Scope scope) throws InterruptedException, StatusException;
  }

  private final LatestValue<OrderCertificate> certificates = new LatestValue<>();
  private final LatestValue<SavedCheckpoint> savedCheckpoints = new LatestValue<>();
  private final LatestValue<CertifiedState> states = new LatestValue<>();
  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("api-read").factory());
  private final ReplicaHandle replica;
  private final Executor readExecutor;
  private final EgressScheduler egress;
  private final long maxWaitMs;
  private volatile long lastCertificateNs = System.nanoTime();

  ReadScheduler(
      ReplicaHandle replica, Executor readExecutor, EgressScheduler egress, long maxWaitMs) {
    this.replica = replica;
    this.readExecutor = readExecutor;
    this.egress = egress;
    this.maxWaitMs = maxWaitMs;
  }

  void publishCertificate(OrderCertificate certificate) {
    lastCertificateNs = System.nanoTime();
    certificates.publishValue(certificate);
  }

  /** Returns the time since the latest order certificate was published, or since the start. */
  long getCommitAgeMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastCertificateNs);
  }

  void publishSaved(SavedCheckpoint saved) {
    savedCheckpoints.publishValue(saved);
  }

  void publishState(@Nullable CertifiedState state) {
    states.publishValue(state);
  }

  boolean isAwaitingReplies() {
    return savedCheckpoints.hasWaiters();
  }

  /**
   * Starts a read. If the task does not return normally, {@code failureListener} gets the reason.
   */
  Future<?> startTask(MemberQuota caller, Task task, Consumer<Status> failureListener) {
    Status stopping = Status.UNAVAILABLE.withDescription("the replica is stopping");
    try {
      return threads.submit(
          () -> {
            Scope scope = new Scope(caller);
            try {
              task.runTask(scope);
            } catch (StatusException e) {
              failureListener.accept(e.getStatus());
            } catch (InterruptedException _) {
              // Otherwise the call was cancelled, and nobody receives the status.
              failureListener.accept(stopping);
            } catch (RuntimeException | Error e) {
              failureListener.accept(Status.INTERNAL.withDescription(e.toString()));
            } finally {
              scope.finishTurn(0);
              scope.retainedStates.forEach(CertifiedState::release);
            }
          });
    } catch (RejectedExecutionException _) {
      failureListener.accept(stopping);
      return CompletableFuture.completedFuture(stopping);
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  /** The blocking operations of one task. All its waits for progress share one deadline. */
  final class Scope {
    private final MemberQuota caller;
    private final List<CertifiedState> retainedStates = new ArrayList<>();
    private long deadlineNs;
    private @Nullable CompletableFuture<EgressScheduler.Turn> turn;

    private Scope(MemberQuota caller) {
      this.caller = caller;
      restartDeadline();
    }

    int getMember() {
      return caller.member();
    }

    long getDeadlineNs() {
      return deadlineNs;
    }

    void restartDeadline() {
      deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(maxWaitMs);
    }

    /** Waits until the upload has room for a part of the log, and returns its size in bytes. */
    int awaitTurn() throws InterruptedException {
      turn = egress.requestTurn(caller.member());
      try {
        return turn.get().getPageBytes();
      } catch (ExecutionException e) {
        throw new IllegalStateException(e);
      }
    }

    /** Ends the turn, if the task has requested one, after a response of {@code byteCount}. */
    void finishTurn(int byteCount) {
      if (turn != null && !turn.cancel(false)) {
        turn.join().finishTransfer(byteCount);
      }
      turn = null;
    }

    /** Returns the latest order certificate, once it has reached a height and a log size. */
    OrderCertificate awaitCertificate(long minHeight, long minIndex)
        throws InterruptedException, StatusException {
      return awaitProgress(
          certificates,
          order -> covers(order, minHeight, minIndex),
          "a committed checkpoint with height >= " + minHeight + " and log size >= " + minIndex);
    }

    /** Returns the latest order certificate, once its timestamp is above {@code timeMs}. */
    OrderCertificate awaitCertificateAfter(long timeMs)
        throws InterruptedException, StatusException {
      return awaitProgress(
          certificates,
          order -> order.checkpoint().timestampMs() > timeMs,
          "a committed checkpoint with timestamp > " + timeMs);
    }

    /** Returns the latest saved checkpoint, once it has reached a height and a log size. */
    SavedCheckpoint awaitSaved(long minHeight, long minIndex)
        throws InterruptedException, StatusException {
      Predicate<SavedCheckpoint> condition = saved -> covers(saved.order(), minHeight, minIndex);
      SavedCheckpoint latest = savedCheckpoints.getValue();
      if (latest == null || !condition.test(latest)) {
        replica.requestReplies();
      }
      return awaitProgress(
          savedCheckpoints,
          condition,
          "the replies for a checkpoint with height >= "
              + minHeight
              + " and log size >= "
              + minIndex);
    }

    /**
     * Returns the latest certified state, once it and its checkpoint have reached these log sizes.
     * Its rows stay readable until the task ends.
     */
    CertifiedState awaitState(long minExecutedIndex, long minIndex)
        throws InterruptedException, StatusException {
      CertifiedState latest;
      do {
        latest =
            awaitProgress(
                states,
                state ->
                    state.summary().logSize() >= minExecutedIndex
                        && covers(state.certificate(), 0, minIndex),
                "a certified state with log size >= "
                    + minExecutedIndex
                    + " under a checkpoint with log size >= "
                    + minIndex);
      } while (!latest.tryRetain());
      retainedStates.add(latest);
      return latest;
    }

    /** Returns once the certified state includes the block at {@code minHeight}. */
    void awaitStateHeight(long minHeight) throws InterruptedException, StatusException {
      awaitProgress(
          states,
          state -> state.summary().block().height() >= minHeight,
          "a certified state with height >= " + minHeight);
    }

    /**
     * Runs a read of the store, in the member's turn. The reader must accept the request's values.
     */
    <T> T readStore(Supplier<T> reader) throws InterruptedException, StatusException {
      CompletableFuture<T> result = new CompletableFuture<>();
      caller.reads().acquire();
      try {
        readExecutor.execute(() -> completeRead(reader, result));
        return result.get();
      } catch (RejectedExecutionException _) {
        caller.reads().release();
        throw Status.UNAVAILABLE.withDescription("the replica's read queue is full").asException();
      } catch (ExecutionException e) {
        if (e.getCause() instanceof BelowHorizonException pruned) {
          throw Status.OUT_OF_RANGE.withDescription(pruned.getMessage()).asException();
        }
        throw Status.UNAVAILABLE
            .withDescription("the replica failed to read: " + e.getCause())
            .withCause(e.getCause())
            .asException();
      }
    }

    private <T> void completeRead(Supplier<T> reader, CompletableFuture<T> result) {
      try {
        result.complete(reader.get());
      } catch (RuntimeException | Error e) {
        // Other failures end only this call: no request may be able to stop a replica.
        if (e instanceof DamagedStoreException) {
          replica.reportFailure(e);
        }
        result.completeExceptionally(e);
      } finally {
        caller.reads().release();
      }
    }

    private <T> T awaitProgress(LatestValue<T> latest, Predicate<T> condition, String description)
        throws InterruptedException, StatusException {
      T value = latest.awaitValue(condition, deadlineNs);
      if (value == null) {
        throw Status.UNAVAILABLE
            .withDescription("the replica waited " + maxWaitMs + " ms for " + description)
            .asException();
      }
      return value;
    }

    private static boolean covers(OrderCertificate order, long minHeight, long minIndex) {
      return order.checkpoint().height() >= minHeight && order.checkpoint().logSize() >= minIndex;
    }
  }
}
