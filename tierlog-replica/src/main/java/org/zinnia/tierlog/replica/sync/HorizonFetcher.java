package org.zinnia.tierlog.replica.sync;

import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.Horizon;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.execution.BaseDownload;
import org.zinnia.tierlog.execution.StateHeader;
import org.zinnia.tierlog.execution.StateTransfer;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/**
 * Moves the store's horizon to that of a peer, when no peer supplies the blocks below it any more.
 * A round asks the peers in turn, and ends at the first whose horizon and state verify. A read
 * thread verifies and stores each answer.
 */
final class HorizonFetcher {
  private static final int COMPLETION_POLL_MS = 2;

  private enum StepResult {
    PENDING,
    INCOMPLETE,
    FAILED,
    INSTALLED
  }

  private final StepClock clock;
  private final EpochChain epochs;
  private final ReplicaStore store;
  private final ReplicaListener listener;
  private final StateTransfer states;
  private final SourceRotation sources;
  private long minHeight;
  private int remainingSourceCount;

  /** The read thread owns it while {@link #step} is pending. */
  private @Nullable BaseDownload download;

  private volatile @Nullable StepResult step;

  HorizonFetcher(
      StepClock clock,
      EpochChain epochs,
      ReplicaStore store,
      ReplicaListener listener,
      StateTransfer states,
      SourceRotation sources) {
    this.clock = clock;
    this.epochs = epochs;
    this.store = store;
    this.listener = listener;
    this.states = states;
    this.sources = sources;
  }

  /**
   * Starts to look for a horizon of at least {@code height}, unless the log has never had a
   * retention period.
   */
  void startRound(long height) {
    Epoch latest = epochs.getLatestEpoch();
    if (LongStream.rangeClosed(0, latest.getNumber())
        .anyMatch(epoch -> epochs.getEpoch(epoch).getParameters().retentionS() != null)) {
      minHeight = height;
      remainingSourceCount = latest.getConfiguration().listVoters().size();
    }
  }

  boolean isRunning() {
    return remainingSourceCount > 0;
  }

  /** Advances the round, and returns true when it has installed a horizon. */
  boolean poll() {
    StepResult result = step;
    if (result != null && result != StepResult.PENDING) {
      step = null;
      applyResult(result);
      return result == StepResult.INSTALLED;
    }
    if (result != null) {
      clock.schedulePoll(clock.getNowMs() + COMPLETION_POLL_MS);
    } else if (sources.replaceIfOverdue()) {
      endTurn();
    } else if (sources.isReady()) {
      sources.sendRequest(
          download == null
              ? new SyncMessage.BaseRequest(0, 0)
              : new SyncMessage.BaseRequest(
                  download.getHorizon().getHeight(), download.getCursor()));
    }
    return false;
  }

  private void applyResult(StepResult result) {
    switch (result) {
      case PENDING, INCOMPLETE -> clock.requestPoll();
      case FAILED -> {
        sources.skipSource();
        endTurn();
      }
      case INSTALLED -> {
        endTurn();
        remainingSourceCount = 0;
      }
    }
  }

  private void endTurn() {
    download = null;
    remainingSourceCount--;
    clock.requestPoll();
  }

  void onAnswer(int sender, SyncMessage.BaseAnswer answer) {
    if (answer.request().equals(sources.getRequestTo(sender))) {
      sources.acceptPart();
      step = StepResult.PENDING;
      if (!listener.submitRead(() -> step = addAnswer(answer))) {
        step = null;
      }
    }
  }

  private StepResult addAnswer(SyncMessage.BaseAnswer answer) {
    try {
      if (download == null) {
        return answer.horizon() == null ? StepResult.FAILED : startDownload(answer.horizon());
      }
      if (answer.page() == null) {
        return StepResult.FAILED;
      }
      download.addPage(answer.page());
      return download.isComplete()
          ? installHorizon(download.getHorizon(), download.finishChunks())
          : StepResult.INCOMPLETE;
    } catch (InvalidProofException
        | DecodeException
        | IllegalArgumentException
        | HistoryUnavailableException _) {
      return StepResult.FAILED;
    }
  }

  private StepResult startDownload(Horizon offer) {
    if (offer.getHeight() < minHeight
        || offer.expiry().checkpoint().height() > store.getCommittedHeight()) {
      return StepResult.FAILED;
    }
    offer.verify(epochs);
    download =
        new BaseDownload(
            offer,
            states.createChunkCheck(offer.base().summary(), getConfiguration(offer)),
            store.getRetention().openBaseDownload());
    return StepResult.INCOMPLETE;
  }

  private StepResult installHorizon(Horizon horizon, List<Bytes> chunks) {
    StateSummary summary = horizon.base().summary();
    states.verifyState(summary, chunks, getConfiguration(horizon));
    return store
            .getRetention()
            .tryInstallHorizon(
                horizon,
                epochs.getBoundaries(horizon.expiry().checkpoint().epoch()),
                new StateHeader(summary, chunks.getFirst())
                    .createSnapshot(horizon.base(), List.of(), chunks))
        ? StepResult.INSTALLED
        : StepResult.FAILED;
  }

  private Configuration getConfiguration(Horizon horizon) {
    return epochs.getEpochAfter(horizon.getHeight()).getConfiguration();
  }
}
