package org.zinnia.tierlog.ledger;

import java.util.List;
import java.util.function.Consumer;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.execution.StateMachine;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.state.FeedLeaf;

/** Stands for a large ledger: each snapshot of {@code delegate} reports {@code changedBytes}. */
public record ScaledStateMachine(StateMachine delegate, long changedBytes) implements StateMachine {
  @Override
  public void overrideApplication(ApplicationSpec application) {
    delegate.overrideApplication(application);
  }

  @Override
  public List<FeedLeaf> takeEvents() {
    return delegate.takeEvents();
  }

  @Override
  public void beginBlock(long timestampMs, long firstIndex, long endIndex) {
    delegate.beginBlock(timestampMs, firstIndex, endIndex);
  }

  @Override
  public void endBlock() {
    delegate.endBlock();
  }

  @Override
  public byte[] executeInstructions(long firstIndex, int member, List<Bytes> instructions) {
    return delegate.executeInstructions(firstIndex, member, instructions);
  }

  @Override
  public byte[] executeRun(long firstIndex, BundleHeader bundle, List<Bytes> instructions) {
    return delegate.executeRun(firstIndex, bundle, instructions);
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
  public Consumer<Bytes> createChunkCheck(Hash expectedDigest, Configuration configuration) {
    return delegate.createChunkCheck(expectedDigest, configuration);
  }

  private record ScaledSnapshot(Snapshot delegate, long changedBytes) implements Snapshot {
    @Override
    public MerkleAccumulator getFeed(int member) {
      return delegate.getFeed(member);
    }

    @Override
    public Hash getDigest() {
      return delegate.getDigest();
    }

    @Override
    public long getChangedBytes() {
      return changedBytes;
    }

    @Override
    public Bytes proveRows(Query query) {
      return delegate.proveRows(query);
    }

    @Override
    public List<Bytes> toChunks() {
      return delegate.toChunks();
    }
  }
}
