package org.zinnia.tierlog.lab.simulation.invariant;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.Reply;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;

/**
 * What a client is told is saved comes with valid evidence, and every replica that has reached its
 * index has it there: at each commit, after each restart, and at the end.
 */
public final class SavedKeepsIndex implements Invariant {
  private final Cluster cluster;
  private final NavigableMap<Long, Run> savedRunsByIndex = new TreeMap<>();
  private final Map<Long, Long> logSizesByHeight = new HashMap<>();

  public SavedKeepsIndex(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onSaved(SavedCheckpoint saved, Run run) {
    Checkpoint checkpoint = saved.order().checkpoint();
    Epoch epoch = cluster.getEpoch(checkpoint.epoch());
    if (run.getEndIndex() > checkpoint.logSize()
        || !saved.order().verify(epoch)
        || !hasEnoughReplies(epoch, saved)) {
      throw createViolation("the evidence that %s is saved is invalid: %s", run, saved);
    }
    Run earlier = savedRunsByIndex.putIfAbsent(run.firstIndex(), run);
    if (earlier != null && !earlier.equals(run)) {
      throw createViolation("both %s and %s are saved at one index", earlier, run);
    }
  }

  @Override
  public void onCommitted(Machine machine, BlockContents contents) {
    logSizesByHeight.put(contents.block().getHeight(), contents.block().getCheckpoint().logSize());
    checkBlock(machine, contents.block());
  }

  /**
   * A crash can change only the end of a log, so only the last saved run below its first gap is
   * looked up.
   */
  @Override
  public void onStarted(Machine machine, ReplicaStore store) {
    lookUpLastRun(machine, store);
  }

  @Override
  public void checkFinalLog(Machine machine) {
    LogStore log = machine.getLog();
    for (long height = log.getHorizonHeight() + 1; height <= log.getCommittedHeight(); height++) {
      checkBlock(machine, log.readBlock(height));
    }
    lookUpLastRun(machine, log);
  }

  private static long getLogSize(LogStore log) {
    long height = log.getContiguousHeight(log.getHorizonHeight());
    return height == log.getHorizonHeight() ? 0 : log.readBlock(height).getCheckpoint().logSize();
  }

  private void checkBlock(Machine machine, CommittedBlock block) {
    if (!block.runs().isEmpty()) {
      savedRunsByIndex
          .subMap(block.runs().getFirst().run().firstIndex(), block.getCheckpoint().logSize())
          .values()
          .forEach(run -> checkRun(machine, block, run));
    }
  }

  private void lookUpLastRun(Machine machine, LogStore log) {
    Map.Entry<Long, Run> last = savedRunsByIndex.lowerEntry(getLogSize(log));
    if (last == null || last.getKey() < logSizesByHeight.getOrDefault(log.getHorizonHeight(), 0L)) {
      return;
    }
    Run run = last.getValue();
    OptionalLong height = log.findHeightBySequence(run.bundle().stream(), run.getFirstSequence());
    if (height.isEmpty()) {
      throw createViolation("%s has lost the saved %s", machine, run);
    }
    checkRun(machine, log.readBlock(height.getAsLong()), run);
  }

  private void checkRun(Machine machine, CommittedBlock block, Run run) {
    if (block.runs().stream().noneMatch(stored -> stored.run().equals(run))) {
      throw createViolation("block %d of %s lacks the saved %s", block.getHeight(), machine, run);
    }
  }

  private static boolean hasEnoughReplies(Epoch epoch, SavedCheckpoint saved) {
    Bytes message = Reply.createMessage(epoch, saved.order().checkpoint());
    Set<Integer> repliers =
        saved.replies().stream()
            .filter(reply -> reply.verify(epoch, message))
            .map(Reply::member)
            .collect(Collectors.toSet());
    return epoch.getCommittees().stream()
        .anyMatch(
            committee ->
                repliers.stream().filter(committee::contains).count()
                    >= Quorums.getReplyThreshold(committee.getSize()));
  }
}
