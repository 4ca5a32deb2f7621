package org.zinnia.tierlog.core.port;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.StartProof;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * The replica's write-ahead log. Appends come from the protocol thread, do not wait for the disk,
 * and become durable in order: after a crash the store holds a prefix of them that includes all
 * synced ones, followed by what {@link #syncSafetyState} has covered.
 */
public interface ReplicaStore extends BatchStore, BlockStore, SafetyStore {
  /**
   * Returns the state at the opening, after the last {@link #appendSnapshot}, or after the commit
   * that ended the {@link Salvage#getTipLag tip lag}.
   */
  RecoveredState getRecoveredState();

  Salvage getSalvage();

  OutcomeTransfer getOutcomeTransfer();

  RetentionStore getRetention();

  EventStore getEventStore();

  /** Returns the state that the block after {@code height} extends. */
  LogTip readTip(long height);

  /**
   * Replaces the commit record of a block in a span by one that also has a verified certificate.
   */
  void appendCertifiedCommit(CommittedBlock block);

  /**
   * Starts a new span at a snapshot above the committed height, in one atomic append. Earlier
   * spans, the recovery marker and the engine states of the snapshot's epoch stay.
   */
  void appendSnapshot(CertifiedSnapshot snapshot);

  /**
   * Starts a span inside a gap. It has no effect if no gap contains the height of {@code start}.
   */
  void appendSpanStart(SpanStart start);

  /** Appends verified leaves of blocks in a gap. */
  void appendLeaves(LogLeaves leaves);

  /** Appends verified runs of a missing block. They replace earlier ones of the same leaf. */
  void appendRuns(BlockRuns runs);

  /** Appends a batch that then is one of the {@link Salvage#listOrphans orphans}. */
  void appendOrphan(Proposal proposal, Bytes body);

  /** Returns the peers' proofs by member, or none if their file is damaged. */
  Map<Integer, StartProof> readStartProofs();

  /** Stores a copy of the peers' proofs during the next sync. */
  void replaceStartProofs(Map<Integer, StartProof> proofsByMember);

  /** Returns the last stored certificate of a follower's last block, or null. */
  default @Nullable QuorumCertificate readTipCertificate() {
    return null;
  }

  /** Writes {@code certificate} during the next sync. A power cut may lose it. */
  default void replaceTipCertificate(QuorumCertificate certificate) {}

  /** Returns a position that {@link #sync} reaches once everything appended so far is durable. */
  long getAppendedPosition();

  /**
   * Makes every earlier append durable, and returns the position up to which that holds. It blocks,
   * and is called by one thread at a time, concurrently with appends.
   */
  long sync();

  /**
   * Makes the earlier engine states and uncommitted blocks durable, if possible without the batches
   * between them. It blocks, and is called by one thread at a time, concurrently with {@link
   * #sync}.
   */
  default SafetySync syncSafetyState() {
    long position = sync();
    return new SafetySync(position, position);
  }

  /** Returns the position of the last batch that this process has appended, or -1. */
  default long getLastBatchPosition() {
    return -1;
  }
}
