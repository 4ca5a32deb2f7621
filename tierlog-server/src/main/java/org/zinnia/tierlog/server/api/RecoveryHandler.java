package org.zinnia.tierlog.server.api;

import io.grpc.Status;
import io.grpc.StatusException;
import java.util.concurrent.ExecutionException;
import org.zinnia.tierlog.protocol.api.RecoverRequest;
import org.zinnia.tierlog.protocol.api.RecoverResponse;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/** Answers {@code Recover}. A plan is verified in the caller's turn on the read executor. */
record RecoveryHandler(EpochChain epochs, ReplicaHandle replica) {
  RecoverResponse answerRequest(RecoverRequest request, ReadScheduler.Scope scope)
      throws InterruptedException, StatusException {
    try {
      if (!request.getCertificate().isEmpty()) {
        admitPlan(
            WireBytes.decodeField(request.getCertificate(), RecoveryCertificate::decode), scope);
      }
      return RecoverResponse.newBuilder()
          .setReport(WireBytes.encodeField(replica.createRecoveryReport().get()))
          .build();
    } catch (DecodeException e) {
      throw Status.INVALID_ARGUMENT
          .withDescription("malformed recovery plan: " + e.getMessage())
          .asException();
    } catch (ExecutionException e) {
      throw Status.UNAVAILABLE.withCause(e).asException();
    }
  }

  private void admitPlan(RecoveryCertificate certificate, ReadScheduler.Scope scope)
      throws InterruptedException, StatusException {
    RecoveryPlan plan = certificate.statement();
    long number = plan.engine().epoch();
    EpochChain known = epochs.copy();
    long latestNumber = known.getLatestEpoch().getNumber();
    // The plan's first commit may have ended its epoch. The report then shows the caller the
    // result.
    if (number < latestNumber
        && (number < replica.getStatus().epoch()
            || !plan.givesUpBoundary(known.getBoundaries(latestNumber).getLast().certificate()))) {
      return;
    }
    Epoch epoch = known.getEpoch(Math.min(number, latestNumber));
    if (!scope.readStore(() -> certificate.verify(epoch.getValidators()))) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "no quorum of epoch " + epoch.getNumber() + " has signed the recovery plan")
          .asException();
    }
    replica.submitRecoveryPlan(certificate);
  }
}
