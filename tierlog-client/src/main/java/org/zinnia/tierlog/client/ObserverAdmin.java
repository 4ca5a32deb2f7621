package org.zinnia.tierlog.client;

import io.grpc.MethodDescriptor;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.api.PrepareSiteSwitchRequest;
import org.zinnia.tierlog.protocol.api.PrepareSiteSwitchResponse;
import org.zinnia.tierlog.protocol.api.SubmitMemberRecordRequest;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberRecord;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.ObserverChange;
import org.zinnia.tierlog.protocol.cluster.SiteSwitch;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/**
 * Changes a member's own observers, and which of its sites votes. Each method blocks until the
 * change is in effect, and is safe to repeat. It throws {@link IllegalArgumentException} if the
 * configuration does not allow the change, and {@link TierlogException} after the timeout.
 */
public final class ObserverAdmin {
  private final TierlogClient client;
  private final ClusterAccess cluster;
  private final int member;
  private final long timeoutMs;

  /** Acts for the member of {@code client}, which may be a status client. */
  public ObserverAdmin(TierlogClient client, long timeoutMs) {
    this.client = client;
    this.cluster = client.getCluster();
    this.member = cluster.getCredentials().member();
    this.timeoutMs = timeoutMs;
    Checks.checkArgument(
        !NodeIds.isObserver(member), "the key of observer %d can only read", member);
  }

  /** Authorises an observer under the member's lowest free id, and returns that id. */
  public int addObserver(Member description) {
    repeatUntilDone(
        attempt -> {
          long logTimeMs = client.refreshFloor().join().timestampMs();
          if (findObserverId(description).isPresent()) {
            return true;
          }
          int id =
              findObserverId(null)
                  .orElseThrow(
                      () ->
                          new IllegalArgumentException(
                              "member %d already has %d observers: revoke one first"
                                  .formatted(member, NodeIds.MAX_OBSERVERS_PER_MEMBER)));
          submitRecord(
              selectVoter(attempt), getEpoch(), logTimeMs, new ObserverChange(id, description));
          return false;
        });
    return findObserverId(description).orElseThrow();
  }

  public void revokeObserver(int id) {
    List<Integer> ids = NodeIds.listObserverIds(member);
    Checks.checkArgument(
        ids.contains(id),
        "the observer's id is %d, expected one of %s for member %d",
        id,
        ids,
        member);
    repeatUntilDone(
        attempt -> {
          long logTimeMs = client.refreshFloor().join().timestampMs();
          Epoch epoch = getEpoch();
          boolean isListed = epoch.getConfiguration().hasNode(id);
          if (isListed) {
            submitRecord(selectVoter(attempt), epoch, logTimeMs, new ObserverChange(id, null));
          }
          return !isListed;
        });
  }

  /** Makes one of the member's sites its voter. The other site need not answer. */
  public void promoteSite(boolean isSecondary) {
    int siteId = isSecondary ? NodeIds.getStandbyId(member) : member;
    if (cluster.getConfiguration().observers().findSecondarySite(member) == null) {
      BoundaryFetcher.fetchFromPeers(cluster.getEpochs(), member);
    }
    if (cluster.getConfiguration().observers().findSecondarySite(member) == null) {
      var _ = client.refreshFloor().join();
    }
    Checks.checkArgument(
        cluster.getConfiguration().observers().findSecondarySite(member) != null,
        "member %d has no secondary site: register one with 'governance propose --secondary-site'",
        member);
    repeatUntilDone(_ -> advancePromotion(siteId));
  }

  private boolean advancePromotion(int siteId) {
    client.runOnLoop(() -> cluster.fetchBoundariesFromSite(siteId)).join();
    Epoch epoch = getEpoch();
    int nodeId = epoch.getConfiguration().getNodeId(siteId);
    if (nodeId == member) {
      // A site that is cut off may have missed the boundary that made it the standby.
      var _ = client.refreshFloor().join();
      return cluster.getConfiguration().getNodeId(siteId) == member
          && client.fetchReplicaStatus(member, cluster.getStallTimeoutMs()).join().getActive();
    }

    PrepareSiteSwitchResponse prepared =
        callReplica(
            nodeId,
            LogGrpc.getPrepareSiteSwitchMethod(),
            PrepareSiteSwitchRequest.getDefaultInstance());
    submitRecord(
        nodeId,
        epoch,
        prepared.getLogTimeMs(),
        new SiteSwitch(WireBytes.decodeField(prepared.getNonce(), Nonce::decode)));
    return false;
  }

  private void submitRecord(int replica, Epoch epoch, long logTimeMs, MemberRecord.Action action) {
    MemberRecord record =
        MemberRecord.sign(epoch, member, logTimeMs, action, cluster.getCredentials().key());
    String fault = record.findFault(epoch);
    fault = fault != null ? fault : record.findTimeFault(epoch, logTimeMs);
    if (fault != null) {
      throw new IllegalArgumentException(fault);
    }
    var _ =
        callReplica(
            replica,
            LogGrpc.getSubmitMemberRecordMethod(),
            SubmitMemberRecordRequest.newBuilder()
                .setRecord(WireBytes.encodeField(record))
                .build());
  }

  /** Calls {@code step} with the index of each attempt, until it returns true. */
  private void repeatUntilDone(IntPredicate step) {
    long deadlineMs = ClusterAccess.getNowMs() + timeoutMs;
    String lastFailure = "the log has not ordered it";
    for (int attempt = 0; ClusterAccess.getNowMs() < deadlineMs; attempt++) {
      try {
        if (step.test(attempt)) {
          return;
        }
      } catch (CompletionException e) {
        lastFailure = ReplicaFailure.fromError(e).cause();
      }
      LockSupport.parkNanos(
          TimeUnit.MILLISECONDS.toNanos(getEpoch().getParameters().roundTripMs()));
    }
    throw new TierlogException(
        "the change is not in effect after %d ms, and may still be ordered for %d ms: %s"
            .formatted(timeoutMs, MemberRecord.getLifetimeMs(getEpoch()), lastFailure));
  }

  private <Q, R> R callReplica(int replica, MethodDescriptor<Q, R> method, Q request) {
    return client
        .runOnLoop(
            () ->
                cluster
                    .getConnections()
                    .callUnary(replica, method, request, cluster.getStallTimeoutMs()))
        .join();
  }

  /** The voters take turns, since a liar can accept a record and drop it. */
  private int selectVoter(int attempt) {
    List<Integer> voters = cluster.getConfiguration().listVoters();
    return voters.get(Math.floorMod(voters.indexOf(member) + attempt, voters.size()));
  }

  private Optional<Integer> findObserverId(@Nullable Member description) {
    return NodeIds.listObserverIds(member).stream()
        .filter(id -> Objects.equals(cluster.getConfiguration().findSite(id), description))
        .findFirst();
  }

  private Epoch getEpoch() {
    return cluster.getEpochs().getLatestEpoch();
  }
}
