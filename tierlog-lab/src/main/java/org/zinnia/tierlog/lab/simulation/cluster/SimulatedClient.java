package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.BelowHorizonException;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.mempool.entry.Admission;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.server.ServerHooks;

/**
 * Submits one stream's transfers through an entry replica. After a refusal, a broken connection or
 * a timeout it moves to another replica, and resends what is unsaved with other bundle boundaries.
 */
public final class SimulatedClient {
  private static final int MAX_BUNDLE_INSTRUCTIONS = 6;
  private static final int RECONNECT_DELAY_MS = 50;

  /** Like the SDK, the client returns to its own replica after this long, if that has caught up. */
  private static final int AVOIDANCE_MS = 4000;

  /** The client creates no instructions while it has this many unsaved ones. */
  private static final int MAX_UNSAVED_COUNT = 96;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Observer observer;
  private final StreamId stream;

  private final int meanIntervalMs;
  private final Bytes attachment;

  /** By sequence. */
  private final List<Long> creationTimesMs = new ArrayList<>();

  private final List<Long> latenciesMs = new ArrayList<>();
  private Machine entry;

  /** The process that the client is connected to, or null while it waits to reconnect. */
  private @Nullable ReplicaProcess connection;

  /** The last two processes that it has sent unsaved instructions to. Either may answer. */
  private final SequencedSet<ReplicaProcess> usedProcesses = new LinkedHashSet<>();

  private long connectedMs;
  private long savedHeight;

  /** Whether its own replica has answered first since the client left it. */
  private boolean isOwnReplicaProven;

  private int sentCount;
  private long lastProgressMs;

  SimulatedClient(
      Cluster cluster,
      Observer observer,
      StreamId stream,
      int meanIntervalMs,
      int attachmentBytes) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.random = cluster.getRandom();
    this.observer = observer;
    this.stream = stream;

    this.meanIntervalMs = meanIntervalMs;
    this.attachment = Bytes.wrap(new byte[attachmentBytes]);
    this.entry = cluster.getMachines().get(stream.member());
  }

  public StreamId getStream() {
    return stream;
  }

  public int getCreatedCount() {
    return creationTimesMs.size();
  }

  public int getSavedCount() {
    return latenciesMs.size();
  }

  /**
   * Returns, by sequence, the time from the creation of each saved instruction until it was saved.
   */
  public List<Long> getLatenciesMs() {
    return Collections.unmodifiableList(latenciesMs);
  }

  /** Returns the bytes that the client submits at {@code sequence}, whenever it does. */
  public Bytes getInstruction(long sequence) {
    int payee = (int) (sequence % cluster.getSpec().memberCount());
    int account = (int) (sequence % SimulatedKeys.ACCOUNT_COUNT);
    return new Transfer(
            new AccountId(stream.member(), account),
            new AccountId(payee, 0),
            1 + sequence,
            attachment)
        .toBytes();
  }

  /** Creates an instruction now, besides the periodic ones, and returns its sequence. */
  public int createInstruction() {
    if (getSavedCount() == getCreatedCount()) {
      lastProgressMs = scheduler.getNowMs();
    }
    creationTimesMs.add(scheduler.getNowMs());
    sendInstructions();
    return getCreatedCount() - 1;
  }

  void startSubmitting() {
    scheduler.scheduleAfter(0, this::connect);
    scheduler.scheduleAfter(RECONNECT_DELAY_MS, this::checkConnection);
    scheduler.scheduleAfter(random.nextInt(meanIntervalMs), this::createPeriodicInstruction);
  }

  /**
   * Reads the runs of this stream that {@code checkpoint} covers, as the entry replica's API does.
   */
  void onSaved(Machine source, LogStore store, SavedCheckpoint checkpoint) {
    try {
      readSavedRuns(source, store, checkpoint);
    } catch (HistoryUnavailableException _) {
      usedProcesses.remove(source.getProcess());
      connection = source.equals(entry) ? null : connection;
    }
  }

  private void readSavedRuns(Machine source, LogStore store, SavedCheckpoint checkpoint) {
    while (usedProcesses.contains(source.getProcess())) {
      long height;
      try {
        height = store.findHeightBySequence(stream, getSavedCount()).orElse(Long.MAX_VALUE);
      } catch (BelowHorizonException _) {
        // Like the SDK, the client ends an instruction that is proven to be ordered, without a
        // receipt.
        latenciesMs.add(scheduler.getNowMs() - creationTimesMs.get(getSavedCount()));
        continue;
      }
      if (height > checkpoint.order().checkpoint().height()) {
        return;
      }
      savedHeight = height;
      isOwnReplicaProven |= source.getIndex() == stream.member();
      for (StoredRun stored : store.readBlock(height).runs()) {
        if (stored.run().bundle().stream().equals(stream)) {
          observer.onSaved(checkpoint, stored.run());
          while (getSavedCount() < stored.run().bundle().getEndSequence()) {
            latenciesMs.add(scheduler.getNowMs() - creationTimesMs.get(getSavedCount()));
          }
        }
      }
      lastProgressMs = scheduler.getNowMs();
    }
  }

  private void createPeriodicInstruction() {
    if (getCreatedCount() - getSavedCount() < MAX_UNSAVED_COUNT) {
      createInstruction();
    }
    scheduler.scheduleAfter(random.nextInt(2 * meanIntervalMs), this::createPeriodicInstruction);
  }

  private void checkConnection() {
    Machine own = cluster.getVotingSite(stream.member());
    long timeoutMs = 2L * cluster.getSpec().parameters().resendTimeoutMs();
    boolean isLate =
        getSavedCount() < getCreatedCount() && scheduler.getNowMs() - lastProgressMs > timeoutMs;
    if (connection == null || !connection.equals(entry.getProcess()) || isLate) {
      Configuration configuration = cluster.getLatestEpoch().getConfiguration();
      List<Machine> machines =
          cluster.getMachines().stream()
              .filter(machine -> !NodeIds.isObserver(configuration.getNodeId(machine.getSiteId())))
              .toList();
      entry = machines.get(random.nextInt(machines.size()));
      connect();
    } else if (!entry.equals(own)
        && (isOwnReplicaProven || scheduler.getNowMs() - connectedMs > AVOIDANCE_MS)
        && own.getProcess() != null
        && Objects.requireNonNull(own.getStatus()).checkpoint().height() >= savedHeight) {
      entry = own;
      connect();
    }
    if (getSavedCount() == getCreatedCount()) {
      usedProcesses.clear();
    }
    scheduler.scheduleAfter(RECONNECT_DELAY_MS, this::checkConnection);
  }

  private void connect() {
    connection = entry.getProcess();
    connectedMs = scheduler.getNowMs();
    isOwnReplicaProven = false;
    sentCount = getSavedCount();
    lastProgressMs = scheduler.getNowMs();
    sendInstructions();
  }

  private void sendInstructions() {
    sentCount = Math.max(sentCount, getSavedCount());
    while (connection != null && sentCount < getCreatedCount()) {
      ReplicaProcess process = connection;
      usedProcesses.addLast(process);
      if (usedProcesses.size() > 2) {
        usedProcesses.removeFirst();
      }
      ServerHooks hooks = entry.getHooks();
      int count =
          Math.min(getCreatedCount() - sentCount, 1 + random.nextInt(MAX_BUNDLE_INSTRUCTIONS));
      VerifiedBundle bundle = createBundle(process, sentCount, count);
      sentCount += count;
      process.callReplica(
          replica -> {
            // Like the client API, a replica that is still recovering refuses.
            boolean isRefused =
                !replica.getStatus().isActive()
                    || hooks.submitBundle(replica, bundle) instanceof Admission.Refused;
            if (isRefused && process.equals(connection)) {
              connection = null;
            }
          });
    }
  }

  private VerifiedBundle createBundle(ReplicaProcess process, int firstSequence, int count) {
    List<Bytes> instructions =
        IntStream.range(firstSequence, firstSequence + count)
            .mapToObj(this::getInstruction)
            .toList();
    // The cluster's chain may be that of a discarded log. The SDK learns a term from its replica
    // too.
    Epoch entryEpoch = process.getEpochs().getLatestEpoch();
    Epoch epoch = cluster.getLatestEpoch();
    return SimulatedKeys.createBundle(
        entryEpoch.getTerm().number() > epoch.getTerm().number() ? entryEpoch : epoch,
        stream,
        firstSequence,
        instructions);
  }
}
