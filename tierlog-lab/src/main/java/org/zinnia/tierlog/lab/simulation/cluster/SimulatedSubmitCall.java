package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.zinnia.tierlog.client.failover.SubmitFailover;
import org.zinnia.tierlog.client.failover.SubmitTransport;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.mempool.entry.Admission;
import org.zinnia.tierlog.protocol.SubmitCredit;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.server.api.CreditWindow;

/** Both ends of one Submit call. */
final class SimulatedSubmitCall implements SubmitTransport.Call {
  private static final int FLOW_CONTROL_WINDOW_BYTES = 4 << 20;

  private final SimulatedSubmitter submitter;
  private final SubmitFailover<LoadClient.SealedBundle> failover;
  private final ClientConnection connection;

  /** The server's unanswered bundles, by stream and request id. */
  private final Map<Integer, NavigableMap<Long, Request>> unanswered = new TreeMap<>();

  private final CreditWindow credit = new CreditWindow();
  private int inFlightBytes;

  private record Request(BundleHeader header, long cost) {}

  SimulatedSubmitCall(SimulatedSubmitter submitter, ClientConnection connection) {
    this.submitter = submitter;
    this.failover = submitter.getFailover();
    this.connection = connection;
    if (connection.isOpen()) {
      connection.getServer().getSubmitCalls().add(this);
    } else {
      onServerStopped();
    }
  }

  @Override
  public int getReplica() {
    return connection.getServer().getMember();
  }

  @Override
  public boolean isReady() {
    return inFlightBytes < FLOW_CONTROL_WINDOW_BYTES;
  }

  @Override
  public void sendBundle(long requestId) {
    VerifiedBundle bundle = Objects.requireNonNull(failover.findBundle(requestId)).getBundle();
    inFlightBytes += bundle.getByteCount();
    connection.sendRequest(
        bundle.getByteCount(),
        process -> process.callReplica(replica -> admitBundle(replica, requestId, bundle)));
  }

  @Override
  public void stopSending() {
    submitter.scheduleTask(
        submitter.getTimeoutMs(), () -> connection.getServer().getSubmitCalls().remove(this));
  }

  void onServerStopped() {
    connection.sendResponse(
        () -> submitter.scheduleTask(Machine.PROCESS_EXIT_MS, () -> submitter.onCallFailed(this)));
  }

  /** Sends the results that the server's new saved checkpoint completes. */
  void onSaved(LogStore store, SavedCheckpoint checkpoint) {
    for (NavigableMap<Long, Request> stream : unanswered.values()) {
      while (!stream.isEmpty()
          && isSaved(stream.firstEntry().getValue().header(), store, checkpoint)) {
        Map.Entry<Long, Request> saved = stream.pollFirstEntry();
        credit.onAnswered(saved.getValue().cost());
        sendResponse(() -> onResult(saved.getKey(), checkpoint));
      }
    }
  }

  private void admitBundle(Replica replica, long requestId, VerifiedBundle bundle) {
    long cost = SubmitCredit.computeCost(bundle.getByteCount());
    credit.onReceived(cost);
    Admission admission = connection.getServer().getHooks().submitBundle(replica, bundle);
    if (admission instanceof Admission.Refused refused) {
      credit.onAnswered(cost);
      sendResponse(() -> failover.onRefused(this, requestId, refused.retryAfterMs()));
    } else {
      unanswered
          .computeIfAbsent(bundle.getHeader().stream().stream(), _ -> new TreeMap<>())
          .put(requestId, new Request(bundle.getHeader(), cost));
    }
    if (admission instanceof Admission.AlreadyOrdered) {
      replica.requestReplies();
    }
    queryAllowanceIfDue();
    connection.sendResponse(
        () -> {
          inFlightBytes -= bundle.getByteCount();
          failover.sendBundles();
        });
  }

  private void queryAllowanceIfDue() {
    if (connection.isOpen() && credit.tryStartQuery()) {
      var _ =
          Objects.requireNonNull(connection.getServer().getProcess())
              .queryAllowance(submitter.getMember())
              .thenAccept(
                  allowance -> {
                    if (credit.onAllowance(allowance)) {
                      sendResponse(() -> {});
                    }
                    queryAllowanceIfDue();
                  });
    }
  }

  private void sendResponse(Runnable resultHandler) {
    long creditLimit = credit.announceLimit();
    connection.sendResponse(
        () -> {
          failover.onResponse(this, creditLimit);
          resultHandler.run();
        });
  }

  private void onResult(long requestId, SavedCheckpoint checkpoint) {
    submitter.raiseFloor(checkpoint.order().checkpoint().logSize());
    LoadClient.SealedBundle bundle = failover.findBundle(requestId);
    if (bundle != null) {
      bundle.onSaved();
      failover.onResolved(requestId);
    }
  }

  private static boolean isSaved(BundleHeader header, LogStore store, SavedCheckpoint saved) {
    try {
      return store.getNextSequence(header.stream()) >= header.getEndSequence()
          && store
                  .findHeightBySequence(header.stream(), header.getEndSequence() - 1)
                  .orElse(Long.MAX_VALUE)
              <= saved.order().checkpoint().height();
    } catch (HistoryUnavailableException _) {
      // It was ordered below a snapshot.
      return true;
    }
  }
}
