package org.zinnia.tierlog.replica.sync;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongFunction;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.CommitReader;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.core.port.RecoveredState;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.log.LaneTip;

/**
 * Copies the uncommitted blocks that the certificate of the store's last block certifies. A
 * recovery plan resumes from the highest certificate, and needs a replica that holds its block.
 */
final class CertifiedTipImport {
  /** A replica stores a proposal some commits before its own, maybe in an earlier segment. */
  private static final int LOOKBACK_BLOCKS = 32;

  private CertifiedTipImport() {}

  /** Stores nothing unless the archive has all of those blocks and their batches. */
  static void importBlocks(ReplicaStore store, LongFunction<CommitReader> readers) {
    CommittedBlock last = store.readTip(store.getCommittedHeight()).lastBlock();
    if (last == null || last.certificate() == null || last.certificate().statement().isCommitVote() || last.getCheckpoint().isBoundary()) {
      return;
    }
    Deque<BatchRecord> blocks;
    List<BatchRecord> batches = new ArrayList<>();
    try {
      CommitReader archive = openAfterCommit(readers, last.getHeight());
      blocks = readChain(archive, last.certificate().getProposal(), last.getHeight());
      List<LaneTip> orderedCut = last.proposal().getBlock().cut();
      List<LaneTip> cut = blocks.getLast().proposal().getBlock().cut();
      for (int lane = 0; lane < cut.size(); lane++) {
        batches.addAll(
            readChain(archive, cut.get(lane).batch(), orderedCut.get(lane).batch().height()));
      }
      for (BatchRecord batch : batches) {
        MessageReader.hashBatch(new SyncMessage.OrderedBatch(batch.proposal(), batch.body()));
      }
    } catch (DamagedStoreException | DecodeException | IllegalArgumentException _) {
      // An honest archive may end before them, and any running peer has them.
      return;
    }
    // An earlier import may have stored some of them.
    RecoveredState stored = store.getRecoveredState();
    List<ProposalRef> storedBatches = stored.batches().stream().map(StoredBatch::ref).toList();
    batches.removeIf(batch -> storedBatches.contains(batch.proposal().getRef()));
    blocks.removeIf(block -> stored.blocks().contains(block.proposal()));
    batches.forEach(batch -> store.appendBatch(batch.proposal(), batch.body()));
    blocks.forEach(block -> store.appendBlock(block.proposal()));
  }

  private static CommitReader openAfterCommit(LongFunction<CommitReader> readers, long height) {
    CommitReader archive = readers.apply(Math.max(1, height - LOOKBACK_BLOCKS));
    CommittedBlock block;
    do {
      block = archive.readNextCommit();
    } while (block != null && block.getHeight() < height);
    return archive;
  }

  /** Returns the hash chain above {@code baseHeight} up to {@code tip}, in ascending order. */
  private static Deque<BatchRecord> readChain(
      CommitReader archive, ProposalRef tip, long baseHeight) {
    Deque<BatchRecord> chain = new ArrayDeque<>();
    for (ProposalRef ref = tip;
        ref.height() > baseHeight;
        ref = chain.getFirst().proposal().getParent()) {
      BatchRecord found = archive.findNearbyProposal(ref);
      if (found == null || !found.proposal().getRef().equals(ref)) {
        throw new DamagedStoreException("the archive lacks proposal " + ref);
      }
      chain.addFirst(found);
    }
    return chain;
  }
}
