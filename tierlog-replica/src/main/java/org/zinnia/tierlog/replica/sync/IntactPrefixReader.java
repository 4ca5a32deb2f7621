package org.zinnia.tierlog.replica.sync;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.OrderingMessage.BlockRequest;
import org.zinnia.tierlog.core.message.OrderingMessage.BlockResponse;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Sends the log of a replica that cannot vote, on a read thread: that of a follower, or the blocks
 * below damage that has cut off its end. They may be the last copy. A recovery plan needs the block
 * of the highest certificate that any replica knows, so it sends no certificate of a block above
 * them.
 *
 * @param offeredStateHeight the height of the snapshot that voters can fetch from here, or 0
 */
public record IntactPrefixReader(
    ReplicaStore store,
    Network network,
    HistoryReader reader,
    EpochChain epochs,
    TipCertificates tips,
    LongSupplier offeredStateHeight) {
  private static final int MAX_SCANNED_BLOCKS = 32;
  private static final long SCAN_COST_BYTES = MAX_SCANNED_BLOCKS * HistoryReader.RECORD_COST_BYTES;

  /**
   * Returns the highest certificate whose block the prefix has, or null if it is not served. The
   * log ends in {@code epoch}.
   */
  public @Nullable QuorumCertificate findPlanBase(Epoch epoch) {
    if (!reachesLastEpoch()) {
      return null;
    }
    QuorumCertificate commit = findLastCommit(epoch.getValidators().getEngine());
    return commit != null ? commit : epoch.getValidators().getGenesisCertificate();
  }

  /** A peer that is shown a boundary above the prefix would wait for the rest. */
  boolean reachesLastEpoch() {
    List<OrderCertificate> boundaries = store.getBoundaries();
    return boundaries.isEmpty() || findEndHeight() >= boundaries.getLast().checkpoint().height();
  }

  /**
   * Returns the last block that a peer can reach. It passes missing blocks only by a snapshot above
   * them all.
   */
  private long findEndHeight() {
    List<Span> missing = Backfill.listMissingRanges(store);
    return missing.stream().allMatch(range -> range.endHeight() < offeredStateHeight.getAsLong())
        ? store.getCommittedHeight()
        : missing.getFirst().baseHeight();
  }

  /** Sends the prefix's last commit certificate, if it has one of {@code engine}. */
  long sendLastCommit(int peer, EngineId engine) {
    QuorumCertificate commit = findLastCommit(engine);
    if (commit != null) {
      network.send(peer, new BlockResponse(engine, List.of(), commit));
    }
    return SCAN_COST_BYTES;
  }

  /**
   * A standby includes blocks that a recovery plan has discarded if the request's target is one of
   * them. The peer then follows a later plan, which resumes from those blocks.
   */
  long sendBlocks(int peer, BlockRequest request, boolean isStandby) {
    QuorumCertificate commit = findLastCommit(request.engine());
    if (commit == null) {
      return SCAN_COST_BYTES;
    }
    if (request.blockHeight() < commit.getCommitted().height()) {
      return SCAN_COST_BYTES
          + reader.sendBlocks(
              peer, request, commit, isStandby && isDiscardedOwnBlock(request.target()));
    }
    return SCAN_COST_BYTES
        + reader.sendHeldBlocks(
            peer,
            request.engine(),
            LongStream.rangeClosed(request.blockHeight() + 1, commit.getProposal().height())
                .mapToObj(height -> store.readBlock(height).proposal())
                .toList());
  }

  private boolean isDiscardedOwnBlock(ProposalRef target) {
    CommittedBlock block =
        epochs.getLatestTerm() > 0
                && target.height() > store.getHorizonHeight()
                && target.height() <= findEndHeight()
            ? findIntactBlock(target.height())
            : null;
    return block != null
        && block.proposal().getRef().equals(target)
        && epochs.isDiscarded(
            block.proposal().getEngine().epoch(),
            new Rank(block.proposal().getView(), target.height()));
  }

  private @Nullable QuorumCertificate findLastCommit(EngineId engine) {
    long endHeight = findEndHeight();
    // The block that has lost a batch may still have its header, which certifies the one before.
    for (long height = endHeight + 1;
        height > Math.max(store.getHorizonHeight(), endHeight - MAX_SCANNED_BLOCKS);
        height--) {
      CommittedBlock block =
          height > endHeight ? store.getSalvage().findBlock(height) : findIntactBlock(height);
      if (block == null || !block.proposal().getEngine().equals(engine)) {
        continue;
      }
      QuorumCertificate tip =
          height > endHeight ? null : tips.findCertificate(block.proposal().getRef());
      if (tip != null
          && tip.isCommit()
          && epochs.getEpoch(engine.epoch()).getValidators().verifyCertificate(tip)) {
        return tip;
      }
      if (block.proposal().getJustify().isCommit()) {
        return block.proposal().getJustify();
      }
    }
    return null;
  }

  private @Nullable CommittedBlock findIntactBlock(long height) {
    return Backfill.listMissingRanges(store).stream()
            .anyMatch(range -> range.containsHeight(height))
        ? null
        : store.readBlock(height);
  }
}
