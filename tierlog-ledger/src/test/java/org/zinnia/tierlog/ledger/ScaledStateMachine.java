package org.zinnia.tierlog.ledger;

import java.util.List;
import org.zinnia.tierlog.core.execution.StateMachine;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** Stands for a large ledger: each snapshot of {@code delegate} reports {@code changedBytes}. */
public record ScaledStateMachine(StateMachine delegate, long changedBytes) implements StateMachine {
  @Override
  public void beginBlock(long timestampMs) {
    delegate.beginBlock(timestampMs);
  }

  @Override
  public byte executeInstruction(int member, Bytes source, int offset, int length) {
    return delegate.executeInstruction(member, source, offset, length);
  }

  @Override
  public void applyConfiguration(Configuration configuration) {
    delegate.applyConfiguration(configuration);
  }

  @Override
  public Snapshot createSnapshot() {
    return new ScaledSnapshot(delegate.createSnapshot(), changedBytes);
  }

  @Override
  public void restoreSnapshot(
      List<Bytes> chunks, Hash expectedDigest, Configuration configuration) {
    delegate.restoreSnapshot(chunks, expectedDigest, configuration);
  }

  @Override
  public long getMaxSnapshotBytes(Configuration configuration) {
    return delegate.getMaxSnapshotBytes(configuration);
  }

  private record ScaledSnapshot(Snapshot delegate, long changedBytes) implements Snapshot {
    @Override
    public Hash getDigest() {
      return delegate.getDigest();
    }

    @Override
    public long getChangedBytes() {
      return changedBytes;
    }

    @Override
    public Bytes answerQuery(Bytes query) {
      return delegate.answerQuery(query);
    }

    @Override
    public List<Bytes> toChunks() {
      return delegate.toChunks();
    }
  }
}
