package org.zinnia.tierlog.replica.sync;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.SyncMessage.Blocks;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Copies a commit certificate for the intact blocks below a missing one. A replica that has
 * replayed them had theirs only in later blocks.
 */
record CertificateCopy(ReplicaStore store, EpochChain epochs, DeferredReads reads) {
  /**
   * Returns the highest block up to {@code maxHeight} that lacks its certificate because of the
   * missing {@code range}, or null.
   */
  @Nullable CommittedBlock findUnprovenBlock(Span range, long maxHeight) {
    return reads.runRead(() -> listUnprovenBlocks(range), "unproven blocks", range).stream()
        .filter(block -> block.getHeight() <= maxHeight)
        .findFirst()
        .orElse(null);
  }

  /** Returns them in descending order. */
  private List<CommittedBlock> listUnprovenBlocks(Span range) {
    long height = range.baseHeight();
    // A block that has lost only a batch still links its parent to a certificate.
    CommittedBlock block = findBlock(height);
    while (block != null && block.certificate() == null && height < range.endHeight()) {
      block = findBlock(++height);
    }
    if (block != null || height == range.baseHeight()) {
      return List.of();
    }
    List<CommittedBlock> unproven = new ArrayList<>();
    Set<ProposalRef> certified = new HashSet<>();
    for (block = findBlock(--height);
        block != null
            && block.certificate() == null
            && !certified.contains(block.proposal().getRef());
        block = findBlock(--height)) {
      unproven.add(block);
      certified.addAll(CommittedBlock.findEmbeddedCertificates(List.of(block.proposal())).keySet());
    }
    return unproven;
  }

  /** Returns null unless a span has the block's commit record. */
  private @Nullable CommittedBlock findBlock(long height) {
    try {
      return height > 0 && store.getContiguousHeight(height - 1) >= height
          ? store.readBlock(height)
          : null;
    } catch (HistoryUnavailableException e) {
      e.rethrowIfOutage();
      return null;
    }
  }

  /** Appends {@code block} again if {@code answer} certifies it. */
  void storeCertificate(CommittedBlock block, Blocks answer) {
    ProposalRef ref = block.proposal().getRef();
    QuorumCertificate certificate = answer.certificate();
    if (certificate == null || !certificate.commits(ref)) {
      certificate = CommittedBlock.findEmbeddedCertificates(answer.blocks()).get(ref);
    }
    if (certificate == null
        || !epochs
            .getEpochAfter(block.getHeight() - 1)
            .getValidators()
            .verifyCertificate(certificate)
        || epochs.isDiscarded(certificate)) {
      return;
    }
    store.appendCertifiedCommit(
        new CommittedBlock(
            block.proposal(), certificate, List.of(), block.batches(), block.runs()));
  }
}
