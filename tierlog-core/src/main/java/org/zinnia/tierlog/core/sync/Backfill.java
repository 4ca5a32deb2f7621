package org.zinnia.tierlog.core.sync;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.message.SyncMessage.BatchesEnd;
import org.zinnia.tierlog.core.message.SyncMessage.Blocks;
import org.zinnia.tierlog.core.message.SyncMessage.BlocksRequest;
import org.zinnia.tierlog.core.message.SyncMessage.HashedBatch;
import org.zinnia.tierlog.core.port.Span;

/**
 * Restores the blocks that damage has cut off the end of the log, and then those in the store's
 * gaps, lowest first. It downloads what the store lacks from one peer at a time and at a limited
 * rate. A source keeps its turn for a limited time, so one that trickles wastes only its share. It
 * also replaces damaged batches.
 */
public final class Backfill {
  private static final int TIMEOUTS_PER_TURN = 4;

  private final ReplicaContext context;

  private final SourceRotation sources;
  private final ByteBudget budget;
  private final DamageRefetch refetch;
  private @Nullable SpanExtender extender;
  private boolean isExtendingTip;
  private boolean mayHaveGap = true;

  /** Whether a batch has been stored since the last request. */
  private boolean hasProgressed;

  public Backfill(ReplicaContext context, SyncOptions options) {
    this.context = context;

    this.sources = new SourceRotation(context);
    this.refetch = new DamageRefetch(context);
    this.budget = new ByteBudget(options.backfillBytesPerSecond());
  }

  /** The snapshot may end the last span below the height that it was being extended to. */
  public void onSnapshotInstalled() {
    if (isExtendingTip) {
      extender = null;
    }
    mayHaveGap = true;
  }

  /**
   * Sends the next request when it is due. The caller skips this while newer blocks are missing.
   */
  public void poll() {
    refetch.poll();
    if (mayHaveGap && (extender == null || extender.isComplete())) {
      extender = createExtender();
      mayHaveGap = extender != null;
    }
    if (extender == null) {
      return;
    }
    while (extender.isSalvageDue() && context.clock().isDue(budget.getAvailableAtMs())) {
      budget.chargeBytes(extender.salvageNextBlock(), context.getNowMs());
    }
    sources.replaceIfOverdue();
    if (extender.isComplete()) {
      context.clock().requestPoll();
    } else if (sources.isReady() && context.clock().isDue(budget.getAvailableAtMs())) {
      sources.limitTurn(
          (long) TIMEOUTS_PER_TURN * context.getLatestEpoch().getParameters().blockTimeoutMs());
      sources.sendRequest(extender.createRequest());
      hasProgressed = false;
    }
  }

  public void onBlocks(int sender, Blocks answer) {
    if (extender == null
        || !new BlocksRequest(answer.height()).equals(sources.getRequestTo(sender))) {
      return;
    }
    if (!extender.createRequest().equals(sources.getRequestTo(sender))) {
      // The request was that of an earlier extender.
      sources.acceptAnswer();
    } else if (answer.certificate() == null) {
      sources.skipSource();
    } else if (extender.addBlocks(answer.blocks(), answer.certificate())) {
      budget.chargeBytes(
          (long) answer.blocks().size() * HistoryReader.RECORD_COST_BYTES, context.getNowMs());
      sources.acceptAnswer();
    } else {
      sources.rejectSource(
          "the blocks above height " + answer.height() + " are not the committed ones");
    }
  }

  /** A batch proves itself, so a late one from an earlier source is taken too. */
  public void onBatch(int sender, HashedBatch batch) {
    refetch.onBatch(batch.batch());
    if (extender != null && extender.addBatch(sender, batch)) {
      budget.chargeBytes(batch.batch().body().getLength(), context.getNowMs());
      hasProgressed = true;
    }
  }

  public void onBatchesEnd(int sender, BatchesEnd end) {
    refetch.onBatchesEnd(sender, end);
    if (!end.request().equals(sources.getRequestTo(sender))) {
      return;
    }
    if (hasProgressed) {
      sources.acceptAnswer();
    } else {
      sources.skipSource();
    }
  }

  private @Nullable SpanExtender createExtender() {
    List<Span> spans = context.store().getSpans();
    long tipLag = context.store().getSalvage().getTipLag();
    isExtendingTip = tipLag > 0;
    if (isExtendingTip) {
      return new SpanExtender(context, spans.getLast(), spans.getLast().endHeight() + tipLag);
    }
    for (int index = 0; index + 1 < spans.size(); index++) {
      long targetHeight = spans.get(index + 1).baseHeight();
      if (spans.get(index).endHeight() < targetHeight) {
        return new SpanExtender(context, spans.get(index), targetHeight);
      }
    }
    return null;
  }
}
