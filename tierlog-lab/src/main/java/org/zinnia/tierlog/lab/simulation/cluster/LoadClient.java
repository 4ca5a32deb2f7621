package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.entry.Admission;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * One member's open-loop load. Like the SDK, it has a stream for each lane, lingers to fill a
 * bundle, and gives it to the stream with the fewest in flight. It has no window, and leaves its
 * entry replica only if that dies, refuses it or saves nothing.
 */
public final class LoadClient {
  /** An instruction stands for 40 of 400 B, which keeps execution out of the run time. */
  public static final int INSTRUCTION_BYTES = 16_000;

  private static final int MAX_BUNDLE_INSTRUCTIONS = 16;
  private static final int CHECK_INTERVAL_MS = 100;
  private static final int STALL_RESEND_TIMEOUTS = 3;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final int member;
  private final LongConsumer savedListener;
  private final Bytes instruction;
  private final List<StreamState> streams;

  /** The creation times of the instructions that are in no bundle yet. */
  private List<Long> draft = new ArrayList<>();

  private Machine entry;
  private @Nullable ReplicaProcess connection;
  private long lastProgressMs;

  /** When to resend everything after a refusal; {@link Long#MAX_VALUE} if there was none. */
  private long retryMs = Long.MAX_VALUE;

  private record PendingBundle(VerifiedBundle bundle, List<Long> creationTimesMs) {}

  private static final class StreamState {
    final StreamId id;
    final Deque<PendingBundle> unsaved = new ArrayDeque<>();
    long nextSequence;

    StreamState(StreamId id) {
      this.id = id;
    }
  }

  /** Creates a client that reports the creation time of each instruction when it is saved. */
  LoadClient(Cluster cluster, int member, LongConsumer savedListener) {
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
    this.entry = cluster.getMachines().get(member);
    this.connection = entry.getProcess();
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
    if (!source.equals(entry)) {
      return;
    }
    for (StreamState stream : streams) {
      while (!stream.unsaved.isEmpty() && isSaved(stream.unsaved.getFirst(), store, checkpoint)) {
        stream.unsaved.removeFirst().creationTimesMs().forEach(savedListener::accept);
        lastProgressMs = scheduler.getNowMs();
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
    stream.unsaved.add(new PendingBundle(bundle, creationTimesMs));
    sendBundle(bundle);
  }

  private void checkConnection() {
    long nowMs = scheduler.getNowMs();
    if (streams.stream().allMatch(stream -> stream.unsaved.isEmpty())) {
      lastProgressMs = nowMs;
    }
    long stallMs = (long) STALL_RESEND_TIMEOUTS * cluster.getSpec().parameters().resendTimeoutMs();
    if (entry.getProcess() == null || nowMs - lastProgressMs > stallMs) {
      List<Machine> running =
          cluster.getMachines().stream().filter(machine -> machine.getProcess() != null).toList();
      entry = running.get(cluster.getRandom().nextInt(running.size()));
      connection = entry.getProcess();
      lastProgressMs = nowMs;
      retryMs = nowMs;
    }
    if (nowMs >= retryMs) {
      retryMs = Long.MAX_VALUE;
      streams.forEach(stream -> stream.unsaved.forEach(pending -> sendBundle(pending.bundle())));
    }
    scheduler.scheduleAfter(CHECK_INTERVAL_MS, this::checkConnection);
  }

  private void sendBundle(VerifiedBundle bundle) {
    Machine machine = entry;
    ReplicaProcess process = connection;
    if (process == null || retryMs != Long.MAX_VALUE) {
      return;
    }
    Runnable submit =
        () ->
            process.callReplica(
                replica -> {
                  if (machine.getHooks().submitBundle(replica, bundle)
                      instanceof Admission.Refused refused) {
                    retryMs = Math.min(retryMs, scheduler.getNowMs() + refused.retryAfterMs());
                  }
                });
    // Connections between replicas have numbers from 0.
    int connectionNumber = -1 - (member * streams.size() + bundle.getHeader().stream().stream());
    machine.getProcessor().receiveBundle(connectionNumber, bundle.getByteCount(), submit);
  }
}
