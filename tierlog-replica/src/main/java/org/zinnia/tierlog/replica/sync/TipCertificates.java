package org.zinnia.tierlog.replica.sync;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;

/**
 * The certificates of the last committed blocks, unverified. A recovery plan can start only from a
 * block with one. Unless commit votes have committed the block, only the next block carries it, which a replica without a vote lacks. Thread-safe.
 */
public final class TipCertificates {
  /** Covers the commits between a read of the log and its answer. */
  private static final int RETAINED_BLOCKS = 16;

  private final NavigableMap<Long, QuorumCertificate> certificatesByHeight = new TreeMap<>();

  /** Adds {@code certificate} if it names the committed {@code block}. */
  public synchronized void addCertificate(
      ProposalRef block, @Nullable QuorumCertificate certificate) {
    if (certificate != null && certificate.getProposal().equals(block)) {
      certificatesByHeight.put(block.height(), certificate);
    }
  }

  public synchronized void onCommitted(long height) {
    certificatesByHeight.headMap(height - RETAINED_BLOCKS).clear();
  }

  public synchronized @Nullable QuorumCertificate findCertificate(ProposalRef block) {
    QuorumCertificate certificate = certificatesByHeight.get(block.height());
    return certificate != null && certificate.getProposal().equals(block) ? certificate : null;
  }
}
