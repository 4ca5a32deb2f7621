package org.zinnia.tierlog.lab.history;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.lab.cluster.LogEntry;
import org.zinnia.tierlog.lab.cluster.LogReader;

/** The logs in a lab's data directories, whether their replicas run or not. */
public record LabLogs(LabDirectory lab) implements LogSource {

  @Override
  public long readFirstIndex() throws IOException {
    long firstIndex = 0;
    for (int member : lab.getMembers()) {
      if (lab.getReplica(member).isLocal()) {
        firstIndex = Math.max(firstIndex, LogReader.readFirstIndex(lab, member));
      }
    }
    return firstIndex;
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
