package org.zinnia.tierlog.server.api;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.protocol.api.RecoverRequest;
import org.zinnia.tierlog.protocol.api.RecoverResponse;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Member;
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
      RecoverResponse.Builder response = RecoverResponse.newBuilder();
      if (!request.getCertificate().isEmpty()) {
        RecoveryCertificate certificate =
            WireBytes.decodeField(request.getCertificate(), RecoveryCertificate::decode);
        EpochChain known = verifyPlan(certificate, request.getBoundariesList(), scope);
        if (known != null && request.getIsDryRun()) {
          response.setLacksNextKeys(
              scope.readStore(() -> lacksNextKeys(certificate.statement(), known)));
        } else if (known != null) {
          admitPlan(certificate, known);
        }
      }
      RecoveryReport report = replica.createRecoveryReport().get();
      response.setReport(WireBytes.encodeField(report));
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

  /** Returns a chain that has the epoch of a valid plan, or null if the plan is outdated. */
  private @Nullable EpochChain verifyPlan(
      RecoveryCertificate certificate, List<ByteString> boundaries, ReadScheduler.Scope scope)
      throws InterruptedException, StatusException {
    RecoveryPlan plan = certificate.statement();
    long number = plan.engine().epoch();
    EpochChain known = epochs.copy();

    // The plan's first commit may have ended its epoch. The report then shows the caller the
    // result.
    if (plan.isOutdated(known, replica.getStatus().epoch())) {
      return null;
    }
    var _ = scope.readStore(() -> tryAddBoundaries(known, boundaries, number));
    Epoch epoch = known.getEpoch(Math.min(number, known.getLatestEpoch().getNumber()));
    if (!scope.readStore(() -> certificate.verify(epoch.getValidators()))) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "no quorum of epoch " + epoch.getNumber() + " has signed the recovery plan")
          .asException();
    }
    return known;
  }

  private void admitPlan(RecoveryCertificate certificate, EpochChain known) {
    long number = certificate.statement().engine().epoch();
    if (number > epochs.getLatestEpoch().getNumber()) {
      epochs.addVerifiedBoundaries(known.getBoundaries(number));
    }
    replica.submitRecoveryPlan(certificate);
  }

  /** A site that the plan moves to another address exits at the boundary, and cannot vote. */
  private boolean lacksNextKeys(RecoveryPlan plan, EpochChain known) {
    Keyring keys = replica.getIdentity().keys();
    Configuration current = known.getEpoch(plan.engine().epoch()).getConfiguration();
    Configuration next = current.applyChange(plan.carried(), 0);
    int node = keys.getNodeId(next);
    Member site = current.findSite(keys.getSiteId());
    return site != null
        && next.isVoter(node)
        && (!next.getMember(node).peerAddress().equals(site.peerAddress())
            || !keys.hasKeys(next.getMember(node)));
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
