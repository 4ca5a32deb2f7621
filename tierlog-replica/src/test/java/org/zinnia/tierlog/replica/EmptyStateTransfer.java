package org.zinnia.tierlog.replica;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.ChunkSink;
import org.zinnia.tierlog.execution.CertifiedState;
import org.zinnia.tierlog.execution.ExecutionState;
import org.zinnia.tierlog.execution.StateTransfer;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.StateSummary;

/** The state of a replica that executes nothing. */
final class EmptyStateTransfer implements StateTransfer {
  @Override
  public @Nullable CertifiedState getCertifiedState() {
    return null;
  }

  @Override
  public long getFirstSkippedHeight() {
    return 0;
  }

  @Override
  public ChunkSink openDownload(long height, long byteCount) {
    return ChunkSink.createInMemory();
  }

  @Override
  public Consumer<Bytes> createChunkCheck(StateSummary summary, Configuration configuration) {
    return _ -> {};
  }

  @Override
  public StateSummary readSummary(List<Bytes> chunks) {
    throw new IllegalArgumentException("this shell has no state");
  }

  @Override
  public VerifiedState verifyState(
      StateSummary summary, List<Bytes> chunks, Configuration configuration) {
    throw new IllegalArgumentException("this shell has no state");
  }

  @Override
  public long getExecutedOldBlockCount() {
    return 0;
  }

  @Override
  public void requestEventRepair() {}

  @Override
  public boolean isWaitingForArchive() {
    return false;
  }

  @Override
  public ExecutionState createState() {
    throw new IllegalArgumentException("this shell has no state");
  }
}
