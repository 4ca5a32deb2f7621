package org.zinnia.tierlog.ledger;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.execution.ApplicationMachine;
import org.zinnia.tierlog.execution.StateMachine;
import org.zinnia.tierlog.ledger.settlement.SettlementFactory;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.AccountRange;
import org.zinnia.tierlog.protocol.ledger.proof.AccountRowsProof;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.state.FeedLeaf;
import org.zinnia.tierlog.protocol.state.QuotaTable;
import org.zinnia.tierlog.runtime.jar.ApplicationLoader;
import org.zinnia.tierlog.runtime.state.StateSnapshot;

/**
 * The state machine of a replica. It runs the {@link LegacyLedger} before {@link
 * ProtocolVersion#APPLICATIONS}. From the boundary that activates that version it runs the pinned
 * jar, or the settlement application if none is pinned.
 */
public final class SettlementLedger implements StateMachine {
  private final Configuration firstConfiguration;
  private final ApplicationLoader loader;

  /** Null until it is used, so that a restore does not create the genesis accounts first. */
  private @Nullable LegacyLedger legacy;

  /** Null under a legacy version. */
  private @Nullable ApplicationMachine machine;

  private @Nullable ApplicationSpec override;
  private long blockTimestampMs;
  private long blockEndIndex;

  /** Creates the state machine of a cluster that pins no jar. */
  public SettlementLedger(Genesis genesis) {
    this(genesis, ApplicationLoader.NONE);
  }

  public SettlementLedger(Genesis genesis, ApplicationLoader loader) {
    this.firstConfiguration = Configuration.createFirst(genesis);
    // A factory may keep its latest configuration, so machines at different heights share none.
    Map<Map.Entry<Hash, Integer>, ApplicationFactory> factories = new HashMap<>();
    this.loader =
        (jarSha256, version) ->
            factories.computeIfAbsent(
                Map.entry(jarSha256, version), _ -> loader.loadFactory(jarSha256, version));
    this.machine =
        isLegacy(firstConfiguration)
            ? null
            : createMachine(firstConfiguration, StateSnapshot.EMPTY);
  }

  /**
   * Has the application of {@code proposed} reject settings that it would ignore.
   *
   * @param current null to check {@code proposed} by itself
   */
  public static void checkSettings(
      @Nullable Configuration current, Configuration proposed, ApplicationLoader loader) {
    if (ApplicationMachine.hasQuota(proposed, proposed.application())) {
      QuotaTable.checkSettings(proposed.application().settings());
    }
    loadFactory(proposed.application(), proposed.version(), loader)
        .checkConfiguration(
            current == null
                ? null
                : ApplicationMachine.convertConfiguration(current, current.application()),
            ApplicationMachine.convertConfiguration(proposed, proposed.application()));
  }

  /**
   * Returns an encoded {@code AccountsProof} against the digest of {@code state}.
   *
   * @throws IllegalArgumentException if a legacy state lacks the first account
   */
  public static Bytes proveAccounts(Snapshot state, AccountRange range) {
    return state instanceof LedgerSnapshot legacy
        ? legacy.proveAccounts(range)
        : AccountRowsProof.encodeProof(range, state::proveRows);
  }

  public static ApplicationFactory loadFactory(
      ApplicationSpec spec, int protocolVersion, ApplicationLoader loader) {
    Hash jarSha256 = spec.jarSha256();
    return jarSha256 == null
        ? new SettlementFactory(protocolVersion)
        : loader.loadFactory(jarSha256, protocolVersion);
  }

  private static boolean isLegacy(Configuration configuration) {
    return configuration.version() < ProtocolVersion.APPLICATIONS;
  }

  private ApplicationMachine createMachine(Configuration configuration, StateSnapshot state) {
    return new ApplicationMachine(
        (spec, version) -> loadFactory(spec, version, loader), configuration, state);
  }

  private LegacyLedger getLegacy() {
    if (legacy == null) {
      legacy = new LegacyLedger(firstConfiguration);
    }
    return legacy;
  }

  /** It takes effect only under a version with applications. */
  @Override
  public void overrideApplication(@Nullable ApplicationSpec application) {
    override = application;
    if (machine != null) {
      machine.overrideApplication(application);
    }
  }

  @Override
  public void beginBlock(long timestampMs, long firstIndex, long endIndex) {
    blockEndIndex = endIndex;
    blockTimestampMs = timestampMs;
    if (machine == null) {
      getLegacy().beginBlock(timestampMs);
    } else {
      machine.beginBlock(timestampMs, firstIndex, endIndex);
    }
  }

  @Override
  public byte[] executeInstructions(long firstIndex, int member, List<Bytes> instructions) {
    return machine == null
        ? getLegacy().executeInstructions(member, instructions)
        : machine.executeInstructions(firstIndex, member, instructions);
  }

  @Override
  public byte[] executeRun(long firstIndex, BundleHeader bundle, List<Bytes> instructions) {
    return machine == null
        ? getLegacy().executeInstructions(bundle.stream().member(), instructions)
        : machine.executeRun(firstIndex, bundle, instructions);
  }

  @Override
  public void endBlock() {
    if (machine != null) {
      machine.endBlock();
    }
  }

  @Override
  public void applyConfiguration(Configuration configuration) {
    if (isLegacy(configuration)) {
      getLegacy().applyConfiguration(configuration);
      return;
    }
    if (machine == null) {
      machine = createMachine(configuration, getLegacy().migrateBalances(configuration.version()));
      machine.overrideApplication(override);
      legacy = null;
    }
    machine.applyConfiguration(configuration, blockTimestampMs, blockEndIndex);
  }

  @Override
  public List<FeedLeaf> takeEvents() {
    return machine == null ? List.of() : machine.takeEvents();
  }

  @Override
  public Snapshot createSnapshot() {
    return machine == null ? getLegacy().createSnapshot() : machine.createSnapshot();
  }

  @Override
  public void restoreSnapshot(
      List<Bytes> chunks, Hash expectedDigest, Configuration configuration) {
    if (isLegacy(configuration)) {
      legacy = LegacyLedger.restoreChunks(chunks, expectedDigest, configuration);
      machine = null;
    } else {
      ApplicationMachine restored = createMachine(configuration, StateSnapshot.EMPTY);
      restored.restoreSnapshot(chunks, expectedDigest, configuration);
      machine = restored;
      legacy = null;
    }
  }

  @Override
  public void shareSnapshot(Snapshot snapshot, Configuration configuration) {
    if (isLegacy(configuration)) {
      StateMachine.super.shareSnapshot(snapshot, configuration);
    } else {
      machine = createMachine(configuration, StateSnapshot.EMPTY);
      machine.shareSnapshot(snapshot, configuration);
      legacy = null;
    }
  }

  @Override
  public Consumer<Bytes> createChunkCheck(Hash expectedDigest, Configuration configuration) {
    return isLegacy(configuration)
        ? LegacyLedger.createChunkCheck(configuration)
        : createMachine(configuration, StateSnapshot.EMPTY)
            .createChunkCheck(expectedDigest, configuration);
  }

  @Override
  public void verifySnapshot(List<Bytes> chunks, Hash expectedDigest, Configuration configuration) {
    if (isLegacy(configuration)) {
      restoreSnapshot(chunks, expectedDigest, configuration);
    } else {
      createMachine(configuration, StateSnapshot.EMPTY)
          .verifySnapshot(chunks, expectedDigest, configuration);
    }
  }
}
