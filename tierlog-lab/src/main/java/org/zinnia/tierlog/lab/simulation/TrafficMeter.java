package org.zinnia.tierlog.lab.simulation;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.cluster.Usage;
import org.zinnia.tierlog.protocol.log.Proposal;

/** Samples the {@link Usage} of a cluster's machines. */
final class TrafficMeter implements Observer {
  private final Cluster cluster;
  private final List<Integer> correctMembers;
  private List<Usage> previousUsages;
  private long previousHeight;

  TrafficMeter(Cluster cluster, List<Integer> faultyMembers) {
    this.cluster = cluster;
    this.correctMembers =
        cluster.getMachines().stream()
            .map(Machine::getMember)
            .filter(member -> !faultyMembers.contains(member))
            .toList();
    this.previousUsages = Collections.nCopies(cluster.getMachines().size(), new Usage());
  }

  @Override
  public void onProposalAppended(Machine machine, Proposal proposal) {
    if (!proposal.getEngine().isTopLayer()) {
      boolean isOwn =
          cluster.getValidators(proposal.getEngine()).getLeader(proposal.getView())
              == machine.getMember();
      machine
          .getProcessor()
          .getUsage()
          .addCount(
              isOwn ? Usage.Counter.PROPOSED_BYTES : Usage.Counter.STORED_BYTES,
              proposal.getBatch().byteCount());
    }
  }

  /** Returns the work since the previous call. */
  LoadResult.Traffic takeSample() {
    List<Usage> usages =
        cluster.getMachines().stream()
            .map(machine -> Usage.compute(machine.getProcessor().getUsage()::getCount))
            .toList();
    List<Usage> increments =
        IntStream.range(0, usages.size())
            .mapToObj(
                member ->
                    Usage.compute(
                        counter ->
                            usages.get(member).getCount(counter)
                                - previousUsages.get(member).getCount(counter)))
            .toList();
    List<Usage> correct = correctMembers.stream().map(increments::get).toList();
    long blockCount = cluster.getCommittedHeight() - previousHeight;
    previousUsages = usages;
    previousHeight += blockCount;
    return new LoadResult.Traffic(
        blockCount,
        Usage.compute(counter -> streamCounts(increments, counter).sum()),
        Usage.compute(counter -> streamCounts(correct, counter).sum() / correct.size()),
        streamCounts(correct, Usage.Counter.BUSY_US).max().orElseThrow() / 1000,
        computeMaxLagBlocks());
  }

  private long computeMaxLagBlocks() {
    return cluster.getMachines().stream()
        .map(Machine::getStatus)
        .filter(Objects::nonNull)
        .mapToLong(status -> cluster.getCommittedHeight() - status.checkpoint().height())
        .max()
        .orElse(0);
  }

  private static LongStream streamCounts(List<Usage> usages, Usage.Counter counter) {
    return usages.stream().mapToLong(usage -> usage.getCount(counter));
  }
}
