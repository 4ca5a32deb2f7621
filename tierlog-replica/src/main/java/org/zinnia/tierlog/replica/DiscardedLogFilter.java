package org.zinnia.tierlog.replica;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SnapshotManifest;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Recognises the blocks and certificates of logs that recovery plans have discarded, from their
 * views and the known boundaries alone. Who sends them does not matter.
 */
final class DiscardedLogFilter {
  private final EpochChain epochs;
  private final ReplicaStore store;

  DiscardedLogFilter(EpochChain epochs, ReplicaStore store) {
    this.epochs = epochs;
    this.store = store;
  }

  /** Returns whether {@code message} could add part of a discarded log to this replica's. */
  boolean isDiscarded(SyncMessage message) {
    return switch (message) {
      case SyncMessage.Blocks answer -> isAnyDiscarded(answer.blocks(), answer.certificate());
      case SyncMessage.FollowResponse answer -> isDiscarded(answer.blocks());
      case SyncMessage.SnapshotOffer offer ->
          Stream.concat(
                  offer.boundaries().stream(),
                  Stream.ofNullable(offer.manifest()).map(SnapshotManifest::certificate))
              .anyMatch(order -> epochs.isDiscarded(order.certificate()));
      default -> false;
    };
  }

  /**
   * Does the same for a message of the replica's current epoch. If that is of an earlier term, its
   * boundary is known, and tier 2 needs only the blocks.
   */
  boolean isDiscarded(PeerMessage.Scoped message) {
    return switch (message) {
      case OrderingMessage.BlockResponse answer ->
          isAnyDiscarded(answer.blocks(), answer.certificate());
      case PeerMessage.Agreement _, OrderingMessage.GroupBroadcast _ ->
          message.engine().isTopLayer()
              && epochs.getLatestTerm() > 0
              && epochs.getEpoch(message.engine().epoch()).getTerm().number()
                  < epochs.getLatestTerm();
      default -> false;
    };
  }

  private boolean isDiscarded(Proposal block) {
    return epochs.isDiscarded(
        block.getEngine().epoch(), new Rank(block.getView(), block.getHeight()));
  }

  private boolean isAnyDiscarded(List<Proposal> blocks, @Nullable QuorumCertificate certificate) {
    return (certificate != null && epochs.isDiscarded(certificate))
        || blocks.stream().anyMatch(this::isDiscarded);
  }

  /** Throws {@link DiscardedLogException} if {@code block}, of this disk, has been discarded. */
  void checkBlock(@Nullable CommittedBlock block) {
    if (block != null && isDiscarded(block.proposal())) {
      throw new DiscardedLogException(block.getHeight());
    }
  }

  /** Returns what to throw if the known boundary of {@code epoch} has been discarded. */
  IllegalStateException createBoundaryFailure(long epoch) {
    return epoch < store.getBoundaries().size()
        ? new DiscardedLogException(epochs.getEpoch(epoch + 1).getStartCheckpoint().height())
        : new DiscardedEpochException(epoch);
  }
}
