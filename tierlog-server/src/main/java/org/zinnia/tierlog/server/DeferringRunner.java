package org.zinnia.tierlog.server;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.zinnia.tierlog.execution.BlockRunner;
import org.zinnia.tierlog.replica.ReplicaLifecycle;
import org.zinnia.tierlog.replica.ReplicaStatus;

/**
 * Defers a block that the replica has fetched while it catches up, until its execution is
 * certified. A retroactive upgrade that the replica has yet to commit may have replaced the block's
 * jar.
 *
 * @param startHeight the committed height at the start of the process
 */
record DeferringRunner(BlockRunner delegate, long startHeight, Supplier<ReplicaStatus> statuses)
    implements BlockRunner {
  @Override
  public void runBlock(long height, Runnable task, BooleanSupplier isObsolete) {
    delegate.runBlock(height, task, isObsolete);
  }

  @Override
  public boolean isDeferred(long height) {
    ReplicaStatus status = statuses.get();
    return status.lifecycle() == ReplicaLifecycle.SYNCING
        && height > Math.max(startHeight, status.checkpoint().executedHeight());
  }
}
