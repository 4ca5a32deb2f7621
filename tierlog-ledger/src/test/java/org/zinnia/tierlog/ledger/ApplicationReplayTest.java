package org.zinnia.tierlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.application.Application;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.execution.ExecutionState;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.RetroactiveUpgrade;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.runtime.jar.ApplicationDirectory;
import org.zinnia.tierlog.runtime.jar.ApplicationJar;

/** Executing a block gives the same state, whatever else the process has executed. */
class ApplicationReplayTest {
  private static final ProposalRef BLOCK = new ProposalRef(4, Hash.ZERO);

  private final Genesis genesis = new LedgerCluster(1, 1, ApplicationSpec.DEFAULT).getGenesis();
  private ApplicationDirectory jars;
  private Hash jarSha256;

  /** Keeps its configuration in a field, like any factory that returns itself. */
  public static final class Adder implements ApplicationFactory, Application {
    private static final Table TOTAL = new Table(100, "total", Long.BYTES);
    private static final OutcomeCode IGNORED = OutcomeCode.createSuccess(100, "ignored");

    private long increment;

    @Override
    public Application createApplication(ApplicationConfiguration configuration) {
      increment = Long.parseLong(configuration.settings().get("increment"));
      return this;
    }

    @Override
    public Schema getSchema() {
      return new Schema(List.of(IGNORED), List.of(), List.of(TOTAL));
    }

    @Override
    public void applyConfiguration(BlockContext context) {
      endBlock(context);
    }

    @Override
    public OutcomeCode executeInstruction(Instruction instruction, BlockContext context) {
      return IGNORED;
    }

    @Override
    public void endBlock(BlockContext context) {
      context.getState().putLong(TOTAL, 0, context.getState().getLong(TOTAL, 0, 0) + increment);
    }
  }

  @BeforeEach
  void installJar(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("adder.jar");
    String entryName = Adder.class.getName().replace('.', '/') + ".class";
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(file));
        InputStream classFile = Adder.class.getResourceAsStream("/" + entryName)) {
      output.putNextEntry(new ZipEntry(entryName));
      classFile.transferTo(output);
      output.putNextEntry(new ZipEntry("META-INF/services/" + ApplicationFactory.class.getName()));
      output.write(Adder.class.getName().getBytes(StandardCharsets.UTF_8));
    }
    ApplicationJar jar = ApplicationJar.readFile(file);
    jars = ApplicationDirectory.resolveBeside(directory.resolve("genesis.json"));
    jars.installJar(jar);
    jarSha256 = jar.getHash();
  }

  /** Bug 660. */
  @Test
  void executingOldBlocksDoesNotChangeTheSettingsOfNewOnes() {
    List<RetroactiveUpgrade> upgrades = List.of(createUpgrade(1, 4, 1), createUpgrade(5, 8, 2));
    ExecutionState expected = executeBlocks(createState(upgrades), 1, 8);
    ExecutionState live = executeBlocks(createState(upgrades), 1, 6);

    executeBlocks(createState(upgrades), 1, 4);

    assertThat(computeSummary(executeBlocks(live, 7, 8))).isEqualTo(computeSummary(expected));
  }

  /** Bug 661. */
  @Test
  void aReplayAppliesBothOfTwoEqualAdjacentUpgrades() {
    List<RetroactiveUpgrade> upgrades = List.of(createUpgrade(1, 4, 1), createUpgrade(5, 8, 1));
    ExecutionState replay = executeBlocks(createState(upgrades), 1, 4);
    ExecutionState restored = createState(upgrades);
    restored.restoreChunks(replay.captureChunks(BLOCK).get(), Configuration.createFirst(genesis));

    assertThat(computeSummary(executeBlocks(replay, 5, 8)))
        .isEqualTo(computeSummary(executeBlocks(restored, 5, 8)));
  }

  /**
   * Bug 1010. The hash {@code ab..} stands for the faulty jar, and {@code cd..} for a third one.
   */
  @ParameterizedTest
  @CsvSource({
    "5, ledger, jar, ledger, 254",
    "5, ab, jar, ab, 100",
    "5, ab, jar, jar, 100",
    "5, ab, jar, cd, 254",
    "5, ab, jar, ledger, 254",
    "5, ab, ledger, ab, 254",
    "5, ab, ledger, ledger, 1",
    "4, ledger, jar, ledger, 100"
  })
  void aRetroactiveUpgradeExecutesOnlyItsOwnInstructionsAndThoseOfTheJarThatItCorrects(
      int version, String recorded, String retroactive, String signed, int expectedCode) {
    Genesis founding =
        new Genesis("test", Hash.ZERO, 1, genesis.parameters(), genesis.members(), version)
            .withApplication(createSpec(recorded));
    SettlementLedger machine = new SettlementLedger(founding, jars);
    machine.overrideApplication(createSpec(retroactive));
    machine.beginBlock(1, 0, 1);
    BundleHeader header =
        new BundleHeader(
            new StreamId(0, 0),
            0,
            0,
            0,
            1,
            Hash.ZERO,
            Configuration.createFirst(founding).computeApplicationId(createSpec(signed)));

    assertThat(machine.executeRun(0, header, List.of(Bytes.EMPTY))).containsExactly(expectedCode);
  }

  private ApplicationSpec createSpec(String name) {
    return name.equals("ledger")
        ? ApplicationSpec.DEFAULT
        : new ApplicationSpec(
            Map.of("increment", "1"),
            name.equals("jar") ? jarSha256 : Hash.parseHex(name.repeat(32)),
            false);
  }

  private RetroactiveUpgrade createUpgrade(long firstHeight, long lastHeight, int increment) {
    return new RetroactiveUpgrade(
        firstHeight,
        lastHeight,
        new ApplicationSpec(Map.of("increment", Integer.toString(increment)), jarSha256, true));
  }

  private ExecutionState createState(List<RetroactiveUpgrade> upgrades) {
    ExecutionState state = new ExecutionState(genesis, new SettlementLedger(genesis, jars));
    state.setUpgrades(upgrades);
    return state;
  }

  private static ExecutionState executeBlocks(
      ExecutionState state, long firstHeight, long lastHeight) {
    for (long height = firstHeight; height <= lastHeight; height++) {
      state.executeBlock(
          new Checkpoint(0, height, height, 0, Hash.ZERO, 0, Hash.ZERO, null), _ -> {});
    }
    return state;
  }

  private static StateSummary computeSummary(ExecutionState state) {
    return state.computeSummary(BLOCK);
  }
}
