package org.zinnia.tierlog.core.sync;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.message.SyncMessage.BatchesEnd;
import org.zinnia.tierlog.core.message.SyncMessage.Blocks;
import org.zinnia.tierlog.core.message.SyncMessage.BlocksRequest;
import org.zinnia.tierlog.core.message.SyncMessage.HashedBatch;
import org.zinnia.tierlog.core.message.SyncMessage.SpanStartOffer;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.SpanStart;

/**
 * Restores missing blocks: first those that damage has cut off the end of the log, then the store's
 * gaps and lost blocks, lowest first. It downloads what the store lacks from one peer at a time, at
 * the rate of a {@link BackfillPacer}. A source keeps its turn for a limited time, and loses it at
 * once if it is much slower than others.
 *
 * <p>If a range stalls at a block that no peer has, the blocks above are still restored: those of a
 * gap in a span of their own, and lost ones from the top down.
 */
public final class Backfill {
  private static final int TIMEOUTS_PER_TURN = 4;

  /** A range gives way to the next after this many rounds of requests without progress. */
  private static final int MAX_STALLED_ROUNDS = 2;

  /** With each answer, the best rate so far loses this share, so that an outlier is forgotten. */
  private static final double BEST_RATE_DECAY = 0.02;

  private final ReplicaContext context;

  private final SourceRotation sources;
  private final BackfillPacer pacer;

  private final Deadline retryDeadline;
  private @Nullable SpanExtender extender;
  private boolean isExtendingTip;

  /** By the height that they have reached. They keep the batches of their incomplete block. */
  private final Map<Long, SpanExtender> stalledExtenders = new HashMap<>();

  /** The lost range whose last block {@link #extender} restores, after a stall at its first. */
  private @Nullable Span descendingRange;

  private @Nullable SpanStartQuery spanStartQuery;
  private int requestsSinceProgress;

  /** The end of the last range that stalled. The search for a range continues above it. */
  private long stalledHeight;

  /** Whether a batch has been stored since the last request. */
  private boolean hasProgressed;

  private long nextSearchMs = Long.MIN_VALUE;
  private long requestTimeMs;
  private long answerBytes;
  private double bestBytesPerMs;

  public Backfill(ReplicaContext context, SyncOptions options) {
    this.context = context;
    this.sources = new SourceRotation(context);
    this.pacer =
        new BackfillPacer(options.backfillBytesPerSecond(), context.listener().createCpuMeter());

    this.retryDeadline = context.createDeadline();
  }

  /** Reports that live traffic is late, on this replica or in the cluster. */
  public void onCongestion(long logBytesPerSecond) {
    pacer.onCongestion(logBytesPerSecond);
  }

  /** The snapshot may end the last span below the height that it was being extended to. */
  public void onSnapshotInstalled() {
    if (isExtendingTip) {
      extender = null;
    }
    nextSearchMs = Long.MIN_VALUE;
  }

  /**
   * Sends the next request when it is due. The caller skips this while newer blocks are missing.
   */
  public void poll() {
    try {
      if (context.getNowMs() >= nextSearchMs && retryDeadline.hasExpired()) {
        selectRange();
        if (extender != null) {
          extendRange(extender);
        }
      }
    } catch (HistoryUnavailableException _) {
      abandonRange();
    }
  }

  /** The store has found further damage, or cannot read its archive. */
  private void abandonRange() {
    extender = null;
    retryDeadline.restart(getTimeoutMs());
  }

  private void extendRange(SpanExtender current) {
    pacer.updateRate(context.getNowMs());
    long height = current.getHeight();
    while (current.isSalvageDue() && context.clock().isDue(pacer.getAvailableAtMs())) {
      pacer.chargeBytes(current.salvageNextBlock(), context.getNowMs());
    }
    if (current.getHeight() > height) {
      requestsSinceProgress = 0;
    }
    sources.replaceIfOverdue();
    if (current.isComplete()) {
      context.clock().requestPoll();
    } else if (sources.isReady() && context.clock().isDue(pacer.getAvailableAtMs())) {
      sources.limitTurn(TIMEOUTS_PER_TURN * getTimeoutMs());
      sources.sendRequest(current.createRequest());
      hasProgressed = false;
      requestsSinceProgress++;
      requestTimeMs = context.getNowMs();
      answerBytes = 0;
    }
  }

  public void onBlocks(int sender, Blocks answer) {
    try {
      addBlocks(sender, answer);
    } catch (HistoryUnavailableException _) {
      abandonRange();
    }
  }

  private void addBlocks(int sender, Blocks answer) {
    if (extender == null
        || !new BlocksRequest(answer.height()).equals(sources.getRequestTo(sender))) {
      return;
    }
    if (!extender.createRequest().equals(sources.getRequestTo(sender))) {
      // The request was that of an earlier extender.
      sources.acceptAnswer();
    } else if (extender.addBlocks(answer.blocks(), answer.certificate())) {
      pacer.chargeBytes(
          (long) answer.blocks().size() * HistoryReader.RECORD_COST_BYTES, context.getNowMs());
      sources.acceptAnswer();
    } else if (answer.certificate() == null) {
      sources.skipSource();
    } else {
      sources.rejectSource(
          "the blocks above height " + answer.height() + " are not the committed ones");
    }
  }

  public void onSpanStartOffer(int sender, SpanStartOffer offer) {
    SpanStart start = spanStartQuery == null ? null : spanStartQuery.onOffer(sender, offer);
    if (start != null) {
      context.store().appendSpanStart(start);
      spanStartQuery = null;
      // Its gap may now end earlier.
      extender = null;
      nextSearchMs = Long.MIN_VALUE;
    }
  }

  /** A batch proves itself, so a late one from an earlier source is taken too. */
  public void onBatch(int sender, HashedBatch batch) {

    if (extender != null && extender.addBatch(sender, batch)) {
      pacer.chargeBytes(batch.batch().body().getLength(), context.getNowMs());
      hasProgressed = true;
      answerBytes += batch.batch().body().getLength();
      requestsSinceProgress = 0;
    }
  }

  public void onBatchesEnd(int sender, BatchesEnd end) {

    if (!end.request().equals(sources.getRequestTo(sender))) {
      return;
    }
    if (hasProgressed) {
      sources.acceptAnswer();
      replaceSlowSource();
    } else {
      sources.skipSource();
    }
  }

  /**
   * One request is outstanding at a time, so a near source is several times as fast as a far one.
   */
  private void replaceSlowSource() {
    double bytesPerMs = (double) answerBytes / Math.max(1, context.getNowMs() - requestTimeMs);
    bestBytesPerMs = Math.max(bytesPerMs, bestBytesPerMs * (1 - BEST_RATE_DECAY));
    if (bytesPerMs < bestBytesPerMs / 2) {
      sources.limitTurn(0);
    }
  }

  private void selectRange() {
    if (extender != null && extender.isComplete()) {
      extender = null;
      if (descendingRange != null) {
        tryDescend(new Span(descendingRange.baseHeight(), descendingRange.endHeight() - 1));
      }
    }
    if (extender != null && (isExtendingTip || !isStalled())) {
      return;
    }
    boolean wasDescending = descendingRange != null;
    descendingRange = null;
    if (extender != null && !wasDescending && onStall(extender)) {
      return;
    }
    long tipLag = context.store().getSalvage().getTipLag();
    long height = context.store().getCommittedHeight();
    isExtendingTip = tipLag > 0;
    List<Span> ranges =
        isExtendingTip ? List.of(new Span(height, height + tipLag)) : listMissingRanges();
    if (ranges.isEmpty()) {
      extender = null;
      // An idle search sets no timer: the next block causes a poll.
      nextSearchMs = context.getNowMs() + getTimeoutMs();
      return;
    }

    Span next =
        ranges.stream()
            .filter(range -> range.baseHeight() >= stalledHeight)
            .findFirst()
            .orElse(ranges.getFirst());
    SpanExtender stalled = stalledExtenders.remove(next.baseHeight());
    extender =
        stalled != null && stalled.getTargetHeight() == next.endHeight()
            ? stalled
            : new SpanExtender(context, next);
    requestsSinceProgress = 0;
  }

  /** Returns whether the stalled range now continues from its last block. */
  private boolean onStall(SpanExtender stalled) {
    Span rest = new Span(stalled.getHeight(), stalled.getTargetHeight());
    stalledHeight = rest.endHeight();
    stalledExtenders.put(rest.baseHeight(), stalled);
    if (context.store().getContiguousHeight(rest.baseHeight()) >= rest.endHeight()) {
      return tryDescend(rest);
    }
    spanStartQuery = new SpanStartQuery(context, rest);
    return false;
  }

  private boolean tryDescend(Span lostRange) {
    if (lostRange.endHeight() - lostRange.baseHeight() < 2) {
      return false;
    }
    descendingRange = lostRange;
    extender = SpanExtender.createForLastBlock(context, lostRange);
    requestsSinceProgress = 0;
    return true;
  }

  private List<Span> listMissingRanges() {
    List<Span> ranges = new ArrayList<>(context.store().getSalvage().listLostRanges());
    List<Span> spans = context.store().getSpans();
    for (int index = 1; index < spans.size(); index++) {
      long endHeight = spans.get(index - 1).endHeight();
      if (endHeight < spans.get(index).baseHeight()) {
        ranges.add(new Span(endHeight, spans.get(index).baseHeight()));
      }
    }
    ranges.sort(Comparator.comparingLong(Span::baseHeight));
    return ranges;
  }

  private boolean isStalled() {
    return requestsSinceProgress
        > MAX_STALLED_ROUNDS * context.getLatestEpoch().getConfiguration().memberships().size();
  }

  private long getTimeoutMs() {
    return context.getLatestEpoch().getParameters().blockTimeoutMs();
  }
}
