package org.zinnia.tierlog.replica.sync;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.Horizon;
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
 * A round asks the peers in turn, and ends at the first whose horizon and state verify.
 */
final class HorizonFetcher {
  private static final int COMPLETION_POLL_MS = 10;

  private final StepClock clock;
  private final EpochChain epochs;
  private final ReplicaStore store;
  private final ReplicaListener listener;
  private final StateTransfer states;
  private final SourceRotation sources;
  private long minHeight;
  private int remainingSourceCount;
  private @Nullable BaseDownload download;

  /** Completes on a read thread, with whether the horizon has been installed. */
  private @Nullable CompletableFuture<Boolean> installation;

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
    if (installation != null && installation.isDone()) {
      boolean isInstalled = installation.resultNow();
      installation = null;
      skipSource();
      remainingSourceCount = isInstalled ? 0 : remainingSourceCount;
      clock.requestPoll();
      return isInstalled;
    }
    BaseDownload current = download;
    if (installation != null) {
      clock.schedulePoll(clock.getNowMs() + COMPLETION_POLL_MS);
    } else if (sources.replaceIfOverdue()) {
      endTurn();
    } else if (sources.isReady()) {
      sources.sendRequest(
          current == null
              ? new SyncMessage.BaseRequest(0, 0)
              : new SyncMessage.BaseRequest(current.getHorizon().getHeight(), current.getCursor()));
    }
    return false;
  }

  void onAnswer(int sender, SyncMessage.BaseAnswer answer) {
    if (!answer.request().equals(sources.getRequestTo(sender))) {
      return;
    }
    BaseDownload current = download;
    Horizon offer = answer.horizon();
    try {
      if (current == null && offer != null && isUsable(offer)) {
        offer.verify(epochs);
        download =
            new BaseDownload(
                offer, states.createChunkCheck(offer.base().summary(), getConfiguration(offer)));
        sources.acceptPart();
      } else if (current != null && answer.page() != null) {
        current.addPage(answer.page());
        sources.acceptPart();
        if (current.isComplete()) {
          startInstallation(current);
        }
      } else {
        skipSource();
      }
    } catch (InvalidProofException | DecodeException | IllegalArgumentException e) {
      sources.rejectSource("its horizon is invalid: " + e.getMessage());
      endTurn();
    }
  }

  private boolean isUsable(Horizon offer) {
    return minHeight <= offer.getHeight()
        && offer.expiry().checkpoint().height() <= store.getCommittedHeight();
  }

  private void startInstallation(BaseDownload complete) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    installation = result;
    if (!listener.submitRead(
        () -> result.complete(tryInstall(complete.getHorizon(), complete.getChunks())))) {
      result.complete(false);
    }
  }

  private boolean tryInstall(Horizon horizon, List<Bytes> chunks) {
    StateSummary summary = horizon.base().summary();
    try {
      states.verifyState(summary, chunks, getConfiguration(horizon));
      return store
          .getRetention()
          .tryInstallHorizon(
              horizon,
              epochs.getBoundaries(horizon.expiry().checkpoint().epoch()),
              new StateHeader(summary, chunks.getFirst())
                  .createSnapshot(horizon.base(), List.of(), chunks));
    } catch (DecodeException | IllegalArgumentException | HistoryUnavailableException _) {
      return false;
    }
  }

  private Configuration getConfiguration(Horizon horizon) {
    return epochs.getEpochAfter(horizon.getHeight()).getConfiguration();
  }

  private void skipSource() {
    sources.skipSource();
    endTurn();
  }

  private void endTurn() {
    download = null;
    remainingSourceCount--;
    clock.requestPoll();
  }
}
