package org.zinnia.tierlog.execution;

import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.ConfigurationChange;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BlockCodes;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.RetroactiveUpgrade;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.state.FeedLeaf;

/**
 * Everything that a {@link StateSummary} covers, after a prefix of the log. It has no store. One
 * thread makes every call.
 */
public final class ExecutionState {
  /** Supplies a block's runs by log index, each with its whole bundle. */
  @FunctionalInterface
  public interface RunSource {
    void forEachRun(BiConsumer<Run, Bundle> visitor);
  }

  /** A block's outcome codes, and their leaf in the outcome accumulator. */
  public record HashedOutcomes(Bytes codes, Hash leaf) {}

  private final StateMachine machine;
  private Configuration configuration;
  private long logSize;
  private int summaryIntervalBlocks = StateSummary.INTERVAL_BLOCKS;
  private List<FeedLeaf> events = List.of();
  private List<RetroactiveUpgrade> upgrades = List.of();
  private MerkleAccumulator outcomes = MerkleAccumulator.EMPTY;
  private ExecutedCounters streams;

  /** Creates the state of the empty log. {@code machine} must be in its genesis state. */
  public ExecutionState(Genesis genesis, StateMachine machine) {
    this.machine = machine;
    this.configuration = Configuration.createFirst(genesis);
    this.streams = new ExecutedCounters(genesis.members().size());
  }

  /** Sets the log's retroactive upgrades. None may cover a block that was executed without it. */
  public void setUpgrades(List<RetroactiveUpgrade> allUpgrades) {
    upgrades = List.copyOf(allUpgrades);
  }

  /** Returns whether the block that leads to {@code checkpoint} can run code from a jar. */
  boolean mayRunJar(Checkpoint checkpoint) {
    return Stream.concat(
            checkpoint.listApplications().stream(),
            Stream.of(
                configuration.application(),
                RetroactiveUpgrade.findApplication(upgrades, checkpoint.height())))
        .anyMatch(application -> application != null && application.jarSha256() != null);
  }

  /**
   * Returns whether a checkpoint can certify the state after the last executed block, which is at
   * {@code height}. 
   */
  public boolean isSummaryDue(long height) {
    return height % summaryIntervalBlocks == 0 && upgrades.stream().noneMatch(upgrade -> upgrade.excludesState(height));
  }

  /**
   * Executes the block that leads to {@code checkpoint}, and then its governance record. Returns
   * null if it has no instruction.
   */
  public @Nullable HashedOutcomes executeBlock(Checkpoint checkpoint, RunSource runs) {
    long endIndex = checkpoint.logSize();
    long firstIndex = logSize;
    byte[] codes = new byte[Math.toIntExact(endIndex - firstIndex)];
    if (upgrades.stream().anyMatch(upgrade -> upgrade.firstHeight() == checkpoint.height())) {
      // An equal upgrade may have ended at the previous block, which a restored state cannot know.
      machine.overrideApplication(null);
    }
    machine.overrideApplication(RetroactiveUpgrade.findApplication(upgrades, checkpoint.height()));
    machine.beginBlock(checkpoint.timestampMs(), firstIndex, endIndex);
    runs.forEachRun((run, bundle) -> executeRun(run, bundle, codes, firstIndex));
    Checks.checkState(
        logSize == endIndex, "the block has runs up to index %d, expected %d", logSize, endIndex);
    machine.endBlock();
    summaryIntervalBlocks = StateSummary.computeIntervalBlocks(configuration.version(), checkpoint, codes.length);
for (ConfigurationChange change : checkpoint.listChanges()) {
      configuration = configuration.applyBoundaryChange(change, checkpoint);
      if (change instanceof GovernanceRecord) {
        streams = streams.extendTo(configuration.memberships().size());
        machine.applyConfiguration(configuration);
      }
    }
    events = machine.takeEvents();
    if (codes.length == 0) {
      return null;
    }
    BlockCodes blockOutcomes = new BlockCodes(firstIndex, Bytes.wrap(codes));
    Hash leaf = blockOutcomes.computeLeafHash();
    outcomes = outcomes.appendLeaf(leaf);
    return new HashedOutcomes(blockOutcomes.codes(), leaf);
  }

  /** Returns the events of the last executed block. */
  List<FeedLeaf> getEvents() {
    return events;
  }

  /** Returns the summary of the current state, which is the one after {@code block}. */
  public StateSummary computeSummary(ProposalRef block) {
    return createSnapshot(block).summary();
  }

  /** Returns a serialiser of the current state, which is the one after {@code block}. */
  public Supplier<List<Bytes>> captureChunks(ProposalRef block) {
    return createSnapshot(block)::toChunks;
  }

  /** Restores a result of {@link #captureChunks}, and returns each stream's next sequence. */
  public Map<StreamId, Long> restoreChunks(List<Bytes> chunks, Configuration restored) {
    ExecutionSnapshot.Header header = ExecutionSnapshot.Header.parse(chunks);
    restoreSnapshot(header, chunks, null, restored);
    return header.streams().getNextSequences();
  }

  ExecutionSnapshot createSnapshot(ProposalRef block) {
    StateMachine.Snapshot application = machine.createSnapshot();
    ExecutedCounters.Snapshot counters = streams.createSnapshot();
    StateSummary summary =
        new StateSummary(
            block,
            logSize,
            outcomes.leafCount(),
            outcomes.computeRoot(),
            counters.computeDigest(),
            application.getDigest());
    return new ExecutionSnapshot(summary, outcomes, counters, application);
  }

  /** {@code loaded} is the application's state of {@code chunks}, if it is in memory already. */
  void restoreSnapshot(
      ExecutionSnapshot.Header header,
      List<Bytes> chunks,
      StateMachine.@Nullable Snapshot loaded,
      Configuration restored) {
    if (loaded == null) {
      header.restoreApplication(machine, chunks, restored);
    } else {
      machine.shareSnapshot(loaded, restored);
    }
    configuration = restored;
    outcomes = header.outcomes();
    streams = header.streams();
    logSize = header.summary().logSize();
  }

  private void executeRun(Run run, Bundle bundle, byte[] codes, long blockFirstIndex) {
    Checks.checkState(
        run.firstIndex() == logSize && run.getEndIndex() - blockFirstIndex <= codes.length,
        "the block has a run from index %d to %d, expected one from %d to at most %d",
        run.firstIndex(),
        run.getEndIndex(),
        logSize,
        blockFirstIndex + codes.length);
    streams.recordRun(run);
    logSize = run.getEndIndex();
    List<Bytes> instructions = bundle.viewInstructions(run.skippedCount());
    byte[] runCodes = machine.executeRun(run.firstIndex(), run.bundle(), instructions);
    System.arraycopy(
        runCodes, 0, codes, (int) (run.firstIndex() - blockFirstIndex), instructions.size());
  }
}
