package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.entry.Admission;
import org.zinnia.tierlog.core.entry.LogCondition;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.protocol.RecentVolume;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * One member's open-loop load. Like the SDK, it has a stream for each lane, lingers to fill a
 * bundle, and gives it to the stream with the fewest in flight. It replaces an entry replica that
 * dies, and hedges the oldest bundles through others during a stall.
 */
public final class LoadClient {
  /** An instruction stands for 40 of 400 B, which keeps execution out of the run time. */
  public static final int INSTRUCTION_BYTES = 16_000;

  private static final int MAX_BUNDLE_INSTRUCTIONS = 4;
  private static final int CHECK_INTERVAL_MS = 100;
  private static final double STALL_RESEND_TIMEOUTS = 1.5;
  private static final int MAX_ROUND_INTERVAL_TIMEOUTS = 3;
  private static final int WINDOW_BYTES = 40 << 20;
  private static final int BUNDLE_OVERHEAD_BYTES = 2048;
  private static final int MIN_HEDGE_BYTES = 64 << 10;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final int member;
  private final SavedListener savedListener;
  private final Bytes instruction;
  private final List<StreamState> streams;

  /** The creation times of the instructions that are in no bundle yet. */
  private List<Long> draft = new ArrayList<>();

  private final int resendTimeoutMs;
  private final RecentVolume savedVolume;

  /** All but the first are hedges. */
  private final List<Call> calls = new ArrayList<>();

  /** The rounds of the current stall, or 0 if there is none. */
  private int roundCount;

  private long nextRoundMs;
  private long roundOldestMs;
  private int targetCallCount;
  private long nextSearchMs;

  /** Is told of each instruction when it is saved. */
  @FunctionalInterface
  public interface SavedListener {
    void onSaved(BundleHeader bundle, long creationMs, long sealedMs);
  }

  private record PendingBundle(VerifiedBundle bundle, List<Long> creationTimesMs, long sealedMs) {}

  private static final class Call {
    final Machine machine;

    /** By stream number. */
    final long[] sentSequences;

    /** After a refusal, nothing is sent before this time. */
    long retryMs;

    long lastSavedMs;

    Call(Machine machine, int streamCount) {
      this.machine = machine;
      this.sentSequences = new long[streamCount];
    }
  }

  private static final class StreamState {
    final StreamId id;
    final Deque<PendingBundle> unsaved = new ArrayDeque<>();
    long nextSequence;

    StreamState(StreamId id) {
      this.id = id;
    }
  }

  LoadClient(Cluster cluster, int member, SavedListener savedListener) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.member = member;
    this.savedListener = savedListener;
    AccountId account = new AccountId(member, 0);
    Bytes attachment = Bytes.wrap(new byte[INSTRUCTION_BYTES - Transfer.HEADER_BYTES]);
    this.instruction = new Transfer(account, account, 1, attachment).toBytes();
    this.streams =
        IntStream.range(0, cluster.getSpec().committeeCount())
            .mapToObj(number -> new StreamState(new StreamId(member, number)))
            .toList();
    this.resendTimeoutMs = cluster.getSpec().parameters().resendTimeoutMs();
    this.savedVolume = new RecentVolume(resendTimeoutMs);
    calls.add(new Call(cluster.getMachines().get(member), streams.size()));
    scheduler.scheduleAfter(cluster.getRandom().nextInt(CHECK_INTERVAL_MS), this::checkConnection);
  }

  public void createInstruction() {
    List<Long> current = draft;
    current.add(scheduler.getNowMs());
    if (current.size() == MAX_BUNDLE_INSTRUCTIONS) {
      sealDraft(current);
    } else if (current.size() == 1) {
      scheduler.scheduleAfter(
          cluster.getSpec().parameters().bundleLingerMs(), () -> sealDraft(current));
    }
  }

  void onSaved(Machine source, LogStore store, SavedCheckpoint checkpoint) {
    Call call = findCall(source);
    if (call == null) {
      return;
    }
    for (StreamState stream : streams) {
      while (!stream.unsaved.isEmpty() && isSaved(stream.unsaved.getFirst(), store, checkpoint)) {
        PendingBundle saved = stream.unsaved.removeFirst();
        for (long creationMs : saved.creationTimesMs()) {
          savedListener.onSaved(saved.bundle().getHeader(), creationMs, saved.sealedMs());
        }
        savedVolume.addCost(saved.bundle().getByteCount(), scheduler.getNowMs());
        call.lastSavedMs = scheduler.getNowMs();
      }
    }
  }

  private static boolean isSaved(PendingBundle pending, LogStore store, SavedCheckpoint saved) {
    StreamId stream = pending.bundle().getHeader().stream();
    long lastSequence = pending.bundle().getHeader().getEndSequence() - 1;
    try {
      return store.findHeightBySequence(stream, lastSequence).orElse(Long.MAX_VALUE)
          <= saved.order().checkpoint().height();
    } catch (HistoryUnavailableException _) {
      // It was ordered below a snapshot.
      return true;
    }
  }

  private void sealDraft(List<Long> creationTimesMs) {
    if (!creationTimesMs.equals(draft)) {
      return;
    }
    draft = new ArrayList<>();
    StreamState stream =
        Collections.min(streams, Comparator.comparingInt(state -> state.unsaved.size()));
    VerifiedBundle bundle =
        SimulatedKeys.createBundle(
            cluster.getLatestEpoch(),
            stream.id,
            stream.nextSequence,
            Collections.nCopies(creationTimesMs.size(), instruction));
    stream.nextSequence += creationTimesMs.size();
    PendingBundle pending = new PendingBundle(bundle, creationTimesMs, scheduler.getNowMs());
    stream.unsaved.add(pending);
    sendBundles();
  }

  private @Nullable Call findCall(Machine machine) {
    for (Call call : calls) {
      if (call.machine.equals(machine)) {
        return call;
      }
    }
    return null;
  }

  private List<PendingBundle> listUnsaved() {
    return streams.stream()
        .flatMap(stream -> stream.unsaved.stream())
        .sorted(Comparator.comparingLong(PendingBundle::sealedMs))
        .toList();
  }

  private void checkConnection() {
    long nowMs = scheduler.getNowMs();
    calls.removeIf(call -> call.machine.getProcess() == null);
    if (calls.isEmpty()) {
      openCall(_ -> true);
    }
    if (calls.isEmpty()) {
      scheduler.scheduleAfter(CHECK_INTERVAL_MS, this::checkConnection);
      return;
    }
    List<PendingBundle> unsaved = listUnsaved();
    long stallStartMs = nowMs - (long) (STALL_RESEND_TIMEOUTS * resendTimeoutMs);
    if (unsaved.isEmpty() || unsaved.getFirst().sealedMs() > stallStartMs) {
      roundCount = 0;
      Call kept = calls.getFirst().lastSavedMs > stallStartMs ? calls.getFirst() : calls.getLast();
      calls.retainAll(List.of(kept));
    } else if (roundCount == 0 || nowMs >= nextRoundMs) {
      startRound(unsaved.getFirst().sealedMs());
    }
    if (roundCount > 0 && calls.size() < targetCallCount && nowMs >= nextSearchMs) {
      boolean isFirstCallSuspect =
          calls.getFirst().lastSavedMs <= stallStartMs
              || (targetCallCount > 2 && roundCount > MAX_ROUND_INTERVAL_TIMEOUTS);
      if (!openCall(
          condition ->
              condition == LogCondition.NORMAL
                  || (condition == LogCondition.OVERLOADED && isFirstCallSuspect))) {
        nextSearchMs = nowMs + resendTimeoutMs;
      }
    }
    sendBundles();
    scheduler.scheduleAfter(CHECK_INTERVAL_MS, this::checkConnection);
  }

  /** Keeps one hedge, or three if the oldest bundle is that of the previous round. */
  private void startRound(long oldestMs) {
    roundCount++;
    nextRoundMs =
        scheduler.getNowMs()
            + (long) Math.min(roundCount, MAX_ROUND_INTERVAL_TIMEOUTS) * resendTimeoutMs;
    int keptCount = roundCount > 1 && oldestMs == roundOldestMs ? 2 : 1;
    roundOldestMs = oldestMs;
    while (calls.size() > keptCount) {
      calls.remove(1);
    }
    targetCallCount = 2 * keptCount;
  }

  /** Probes a random replica, and returns whether it has opened a call to that. */
  private boolean openCall(Predicate<LogCondition> isUseful) {
    List<Machine> unused =
        cluster.getMachines().stream()
            .filter(
                machine ->
                    machine.getProcess() != null
                        && !machine.isPaused()
                        && findCall(machine) == null)
            .toList();
    if (unused.isEmpty()) {
      return false;
    }
    Machine machine = unused.get(cluster.getRandom().nextInt(unused.size()));
    return isUseful.test(Objects.requireNonNull(machine.getStatus()).logCondition())
        && calls.add(new Call(machine, streams.size()));
  }

  private void sendBundles() {
    List<PendingBundle> unsaved = listUnsaved();
    for (Call call : calls) {
      long room =
          call.equals(calls.getFirst())
              ? WINDOW_BYTES
              : MIN_HEDGE_BYTES + 2 * savedVolume.getCost();
      for (int index = 0; index < unsaved.size() && room > 0; index++) {
        VerifiedBundle bundle = unsaved.get(index).bundle();
        room -= bundle.getByteCount() + BUNDLE_OVERHEAD_BYTES;
        sendBundle(call, bundle);
      }
    }
  }

  private void sendBundle(Call call, VerifiedBundle bundle) {
    int stream = bundle.getHeader().stream().stream();
    ReplicaProcess process = call.machine.getProcess();
    if (process == null
        || scheduler.getNowMs() < call.retryMs
        || bundle.getHeader().firstSequence() < call.sentSequences[stream]) {
      return;
    }
    call.sentSequences[stream] = bundle.getHeader().getEndSequence();
    Runnable submit =
        () ->
            process.callReplica(
                replica -> {
                  if (call.machine.getHooks().submitBundle(replica, bundle)
                      instanceof Admission.Refused refused) {
                    call.retryMs = scheduler.getNowMs() + refused.retryAfterMs();
                    call.sentSequences[stream] =
                        Math.min(call.sentSequences[stream], bundle.getHeader().firstSequence());
                  }
                });
    // Connections between replicas have numbers from 0.
    int connectionNumber = -1 - (member * streams.size() + stream);
    call.machine.getProcessor().receiveBundle(connectionNumber, bundle.getByteCount(), submit);
  }
}
