package org.zinnia.tierlog.client;

import java.util.List;
import org.zinnia.tierlog.protocol.api.GetBoundariesRequest;
import org.zinnia.tierlog.protocol.api.GetBoundariesResponse;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/**
 * Follows one replica's boundaries, and offers them to a replaceable {@link EpochChain}. The caller
 * makes the calls. Not thread-safe.
 *
 * <p>After a recovery plan either side may have the boundaries of a discarded log. The first
 * request therefore repeats the last known boundary. If the replica lacks it, a binary search finds
 * the last one that both have.
 *
 * <p>A plan of release 0.2.0 started no term, so the known boundaries may be joined from two logs,
 * and end with one that the replica has. If its next one does not fit, all of its own are verified.
 */
final class BoundaryDownload {
  private final EpochChain epochs;
  private final EpochChain initialEpochs;
  private final long initialCount;

  /** The replica's chain, as far as it has been verified. */
  private EpochChain replicaEpochs;

  /** An upper bound on the number of boundaries of {@link #initialEpochs} that the replica has. */
  private long maxSharedCount;

  private long firstEpoch;

  /** Whether no known boundary stands for those before it. */
  private boolean isVerifyingAll;

  BoundaryDownload(EpochChain epochs) {
    this.epochs = epochs;
    this.initialEpochs = epochs.copy();
    this.initialCount = initialEpochs.getLatestEpoch().getNumber();
    this.replicaEpochs = initialEpochs.copyUntil(0);
    this.maxSharedCount = initialCount;
    this.firstEpoch = Math.max(0, initialCount - 1);
  }

  GetBoundariesRequest createRequest() {
    return GetBoundariesRequest.newBuilder().setFirstEpoch(firstEpoch).build();
  }

  /**
   * Takes the answer to {@link #createRequest}, and returns whether another request must follow.
   *
   * @throws InvalidProofException if no correct replica gives that answer
   */
  boolean addResponse(GetBoundariesResponse response) {
    try {
      return addBoundaries(response);
    } catch (InvalidProofException e) {
      if (isVerifyingAll
          || initialCount == 0
          || !initialEpochs.getLatestEpoch().mayFollowDiscardedRecord()) {
        throw e;
      }
      isVerifyingAll = true;
      replicaEpochs = initialEpochs.copyUntil(0);
      maxSharedCount = 0;
      firstEpoch = 0;
      return true;
    }
  }

  private boolean addBoundaries(GetBoundariesResponse response) {
    List<OrderCertificate> boundaries =
        response.getOrderCertificatesList().stream()
            .map(field -> WireBytes.decodeField(field, OrderCertificate::decode))
            .toList();
    if (firstEpoch > getVerifiedCount()
        && (boundaries.isEmpty()
            || !initialEpochs.hasBoundary(boundaries.getFirst().checkpoint()))) {
      maxSharedCount = firstEpoch;
    } else {
      for (int index = 0; index < boundaries.size(); index++) {
        addBoundary(firstEpoch + index, boundaries.get(index));
      }
      if (boundaries.isEmpty() || isCatchingUp()) {
        return false;
      }
    }
    firstEpoch = Math.max(getVerifiedCount(), (getVerifiedCount() + maxSharedCount) / 2);
    return true;
  }

  private void addBoundary(long expectedEpoch, OrderCertificate boundary) {
    Checkpoint checkpoint = boundary.checkpoint();
    InvalidProofException.checkProof(
        checkpoint.epoch() == expectedEpoch,
        "a boundary ends epoch %d, expected epoch %d",
        checkpoint.epoch(),
        expectedEpoch);
    // Another download may have verified it meanwhile.
    EpochChain known = initialEpochs.hasBoundary(checkpoint) ? initialEpochs : epochs.copy();
    if (!isVerifyingAll && known.hasBoundary(checkpoint)) {
      replicaEpochs = known.copyUntil(expectedEpoch + 1);
      return;
    }
    try {
      replicaEpochs.addBoundary(boundary);
    } catch (IllegalArgumentException e) {
      throw new InvalidProofException(
          "the change at the boundary of epoch %d does not follow the earlier ones: %s"
              .formatted(expectedEpoch, e.getMessage()));
    }
    InvalidProofException.checkProof(
        replicaEpochs.getMixedEpoch() < 0,
        "the boundary of epoch %d is of another log than the previous one",
        expectedEpoch);
    epochs.adoptIfLater(replicaEpochs);
  }

  /** Such a replica has nothing new, and a liar could otherwise send each known boundary alone. */
  private boolean isCatchingUp() {
    return !isVerifyingAll
        && maxSharedCount < getVerifiedCount()
        && getVerifiedCount() < initialCount
        && initialEpochs.hasBoundary(replicaEpochs.getLatestEpoch().getStartCheckpoint());
  }

  private long getVerifiedCount() {
    return replicaEpochs.getLatestEpoch().getNumber();
  }
}
