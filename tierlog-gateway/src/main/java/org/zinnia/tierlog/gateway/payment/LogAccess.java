package org.zinnia.tierlog.gateway.payment;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.proof.BlockBounds;

/**
 * What this package needs of the log. Every returned entry is verified, and nothing here relies on
 * the absence of an entry, which has no proof.
 */
public interface LogAccess {
  /**
   * Signs one bundle, and completes with the entries that hold its identifiers, whoever wrote them.
   * Once signed, any suffix of the bundle may be ordered until {@code generation} ends.
   */
  CompletableFuture<List<LogEntry>> submitBundle(
      InstructionId firstId, List<Bytes> instructions, WriterGeneration generation);

  /** Returns whether the last submitted bundle still waits for its signature. */
  boolean isSigning();

  /** Stops sending the undecided bundles, and fails their futures. */
  void cancelBundles();

  /** Makes later reads reflect everything that was saved before this call. */
  CompletableFuture<Void> refreshFloor();

  /**
   * Returns, for each stream, a sequence that is never above the next one, and follows everything
   * that was saved before the last {@link #refreshFloor}, or ordered before an entry that {@link
   * #submitBundle} has returned.
   */
  CompletableFuture<List<Long>> getNextSequences(List<Integer> streams);

  /** Returns the entry of an identifier that is known to be ordered. */
  CompletableFuture<LogEntry> readEntry(InstructionId id);

  /**
   * Like {@link #readEntry}, for a caller that can do without the entry. Empty if the log commits,
   * but no replica serves the entry within seconds: its block may be lost, or its archive down.
   */
  CompletableFuture<Optional<LogEntry>> findEntry(InstructionId id);

  /** Returns the first block after a time that has passed. Empty as for {@link #findEntry}. */
  CompletableFuture<Optional<BlockBounds>> findBlockAfter(long timeMs);

  /** Returns the block of an index below the floor. Empty as for {@link #findEntry}. */
  CompletableFuture<Optional<BlockBounds>> findBlockOf(long index);

  /** Returns the floor, which is above the index of every record that an answer has counted. */
  long getLogSize();

  /** Returns consecutive entries from an index below the floor, or none if the read fails. */
  CompletableFuture<List<LogEntry>> readEntries(long firstIndex);

  /** Returns the log's term as of the latest answer. A recovery plan starts a new one. */
  long getLogTerm();

  /** Returns an index below which no recovery plan has dropped an entry of {@code logTerm}. */
  long getTermEndIndex(long logTerm);

  /** Returns the latest certified timestamp. No entry that was returned has a later block. */
  long getCertifiedTimeMs();

  /** Returns the hash of the application's jar as of the latest answer, or null for the ledger. */
  @Nullable Hash findJarSha256();

  /**
   * Returns the ledger's default currency as of the latest answer, which never changes once set.
   */
  @Nullable CurrencyCode findDefaultCurrency();

  /** Returns the source of the {@link LogFingerprint}, which a seeded test replaces. */
  RandomGenerator getRandom();

  /** Returns the host's Unix time. */
  long getHostTimeMs();

  /** Returns the current time, as the later of the host's and the log's. */
  long estimateTimeMs();
}
