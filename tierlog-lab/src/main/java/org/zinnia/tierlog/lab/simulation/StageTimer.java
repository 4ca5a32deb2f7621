package org.zinnia.tierlog.lab.simulation;

import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.cluster.Scheduler;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.Proposal;

/** Splits the latency of the instructions that honest leaders order into stages. */
public final class StageTimer implements Observer {
  /** Each stage ends with the event that it describes. */
  public enum Stage {
    /** The client seals the bundle. */
    BUNDLE,
    /** A lane's leader proposes the batch that will be ordered. */
    BATCH,
    /** That leader commits the batch. */
    LANE_COMMIT,
    /** Tier 2's leader proposes the block. */
    BLOCK,
    /** The first replica commits the block. */
    BLOCK_COMMIT,
    /** The entry replica has enough replies. */
    RECEIPT
  }

  public record Latency(long meanMs, long p99Ms) {}

  private record OrderTimes(long batchMs, long laneCommitMs, long blockMs, long blockCommitMs) {}

  private final Scheduler scheduler;
  private final Map<ProposalRef, Long> proposalTimesMs = new HashMap<>();

  /** By lane and committed height. */
  private final Map<Integer, NavigableMap<Long, Long>> laneCommitTimesMs = new HashMap<>();

  private final Map<BundleHeader, OrderTimes> orderTimes = new HashMap<>();
  private final Map<Stage, Histogram> latenciesMs = new EnumMap<>(Stage.class);
  private long committedHeight;

  StageTimer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public void onProposalAppended(Machine machine, Proposal proposal) {
    proposalTimesMs.putIfAbsent(proposal.getRef(), scheduler.getNowMs());
  }

  @Override
  public void onMessageSent(Machine machine, Collection<Integer> members, PeerMessage message) {
    if (message instanceof DisseminationMessage.LaneCommit commit) {
      getLaneCommitTimesMs(commit.engine().lane())
          .putIfAbsent(commit.certificate().getCommitted().height(), scheduler.getNowMs());
    }
  }

  @Override
  public void onCommitted(Machine machine, BlockContents contents) {
    CommittedBlock block = contents.block();
    Long blockMs = proposalTimesMs.get(block.proposal().getRef());
    if (block.getHeight() <= committedHeight || blockMs == null) {
      return;
    }
    committedHeight = block.getHeight();
    for (StoredRun run : block.runs()) {
      StoredBatch batch = block.batches().get(run.batchIndex());
      Long batchMs = proposalTimesMs.get(batch.ref());
      Map.Entry<Long, Long> commit =
          getLaneCommitTimesMs(batch.lane()).ceilingEntry(batch.ref().height());
      if (batchMs != null && commit != null) {
        long laneCommitMs = Math.clamp(commit.getValue(), batchMs, blockMs);
        orderTimes.put(
            run.run().bundle(),
            new OrderTimes(batchMs, laneCommitMs, blockMs, scheduler.getNowMs()));
      }
    }
    if (block.getCheckpoint().isBoundary()) {
      laneCommitTimesMs.clear();
    }
  }

  /** Records an instruction of {@code bundle} that has just been saved. */
  void recordInstruction(BundleHeader bundle, long creationMs, long sealedMs) {
    OrderTimes times = orderTimes.get(bundle);
    if (times == null) {
      return;
    }
    List<Long> boundsMs =
        List.of(
            creationMs,
            sealedMs,
            times.batchMs(),
            times.laneCommitMs(),
            times.blockMs(),
            times.blockCommitMs(),
            scheduler.getNowMs());
    int index = 0;
    for (Stage stage : Stage.values()) {
      latenciesMs
          .computeIfAbsent(stage, _ -> new Histogram(3))
          .recordValue(boundsMs.get(index + 1) - boundsMs.get(index));
      index++;
    }
  }

  Map<Stage, Latency> computeLatencies() {
    Map<Stage, Latency> latencies = new EnumMap<>(Stage.class);
    latenciesMs.forEach(
        (stage, histogram) ->
            latencies.put(
                stage,
                new Latency(Math.round(histogram.getMean()), histogram.getValueAtPercentile(99))));
    return latencies;
  }

  private NavigableMap<Long, Long> getLaneCommitTimesMs(int lane) {
    return laneCommitTimesMs.computeIfAbsent(lane, _ -> new TreeMap<>());
  }
}
