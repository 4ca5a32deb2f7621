package org.zinnia.tierlog.core.sync;

import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.message.SyncMessage.BatchesEnd;
import org.zinnia.tierlog.core.message.SyncMessage.BatchesRequest;
import org.zinnia.tierlog.core.message.SyncMessage.OrderedBatch;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.DamagedBatch;

/** Asks one peer after another for a copy of the store's {@link DamagedBatch}. */
final class DamageRefetch {
  private final ReplicaContext context;
  private final SourceRotation sources;

  DamageRefetch(ReplicaContext context) {
    this.context = context;
    this.sources = new SourceRotation(context);
  }

  void poll() {
    DamagedBatch damaged = context.store().getDamagedBatch();
    if (damaged != null) {
      sources.replaceIfOverdue();
      if (sources.isReady()) {
        sources.sendRequest(
            new BatchesRequest(
                damaged.height(),
                damaged.batchesAfterCount(),
                damaged.batch().ref(),
                damaged.height()));
      }
    }
  }

  /** Takes a batch whose body matches its proposal. */
  void onBatch(OrderedBatch batch) {
    DamagedBatch damaged = context.store().getDamagedBatch();
    if (damaged != null && damaged.batch().ref().equals(batch.proposal().getRef())) {
      BatchRecord copy = new BatchRecord(batch.proposal(), batch.body());
      context.listener().submitRead(() -> context.store().repairBatch(copy));
    }
  }

  void onBatchesEnd(int sender, BatchesEnd end) {
    if (end.request().equals(sources.getRequestTo(sender))) {
      sources.skipSource();
    }
  }
}
