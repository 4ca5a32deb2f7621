package org.zinnia.tierlog.replica.sync;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.port.FastReads;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.ReplicaListener;

/**
 * A replica's reads of its own store, whose records may be in an archive. A slow read moves to a
 * read thread, and the call throws {@link FastReads.SlowReadException}. The caller repeats its step
 * at a later poll, and then gets the result. Only the protocol thread calls it.
 */
public final class DeferredReads implements StoreReads {
  private static final int COMPLETION_POLL_MS = 2;

  private static final class Read {
    /**
     * Null until a read thread has finished. It returns the value, or throws the read's exception.
     */
    volatile @Nullable Supplier<?> result;
  }

  private final ReplicaListener listener;
  private final StepClock clock;
  private final Map<List<Object>, Read> readsByKey = new HashMap<>();
  private @Nullable Read lastRead;

  public DeferredReads(ReplicaListener listener, StepClock clock) {
    this.listener = listener;
    this.clock = clock;
  }

  @Override
  @SuppressWarnings("unchecked") // Equal keys name the same read.
  public <T> T runRead(Supplier<T> read, Object... key) {
    Read submitted = readsByKey.get(List.of(key));
    Supplier<?> result = submitted == null ? null : submitted.result;
    if (result != null) {
      return (T) result.get();
    }
    try {
      return FastReads.callFastOnly(read);
    } catch (FastReads.SlowReadException e) {
      if (submitted == null && (lastRead == null || lastRead.result != null)) {
        submitRead(read, List.of(key));
      }
      clock.schedulePoll(clock.getNowMs() + COMPLETION_POLL_MS);
      throw e;
    }
  }

  @Override
  public void discardResults() {
    readsByKey.clear();
  }

  private void submitRead(Supplier<?> read, List<Object> key) {
    Read submitted = new Read();
    Runnable task =
        () -> {
          try {
            Object value = read.get();
            submitted.result = () -> value;
          } catch (HistoryUnavailableException e) {
            submitted.result =
                () -> {
                  throw e;
                };
          }
        };
    if (listener.submitRead(task)) {
      readsByKey.put(key, submitted);
      lastRead = submitted;
    }
  }
}
