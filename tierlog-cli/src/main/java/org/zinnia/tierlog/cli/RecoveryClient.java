package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.api.RecoverRequest;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryPlanner;
import org.zinnia.tierlog.protocol.governance.RecoveryReport;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/** Calls {@code Recover} on every replica of the current epoch. */
final class RecoveryClient {
  /** Covers a TLS handshake with each member of the largest cluster. */
  private static final int MAX_CALL_TIMEOUT_S = 20;

  private final Epoch epoch;
  private final TierlogClient client;
  private final long timeoutMs;

  RecoveryClient(ClientOptions options, ClientContext context, Set<Integer> ignoredMembers)
      throws IOException {

    this.epoch = options.epochOptions.fetchLatestEpoch(context.getEpochs(), ignoredMembers);
    this.client = options.newClient(context).createStatusClient();
    this.timeoutMs = Math.min(options.timeoutS, MAX_CALL_TIMEOUT_S) * 1000L;
  }

  Epoch getEpoch() {
    return epoch;
  }

  /** Returns a planner with the current reports of the replicas that answer. */
  RecoveryPlanner createPlanner() throws IOException {
    return new RecoveryPlanner(epoch, callReplicas(RecoverRequest.getDefaultInstance()));
  }

  /** Returns the reports by member, after each replica has taken {@code certificate}. */
  Map<Integer, RecoveryReport> submitPlan(RecoveryCertificate certificate) throws IOException {
    return callReplicas(
        RecoverRequest.newBuilder().setCertificate(WireBytes.encodeField(certificate)).build());
  }

  /** Returns once a nonce of this client has committed. Nothing proves a replica's report. */
  void checkLogCommits() throws IOException {
    try {
      client.refreshFloor().join();
    } catch (CompletionException e) {
      throw new IOException(
          "a quorum reports a trusted disk, but the log gives no proof of freshness. It may still resume: "
              + ErrorReporter.findRootCause(e).getMessage(),
          e);
    }
  }

  private Map<Integer, RecoveryReport> callReplicas(RecoverRequest request) throws IOException {
    Map<Integer, RecoveryReport> reports = new ConcurrentHashMap<>();
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (int member : epoch.getValidators().getMembers()) {
      calls.add(
          client
              .recoverReplica(member, request, timeoutMs)
              .thenApply(
                  answer -> WireBytes.decodeField(answer.getReport(), RecoveryReport::decode))
              .thenAccept(report -> reports.put(member, report)));
    }
    try {
      CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)).join();
    } catch (CompletionException e) {
      if (reports.isEmpty()) {
        throw new IOException(
            "no replica answered: " + ErrorReporter.findRootCause(e).getMessage(), e);
      }
    }
    return reports;
  }
}
