package org.zinnia.tierlog.replica.sync;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.Horizon;
import org.zinnia.tierlog.core.message.SnapshotManifest;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.execution.BaseDownload;
import org.zinnia.tierlog.execution.StateHeader;
import org.zinnia.tierlog.execution.StateTransfer;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/**
 * Moves the store's horizon to that of a peer, when no peer supplies the blocks below it any more.
 * A round asks the peers in turn, and ends at the first whose horizon and state verify. A read
 * thread verifies and stores each answer.
 *
 * <p>A horizon's proof rests on the log's time, which may be ahead, as may every clock. So other
 * peers must {@link #isConfirmed confirm} it.
 *
 * <p>It also fetches the lower base from which a {@link BaseRebuild} starts.
 */
final class HorizonFetcher {
  private static final int COMPLETION_POLL_MS = 2;

  /**
   * After this many rounds at one height, a peer's claim of skipped blocks is ignored. Backfill and
   * its sweep have asked every peer for those blocks between any two of them.
   */
  private static final int MAX_DISPUTED_ROUNDS = 3;

  private enum StepResult {
    PENDING,
    INCOMPLETE,
    FAILED,
    INSTALLED,
    LOADED_LOWER_BASE
  }

  private final IntSupplier self;
  private final StepClock clock;
  private final EpochChain epochs;
  private final ReplicaStore store;
  private final ReplicaListener listener;
  private final StateTransfer states;
  private final SourceRotation sources;
  private final Map<Integer, SyncMessage.BaseAnswer> answersByPeer = new HashMap<>();

  /** Whether the round asks each peer again, since later answers may confirm an earlier offer. */
  private boolean isRoundExtended;

  private long minHeight;

  /** How many rounds in a row a stall of backfill below {@link #minHeight} has started. */
  private int stalledRoundCount;

  /** Whether the round also takes a base below the store's horizon, or the genesis. */
  private boolean acceptsLowerBase;

  /** Whether the last round of {@link #startRepairRound} has taken none. */
  private boolean hasAskedForHigherBase;

  /** The read thread sets it before {@link #step}. */
  private @Nullable BaseReplay lowerBase;

  private int remainingSourceCount;

  /** The read thread owns it while {@link #step} is pending. */
  private @Nullable BaseDownload download;

  private volatile @Nullable StepResult step;

  HorizonFetcher(
      IntSupplier self,
      StepClock clock,
      EpochChain epochs,
      ReplicaStore store,
      ReplicaListener listener,
      StateTransfer states,
      SourceRotation sources) {
    this.self = self;
    this.clock = clock;
    this.epochs = epochs;
    this.store = store;
    this.listener = listener;
    this.states = states;
    this.sources = sources;
  }

  /** Looks for a horizon of at least {@code height}, whose block no peer has supplied. */
  void startStallRound(long height) {
    stalledRoundCount = height == minHeight ? stalledRoundCount + 1 : 1;
    startRound(height);
  }

  /**
   * Starts to look for a horizon of at least {@code height}, unless the log has never had a
   * retention period.
   */
  private void startRound(long height) {
    Epoch latest = epochs.getLatestEpoch();
    if (LongStream.rangeClosed(0, latest.getNumber())
        .anyMatch(epoch -> epochs.getEpoch(epoch).getParameters().retentionS() != null)) {
      minHeight = height;
      acceptsLowerBase = false;
      answersByPeer.clear();
      isRoundExtended = false;
      remainingSourceCount = listVoters().size();
    }
  }

  /**
   * Looks for a replacement of a damaged base. If {@code mayRebuild}, every second round also takes
   * a lower one.
   */
  void startRepairRound(boolean mayRebuild) {
    boolean isLowerBaseDue = mayRebuild && hasAskedForHigherBase;
    stalledRoundCount = 0;
    startRound(isLowerBaseDue ? 1 : store.getHorizonHeight());
    acceptsLowerBase = isLowerBaseDue;
    hasAskedForHigherBase = !isLowerBaseDue;
  }

  /** Returns, once, the state below the store's horizon with which a round has ended. */
  @Nullable BaseReplay takeLowerBase() {
    if (step != null) {
      return null;
    }
    BaseReplay taken = lowerBase;
    lowerBase = null;
    return taken;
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
              ? new SyncMessage.BaseRequest(0, minHeight)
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
      case INSTALLED, LOADED_LOWER_BASE -> {
        hasAskedForHigherBase = false;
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
      Horizon offer = answer.horizon();
      if (download == null) {
        answersByPeer.put(sender, answer);
        if (offer != null && offer.getHeight() >= minHeight && !isConfirmed(offer.getHeight())) {
          remainingSourceCount += isRoundExtended ? 0 : listVoters().size();
          isRoundExtended = true;
          applyResult(StepResult.FAILED);
          return;
        }
      }
      step = StepResult.PENDING;
      if (!listener.submitRead(() -> step = addAnswer(answer))) {
        step = null;
      }
    }
  }

  /**
   * Returns whether a horizon at {@code height} skips nothing, or a correct peer has pruned that
   * far, or a quorum has none of the skipped blocks and no peer that claims one may still supply
   * it. The last holds when one archive has restored the whole cluster.
   */
  private boolean isConfirmed(long height) {
    List<Integer> voters = listVoters();
    List<SyncMessage.BaseAnswer> answers =
        voters.stream().map(answersByPeer::get).filter(Objects::nonNull).toList();
    long prunedCount =
        answers.stream()
            .map(SyncMessage.BaseAnswer::horizon)
            .filter(horizon -> horizon != null && horizon.getHeight() >= height)
            .count();
    long lackingCount = answers.stream().filter(answer -> answer.nextHeight() > height).count();
    boolean isDisputed =
        stalledRoundCount <= MAX_DISPUTED_ROUNDS
            && answersByPeer.values().stream().anyMatch(answer -> answer.nextHeight() <= height);
    int ownCount = voters.contains(self.getAsInt()) ? 1 : 0;
    return height <= store.getHorizonHeight()
        || prunedCount > Quorums.getFaultTolerance(voters.size())
        || (lackingCount + ownCount >= Quorums.getQuorum(voters.size()) && !isDisputed);
  }

  private List<Integer> listVoters() {
    return epochs.getLatestEpoch().getConfiguration().listVoters();
  }

  private StepResult addAnswer(SyncMessage.BaseAnswer answer) {
    try {
      if (download == null) {
        if (answer.horizon() != null) {
          return startDownload(answer.horizon());
        }
        return acceptsLowerBase && answer.nextHeight() == 1
            ? loadLowerBase(null, List.of())
            : StepResult.FAILED;
      }
      if (answer.page() == null) {
        return StepResult.FAILED;
      }
      download.addPage(answer.page());
      if (!download.isComplete()) {
        return StepResult.INCOMPLETE;
      }
      Horizon horizon = download.getHorizon();
      if (acceptsLowerBase && horizon.getHeight() < store.getHorizonHeight()) {
        return loadLowerBase(horizon.base(), download.finishChunks());
      }
      return tryInstallHorizon(horizon, download.finishChunks())
          ? StepResult.INSTALLED
          : StepResult.FAILED;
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

  private StepResult loadLowerBase(@Nullable SnapshotManifest base, List<Bytes> chunks) {
    lowerBase = new BaseReplay(states.createState(), epochs, base, chunks);
    return StepResult.LOADED_LOWER_BASE;
  }

  /** Runs on a read thread, and throws like {@link StateTransfer#verifyState}. */
  boolean tryInstallHorizon(Horizon horizon, List<Bytes> chunks) {
    StateSummary summary = horizon.base().summary();
    states.verifyState(summary, chunks, getConfiguration(horizon));
    return store
        .getRetention()
        .tryInstallHorizon(
            horizon,
            epochs.getBoundaries(horizon.expiry().checkpoint().epoch()),
            new StateHeader(summary, chunks.getFirst())
                .createSnapshot(horizon.base(), List.of(), chunks));
  }

  private Configuration getConfiguration(Horizon horizon) {
    return epochs.getEpochAfter(horizon.getHeight()).getConfiguration();
  }
}
