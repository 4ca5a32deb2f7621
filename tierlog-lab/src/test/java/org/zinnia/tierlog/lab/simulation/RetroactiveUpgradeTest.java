package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.application.Application;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.EventType;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.invariant.NoFalseAccusation;
import org.zinnia.tierlog.lab.simulation.invariant.StatesAgree;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.RetroactiveUpgrade;

/** Replaces an application that still runs, while replicas are at different heights of it. */
class RetroactiveUpgradeTest {
  private static final Table TOTAL = new Table(100, "total", Long.BYTES);
  private static final EventType SEEN = new EventType(100, "seen");

  private record Version(int code) implements Application {
    OutcomeCode getOutcome() {
      return OutcomeCode.createSuccess(code, "version_" + code);
    }

    @Override
    public Schema getSchema() {
      return new Schema(List.of(getOutcome()), List.of(SEEN), List.of(TOTAL));
    }

    @Override
    public void applyConfiguration(BlockContext context) {
      State state = context.getState();
      state.putLong(TOTAL, 0, 31 * state.getLong(TOTAL, 0, code) + context.getTimestampMs());
    }

    @Override
    public OutcomeCode executeInstruction(Instruction instruction, BlockContext context) {
      context.emitEvent(instruction.member(), SEEN, new byte[] {(byte) code});
      return getOutcome();
    }
  }

  private static ApplicationSpec createSpec(long code) {
    return new ApplicationSpec(Map.of(), new Hash(code, 0, 0, 0), true);
  }

  private static void upgradeTo(SnapshotCluster run, int code) {
    Epoch epoch = run.cluster.getLatestEpoch();
    Configuration current = epoch.getConfiguration();
    GovernanceProposal proposal =
        new GovernanceProposal(
            current.number() + 1,
            Limits.MAX_COUNTER,
            List.of(),
            List.of(),
            1,
            current.parameters(),
            null,
            createSpec(code));
    GovernanceRecord record =
        new SimulatedGovernance(run.cluster)
            .signProposal(epoch, proposal, epoch.getValidators().getQuorum());
    run.getMachine(0).submitGovernance(record);
    run.waitUntil(
        () -> run.cluster.getLatestEpoch().getConfiguration().number() > current.number(),
        "the record");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void everyReplicaHasTheSameOutcomes(long seed) {
    // Uncertified states may differ. A replica that computes another certified one throws.
    SnapshotCluster run =
        new SnapshotCluster(
            SnapshotCluster.createSpec(7, 1, 32 << 20),
            seed,
            invariant -> !(invariant instanceof StatesAgree));
    Genesis genesis = run.cluster.getEpoch(0).getGenesis();
    run.cluster.setLedgerDecorator(
        _ -> new SettlementLedger(genesis, (hash, _) -> _ -> new Version((int) hash.word0())));
    run.commitBlocks(40 + (int) seed);
    Machine absent = run.getMachine(6);
    absent.killProcess();
    upgradeTo(run, 101);
    run.getMachine(5).cutPower();
    run.getMachine(5).startProcess();
    run.commitBlocks((int) seed);
    run.waitUntilActive(run.getMachine(5));
    upgradeTo(run, 102);
    run.commitBlocks(seed % 2 == 0 ? 8 : 100);
    absent.startProcess();
    run.checkEquivalence(absent, run.getMachine(0));
    run.getMachine(4).wipeDisk();
    run.getMachine(4).startProcess();

    run.checkEquivalence(run.getMachine(4), run.getMachine(5));
    long endHeight = run.cluster.getCommittedHeight() - SnapshotCluster.LAG_BLOCKS;
    List<RetroactiveUpgrade> upgrades =
        RetroactiveUpgrade.listUpgrades(absent.getLog().getBoundaries());
    Set<Long> codes = new TreeSet<>();
    for (long height = 1; height <= endHeight; height++) {
      long version =
          height >= upgrades.get(1).firstHeight()
              ? 102
              : height >= upgrades.get(0).firstHeight() ? 101 : 0;
      CommittedBlock block = absent.getLog().readBlock(height);
      Configuration recorded =
          run.cluster.getEpoch(block.getCheckpoint().epoch()).getConfiguration();
      byte[] outcomes = SnapshotCluster.getOutcomes(absent).readOutcomes(height).toArray();
      int offset = 0;
      for (StoredRun stored : block.runs()) {
        long expected = computeOutcome(stored.run().bundle().applicationId(), version, recorded);
        for (int count = 0; count < stored.run().getInstructionCount(); count++) {
          int code = Byte.toUnsignedInt(outcomes[offset++]);
          boolean isOfLedger = code < 100 && code != OutcomeCode.WRONG_APPLICATION.code();
          assertThat(isOfLedger ? 0L : code)
              .as("the version at height %d", height)
              .isEqualTo(expected);
          codes.add(expected);
        }
      }
      assertThat(outcomes).hasSize(offset);
    }
    assertThat(codes).contains(0L, 102L);
  }

  /**
   * Returns {@code version}, which is 0 for the ledger, if that executes a bundle that names {@code
   * applicationId}. A jar executes its own bundles, and those of the jar that it corrects.
   */
  private static long computeOutcome(long applicationId, long version, Configuration recorded) {
    boolean namesLedger = applicationId == recorded.computeApplicationId(ApplicationSpec.DEFAULT);
    boolean isExecuted =
        version == 0
            ? namesLedger
            : !namesLedger
                && (applicationId == recorded.computeApplicationId()
                    || applicationId == recorded.computeApplicationId(createSpec(version)));
    return isExecuted ? version : OutcomeCode.WRONG_APPLICATION.code();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void replacesAnApplicationOnWhichNoTwoReplicasAgree(long seed) {
    SnapshotCluster run =
        new SnapshotCluster(
            SnapshotCluster.createSpec(4, 1, 32 << 20),
            seed,
            invariant ->
                !(invariant instanceof StatesAgree || invariant instanceof NoFalseAccusation));
    Genesis genesis = run.cluster.getEpoch(0).getGenesis();
    AtomicInteger lastCode = new AtomicInteger(110);
    run.cluster.setLedgerDecorator(
        _ ->
            new SettlementLedger(
                genesis,
                (hash, _) ->
                    _ -> new Version(hash.word0() == 101 ? lastCode.incrementAndGet() : 102)));
    run.commitBlocks(40);
    upgradeTo(run, 101);
    run.commitBlocks(80);

    upgradeTo(run, 102);

    run.commitBlocks(SnapshotCluster.LAG_BLOCKS);
    run.checkEquivalence(run.getMachine(1), run.getMachine(0));
  }
}
