package org.zinnia.tierlog.server.api;

import io.grpc.Status;
import io.grpc.StatusException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.zinnia.tierlog.protocol.api.PrepareSiteSwitchResponse;
import org.zinnia.tierlog.protocol.api.SubmitMemberRecordRequest;
import org.zinnia.tierlog.protocol.api.SubmitMemberRecordResponse;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.MemberRecord;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.SiteSwitch;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.proof.WireBytes;
import org.zinnia.tierlog.replica.ReplicaStatus;

/** Answers {@code PrepareSiteSwitch} and {@code SubmitMemberRecord}. */
record MemberRecordHandler(ReplicaHandle replica) {
  PrepareSiteSwitchResponse prepareSiteSwitch() throws InterruptedException, StatusException {
    Optional<SiteSwitch> prepared = awaitResult(replica.prepareSiteSwitch());
    ReplicaStatus status = replica.getStatus();
    if (prepared.isEmpty()) {
      String cause =
          status
              .findFault()
              .orElse(
                  status.isDiskSlow()
                      ? "its disk is slow"
                      : "it is no standby, or has not caught up");
      throw Status.FAILED_PRECONDITION
          .withDescription("the replica cannot take over: " + cause)
          .asException();
    }
    return PrepareSiteSwitchResponse.newBuilder()
        .setLogTimeMs(status.checkpoint().timestampMs())
        .setNonce(WireBytes.encodeField(prepared.get().nonce()))
        .build();
  }

  /**
   * Verifies the record in the caller's turn on the read executor, so that a bad one costs the
   * protocol thread nothing.
   */
  SubmitMemberRecordResponse submitRecord(
      SubmitMemberRecordRequest request, ReadScheduler.Scope scope)
      throws InterruptedException, StatusException {
    MemberRecord record;
    try {
      record = WireBytes.decodeField(request.getRecord(), MemberRecord::decode);
    } catch (DecodeException e) {
      throw Status.INVALID_ARGUMENT
          .withDescription("malformed record: " + e.getMessage())
          .asException();
    }
    if (record.member() != scope.getMember()) {
      throw Status.PERMISSION_DENIED
          .withDescription(
              "the record is of member %d, but the token is of %s"
                  .formatted(record.member(), NodeIds.formatNode(scope.getMember())))
          .asException();
    }

    Epoch epoch = replica.getIdentity().epochs().getLatestEpoch();
    Optional<String> fault = scope.readStore(() -> Optional.ofNullable(record.findFault(epoch)));
    if (fault.isEmpty()) {
      fault = awaitResult(replica.submitMemberRecord(record));
    }
    if (fault.isPresent()) {
      throw Status.FAILED_PRECONDITION.withDescription(fault.get()).asException();
    }
    return SubmitMemberRecordResponse.getDefaultInstance();
  }

  private static <T> T awaitResult(CompletableFuture<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException(e);
    }
  }
}
