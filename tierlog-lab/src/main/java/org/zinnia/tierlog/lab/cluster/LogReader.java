package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.zinnia.tierlog.client.EvidenceFile;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.LaneEvidence;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.storage.SegmentStore;

/** Reads a replica's committed log from its own disk, whether or not the replica is running. */
public final class LogReader {
  private LogReader() {}

  /** Consecutive blocks of a log. Throws on damage when it is read. */
  public record BlockRange(LogStore store, long firstHeight, long lastHeight) {
    public long readFirstIndex() {
      CommittedBlock block = store.readBlock(firstHeight);
      return block.runs().isEmpty()
          ? block.getCheckpoint().logSize()
          : block.runs().getFirst().run().firstIndex();
    }

    public void readEntries(Consumer<LogEntry> consumer) {
      for (long height = firstHeight; height <= lastHeight; height++) {
        new BlockContents(store, store.readBlock(height))
            .forEachInstruction(
                (index, stream, sequence, payload) ->
                    consumer.accept(
                        new LogEntry(
                            index,
                            stream.member(),
                            stream.stream(),
                            sequence,
                            Hash.compute(payload))));
      }
    }
  }

  /**
   * Passes on, by index, every instruction that was committed and not pruned at the call, up to the
   * first block that the replica has yet to backfill. Throws on damage.
   *
   * @return the blocks that the replica holds above that gap
   */
  public static List<BlockRange> readLog(LabDirectory lab, int member, Consumer<LogEntry> consumer)
      throws IOException {
    List<BlockRange> ranges = listRanges(lab, member);
    ranges.getFirst().readEntries(consumer);
    return ranges.subList(1, ranges.size());
  }

  /**
   * Returns the blocks from the replica's horizon to its first gap, which may be none, and then
   * those above that gap.
   */
  public static List<BlockRange> listRanges(LabDirectory lab, int member) throws IOException {
    LogStore store = openLog(lab, member);
    long prefixHeight = store.getContiguousHeight(store.getHorizonHeight());
    return Stream.concat(
            Stream.of(new BlockRange(store, store.getHorizonHeight() + 1, prefixHeight)),
            store.getSpans().stream()
                .filter(
                    span ->
                        span.baseHeight() > prefixHeight && span.endHeight() > span.baseHeight())
                .map(span -> new BlockRange(store, span.baseHeight() + 1, span.endHeight())))
        .toList();
  }

  /** Returns each piece of evidence that a block below the first gap records, in log order. */
  public static List<EvidenceFile> readEvidence(LabDirectory lab, int member) throws IOException {
    return collectEvidence(openLog(lab, member), lab.getClusterId());
  }

  /** Does the same for an open log. */
  public static List<EvidenceFile> collectEvidence(LogStore store, Hash clusterId) {
    List<EvidenceFile> files = new ArrayList<>();
    long lastHeight = store.getContiguousHeight(store.getHorizonHeight());
    for (long height = store.getHorizonHeight() + 1; height <= lastHeight; height++) {
      CommittedBlock block = store.readBlock(height);
      LaneEvidence evidence = block.proposal().getBlock().evidence();
      if (evidence != null && !(evidence instanceof LaneEvidence.LostQuorum)) {
        files.add(
            new EvidenceFile(
                clusterId,
                evidence,
                store.getBoundaries().subList(0, (int) block.getCheckpoint().epoch())));
      }
    }
    return files;
  }

  private static LogStore openLog(LabDirectory lab, int member) throws IOException {
    ReplicaDirectory replica = lab.getReplica(member);
    Checks.checkArgument(
        replica.isLocal(),
        "member %d has no data in %s; its replica has never run here",
        member,
        lab.getRoot());
    return SegmentStore.openReadOnly(
        ReplicaConfig.read(replica.getConfigFile()).openDisk(), lab.getClusterId(), member);
  }
}
