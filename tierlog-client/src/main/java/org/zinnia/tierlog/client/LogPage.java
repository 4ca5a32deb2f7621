package org.zinnia.tierlog.client;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.proof.BlockSlice;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/**
 * Consecutive entries that have been verified against a certified checkpoint.
 *
 * @param replica the member whose replica answered
 * @param entries empty only if the checkpoint's log ends before the requested index
 */
public record LogPage(int replica, Checkpoint checkpoint, List<LogEntry> entries) {
  /**
   * Checks that {@code slices} hold the log from {@code firstIndex} on, and trims them to the
   * range.
   */
  static LogPage verifySlices(
      int replica, Checkpoint checkpoint, List<ByteString> slices, long firstIndex, int maxCount) {
    List<LogEntry> entries = new ArrayList<>();
    for (ByteString field : slices) {
      BlockSlice slice = WireBytes.decodeField(field, BlockSlice::decode);
      List<Run> runs = slice.verify(checkpoint);
      for (int i = 0; i < runs.size() && entries.size() < maxCount; i++) {
        appendEntries(runs.get(i), slice.parts().get(i).bundle(), firstIndex, maxCount, entries);
      }
    }
    InvalidProofException.checkProof(
        !entries.isEmpty() || firstIndex >= checkpoint.logSize(),
        "the answer omits index %d, although its checkpoint has log size %d",
        firstIndex,
        checkpoint.logSize());
    return new LogPage(replica, checkpoint, Collections.unmodifiableList(entries));
  }

  private static void appendEntries(
      Run run, Bundle bundle, long firstIndex, int maxCount, List<LogEntry> entries) {
    long index = firstIndex + entries.size();
    InvalidProofException.checkProof(
        run.firstIndex() <= index && index < run.getEndIndex(),
        "the answer continues with the run at index %d, expected the run that holds index %d",
        run.firstIndex(),
        index);
    for (; index < run.getEndIndex() && entries.size() < maxCount; index++) {
      int position = run.skippedCount() + (int) (index - run.firstIndex());
      InstructionId id =
          new InstructionId(bundle.getStream(), bundle.getFirstSequence() + position);
      entries.add(new LogEntry(index, id, bundle.getInstruction(position)));
    }
  }
}
