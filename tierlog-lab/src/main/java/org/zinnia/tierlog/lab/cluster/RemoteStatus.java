package org.zinnia.tierlog.lab.cluster;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.api.GetStatusResponse;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/** Asks replicas on other hosts for their status, in parallel, through the public gRPC API. */
final class RemoteStatus {
  private static final long BASE_TIMEOUT_MS = 2000;

  /** The CPU time of one TLS handshake in a cold JVM. */
  private static final long TIMEOUT_PER_REPLICA_MS = 15;

  private RemoteStatus() {}

  static List<ReplicaObservation> queryReplicas(LabDirectory lab, List<Integer> members) {
    long timeoutMs = BASE_TIMEOUT_MS + TIMEOUT_PER_REPLICA_MS * members.size();
    try (LabClients clients = LabClients.open(lab, 1)) {
      TierlogClient client = clients.configureDirectClient(0).createStatusClient();
      List<CompletableFuture<ReplicaObservation>> answers =
          members.stream()
              .map(
                  member ->
                      client
                          .fetchReplicaStatus(member, timeoutMs)
                          .thenApply(RemoteStatus::createReport)
                          .handle((report, _) -> ReplicaObservation.createRemote(member, report)))
              .toList();
      return answers.stream().map(CompletableFuture::join).toList();
    }
  }

  private static ReplicaReport createReport(GetStatusResponse status) {
    return new ReplicaReport(
        status.getEpoch(),
        WireBytes.decodeField(status.getEpochSeed(), Hash::decode),
        status.getActive() && status.getLaneActive(),
        new View(status.getTopLayerRound(), status.getTopLayerCandidate()),
        status.getTopLayerLeader(),
        status.getLaneLeadersList(),
        status.getLaneOrderedBytesList(),
        status.getSuspendedLanesList(),
        WireBytes.decodeField(status.getCheckpoint(), Checkpoint::decode));
  }
}
