package org.zinnia.tierlog.ledger;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.execution.StateMachine;
import org.zinnia.tierlog.ledger.settlement.SettlementFactory;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.runtime.state.ChunkVerifier;
import org.zinnia.tierlog.runtime.state.StateSnapshot;

/**
 * The state machine of a replica. It runs the {@link LegacyLedger} before {@link
 * ProtocolVersion#APPLICATIONS}, and the settlement application from the boundary that activates
 * that version.
 */
public final class SettlementLedger implements StateMachine {
  private final Configuration firstConfiguration;

  /** Null until it is used, so that a restore does not create the genesis accounts first. */
  private @Nullable VersionedLedger ledger;

  private long blockTimestampMs;

  public SettlementLedger(Genesis genesis) {
    firstConfiguration = Configuration.createFirst(genesis);
  }

  /**
   * Rejects application settings that the ledger would ignore.
   *
   * @param current null if {@code proposed} is that of a genesis
   */
  public static void checkSettings(@Nullable Configuration current, Configuration proposed) {
    new SettlementFactory()
        .checkConfiguration(
            current == null ? null : ApplicationMachine.convertConfiguration(current),
            ApplicationMachine.convertConfiguration(proposed));
  }

  private static boolean isLegacy(Configuration configuration) {
    return configuration.version() < ProtocolVersion.APPLICATIONS;
  }

  private VersionedLedger getLedger() {
    if (ledger == null) {
      ledger =
          isLegacy(firstConfiguration)
              ? new LegacyLedger(firstConfiguration)
              : new ApplicationMachine(firstConfiguration, StateSnapshot.EMPTY);
      ledger.applyConfiguration(firstConfiguration);
    }
    return ledger;
  }

  @Override
  public void beginBlock(long timestampMs) {
    blockTimestampMs = timestampMs;
    getLedger().beginBlock(timestampMs);
  }

  @Override
  public byte[] executeInstructions(long firstIndex, int member, List<Bytes> instructions) {
    return getLedger().executeInstructions(firstIndex, member, instructions);
  }

  @Override
  public void endBlock() {
    getLedger().endBlock();
  }

  @Override
  public void applyConfiguration(Configuration configuration) {
    if (getLedger() instanceof LegacyLedger legacy && !isLegacy(configuration)) {
      ledger = new ApplicationMachine(configuration, legacy.migrateBalances());
      ledger.beginBlock(blockTimestampMs);
    }
    getLedger().applyConfiguration(configuration);
  }

  @Override
  public Snapshot createSnapshot() {
    return getLedger().createSnapshot();
  }

  @Override
  public void restoreSnapshot(
      List<Bytes> chunks, Hash expectedDigest, Configuration configuration) {
    ledger =
        isLegacy(configuration)
            ? LegacyLedger.restoreChunks(chunks, expectedDigest, configuration)
            : new ApplicationMachine(
                configuration, StateSnapshot.loadChunks(chunks.iterator(), expectedDigest));
  }

  @Override
  public Consumer<Bytes> createChunkCheck(Hash expectedDigest, Configuration configuration) {
    return isLegacy(configuration)
        ? LegacyLedger.createChunkCheck(configuration)
        : new ChunkVerifier(expectedDigest)::verifyChunk;
  }
}
