package org.zinnia.tierlog.core.port;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.BasePage;
import org.zinnia.tierlog.core.message.Horizon;
import org.zinnia.tierlog.core.message.SnapshotManifest;
import org.zinnia.tierlog.protocol.log.OrderCertificate;

/**
 * Deletes old history behind a <em>base snapshot</em>: a certified state from which execution, an
 * audit and another replica can start. Thread-safe; all but the first two methods may wait for the
 * disk.
 */
public interface RetentionStore {
  /**
   * A base snapshot above the horizon, and the {@link #readRunTimeMs run time} at which it was
   * stored.
   */
  record Base(SnapshotManifest manifest, long runTimeMs) {}

  /** Returns null if nothing has been pruned. */
  @Nullable Horizon findHorizon();

  /** Returns whether a read has found the state at the horizon damaged. */
  boolean isBaseDamaged();

  /** Returns the base snapshots above the horizon, in ascending order. */
  List<Base> listBases();

  /**
   * Durably stores a base snapshot. Returns false unless the log is intact from its block to the
   * end.
   */
  boolean tryAddBase(Base base, CertifiedSnapshot snapshot);

  /** Deletes the results of {@link #listBases}. */
  void deleteBases();

  /**
   * Durably moves the horizon to one of {@link #listBases}. If that is unusable, it deletes it and
   * returns false.
   *
   * @param boundaries those that lead from the genesis to the epoch of the horizon's expiry
   */
  boolean tryAdvanceHorizon(Horizon horizon, List<OrderCertificate> boundaries);

  /**
   * Like {@link #tryAdvanceHorizon} for another store's verified horizon and its state, at or below
   * the committed height. It releases no segment.
   */
  boolean tryInstallHorizon(
      Horizon horizon, List<OrderCertificate> boundaries, CertifiedSnapshot snapshot);

  /**
   * Durably replaces the expiry of the horizon, if that is still at the height of {@code horizon}.
   *
   * @param boundaries as for {@link #tryAdvanceHorizon}
   */
  void replaceExpiry(Horizon horizon, List<OrderCertificate> boundaries);

  /** Starts the download of the state for {@link #tryInstallHorizon}, and ends any earlier one. */
  ChunkSink openBaseDownload();

  /** Deletes the local files that hold only history below the horizon. */
  void deletePrunedFiles();

  /**
   * Returns null unless a base snapshot at {@code height} has an intact page at {@code cursor},
   * which may be any value.
   */
  @Nullable BasePage readBasePage(long height, long cursor);

  /** Returns a lower bound on how long replicas have run on this store with a retention period. */
  long readRunTimeMs();

  void writeRunTimeMs(long runTimeMs);
}
