package org.zinnia.tierlog.server.api;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusException;
import java.util.List;
import org.zinnia.tierlog.client.BoundaryOffers;
import org.zinnia.tierlog.protocol.api.GetBoundariesRequest;
import org.zinnia.tierlog.protocol.api.GetBoundariesResponse;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/**
 * Keeps the verified boundaries of {@link BoundaryOffers}. The replica itself never follows them,
 * since they may be of a discarded log. Thread-safe.
 */
final class OfferedBoundaries {
  private final EpochChain epochs;
  private final ReplicaHandle replica;
  private EpochChain offered;

  OfferedBoundaries(EpochChain epochs, ReplicaHandle replica) {
    this.epochs = epochs;
    this.replica = replica;
    this.offered = epochs.copy();
  }

  GetBoundariesResponse answerRequest(GetBoundariesRequest request, ReadScheduler.Scope scope)
      throws InterruptedException, StatusException {
    if (replica.getStatus().isServing()) {
      return GetBoundariesResponse.getDefaultInstance();
    }
    if (request.getFirstEpoch() < 0) {
      throw Status.INVALID_ARGUMENT
          .withDescription("first_epoch is " + request.getFirstEpoch() + ", expected at least 0")
          .asException();
    }
    EpochChain chain = scope.readStore(() -> addOffers(request.getOfferedCertificatesList()));
    return GetBoundariesResponse.newBuilder()
        .setOfferedEpoch(chain.getLatestEpoch().getNumber())
        .addAllOrderCertificates(BoundaryOffers.encodePage(chain, request.getFirstEpoch()))
        .build();
  }

  private synchronized EpochChain addOffers(List<ByteString> fields) {
    if (epochs.getLatestEpoch().getNumber() >= offered.getLatestEpoch().getNumber()) {
      offered = epochs.copy();
    }
    try {
      for (ByteString field : fields) {
        OrderCertificate boundary = WireBytes.decodeField(field, OrderCertificate::decode);
        if (boundary.checkpoint().epoch() == offered.getLatestEpoch().getNumber()) {
          offered.addBoundary(boundary);
        }
      }
    } catch (DecodeException | InvalidProofException _) {
      // The answer shows the caller how far its offer was valid.
    }
    return offered.copy();
  }
}
