package org.zinnia.tierlog.lab.history;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.core.port.PrunedStart;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.lab.cluster.LogEntry;
import org.zinnia.tierlog.lab.cluster.LogReader;
import org.zinnia.tierlog.lab.cluster.ReplicaDirectory;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.storage.FileDisk;
import org.zinnia.tierlog.storage.SegmentStore;

/** The logs in a lab's data directories, whether their replicas run or not. */
public record LabLogs(LabDirectory lab) implements LogSource {

  @Override
  public long readFirstIndex(int member) throws IOException {
    ReplicaDirectory replica = lab.getReplica(member);
    PrunedStart start =
        replica.isLocal()
            ? SegmentStore.findPrunedStart(new FileDisk(replica.findDataDirectory()))
            : null;
    if (start == null) {
      return 0;
    }
    var _ = start.verifyHorizon(Epoch.createFirst(lab.getGenesis(), Crypto.createNative()));
    return start.horizon().base().summary().logSize();
  }

  @Override
  public boolean isRemote(int member) {
    return lab.hasSeveralHosts() && !lab.getReplica(member).isLocal();
  }

  @Override
  public List<Range> readLog(int member, Consumer<Entry> consumer) throws IOException {
    return LogReader.readLog(lab, member, adaptConsumer(consumer)).stream()
        .map(
            range ->
                new Range(
                    range.readFirstIndex(), target -> range.readEntries(adaptConsumer(target))))
        .toList();
  }

  private static Consumer<LogEntry> adaptConsumer(Consumer<Entry> consumer) {
    return entry ->
        consumer.accept(
            new Entry(
                entry.index(),
                new InstructionId(entry.member(), entry.stream(), entry.sequence()),
                entry.payloadSha256()));
  }
}
