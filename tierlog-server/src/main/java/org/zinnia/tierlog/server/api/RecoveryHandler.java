package org.zinnia.tierlog.server.api;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.zinnia.tierlog.protocol.api.RecoverRequest;
import org.zinnia.tierlog.protocol.api.RecoverResponse;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.governance.RecoveryReport;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/** Answers {@code Recover}. A plan is verified in the caller's turn on the read executor. */
record RecoveryHandler(EpochChain epochs, ReplicaHandle replica) {
  RecoverResponse answerRequest(RecoverRequest request, ReadScheduler.Scope scope)
      throws InterruptedException, StatusException {
    try {
      if (!request.getCertificate().isEmpty()) {
        admitPlan(
            WireBytes.decodeField(request.getCertificate(), RecoveryCertificate::decode),
            request.getBoundariesList(),
            scope);
      }
      RecoveryReport report = replica.createRecoveryReport().get();
      RecoverResponse.Builder response =
          RecoverResponse.newBuilder().setReport(WireBytes.encodeField(report));
      if (report.lastCommit() != null) {
        response.setLastCommit(WireBytes.encodeField(report.lastCommit()));
      }
      if (report.heldBlock() != null) {
        response.setHeldBlock(WireBytes.encodeField(report.heldBlock()));
      }
      return response.build();
    } catch (DecodeException e) {
      throw Status.INVALID_ARGUMENT
          .withDescription("malformed recovery plan: " + e.getMessage())
          .asException();
    } catch (ExecutionException e) {
      throw Status.UNAVAILABLE.withCause(e).asException();
    }
  }

  private void admitPlan(
      RecoveryCertificate certificate, List<ByteString> boundaries, ReadScheduler.Scope scope)
      throws InterruptedException, StatusException {
    RecoveryPlan plan = certificate.statement();
    long number = plan.engine().epoch();
    EpochChain known = epochs.copy();
    long latestNumber = known.getLatestEpoch().getNumber();
    // The plan's first commit may have ended its epoch. The report then shows the caller the
    // result.
    if (plan.isOutdated(known, replica.getStatus().epoch())) {
      return;
    }
    var _ = scope.readStore(() -> tryAddBoundaries(known, boundaries, number));
    Epoch epoch = known.getEpoch(Math.min(number, known.getLatestEpoch().getNumber()));
    if (!scope.readStore(() -> certificate.verify(epoch.getValidators()))) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "no quorum of epoch " + epoch.getNumber() + " has signed the recovery plan")
          .asException();
    }
    if (number > latestNumber) {
      epochs.addVerifiedBoundaries(known.getBoundaries(number));
    }
    replica.submitRecoveryPlan(certificate);
  }

  /** Extends {@code chain} up to {@code planEpoch}, and returns false at an invalid boundary. */
  private static boolean tryAddBoundaries(
      EpochChain chain, List<ByteString> fields, long planEpoch) {
    try {
      for (ByteString field : fields) {
        OrderCertificate boundary = WireBytes.decodeField(field, OrderCertificate::decode);
        long number = boundary.checkpoint().epoch();
        if (number == chain.getLatestEpoch().getNumber() && number < planEpoch) {
          chain.addBoundary(boundary);
        }
      }
      return true;
    } catch (DecodeException | InvalidProofException _) {
      return false;
    }
  }
}
