package org.zinnia.tierlog.replica.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.SnapshotManifest;
import org.zinnia.tierlog.core.message.SyncMessage.SnapshotOffer;
import org.zinnia.tierlog.core.message.SyncMessage.SnapshotRequest;
import org.zinnia.tierlog.core.message.SyncMessage.StateRange;
import org.zinnia.tierlog.core.message.SyncMessage.StateRequest;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.StoredState;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.execution.StateTransfer;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Fetches a certified snapshot while the replica is far behind, or its replay is stalled, as at a
 * block that no peer has. Replay goes on meanwhile, unless answers are late.
 *
 * <p>It follows the boundaries from the replica's epoch, verifies a manifest under the last of
 * them, and downloads the state from the same source. Each range must arrive whole and in time, and
 * the size is bounded, so a faulty source can waste at most two timeouts for each range. Once a
 * failed source has cost a download, later ones can continue with other {@link StateHolders}. A
 * large state comes from all holders at once, through a {@link RangeWindow}.
 */
public final class SnapshotFetcher {
  /**
   * Each span costs files and memory permanently. Beyond this many, only a stalled replay adds one.
   */
  private static final int MAX_SPANS = 1024;

  /**
   * An installed snapshot discards what replay has fetched, so replay gets this long to close the
   * rest of the lag. A replay that commits no block for this long is stalled.
   */
  private static final int REPLAY_TIMEOUTS = 4;

  /** After this many late answers in a row, this replica's own link is the likely cause. */
  private static final int MAX_OVERDUE_ANSWERS = 2;

  private final StepClock clock;
  private final Outbox outbox;
  private final ReplicaStore store;
  private final StateTransfer states;
  private final SyncOptions options;
  private final SourceRotation sources;
  private final StateHolders holders;
  private final Deadline laterEpochExpiry;
  private final Deadline replayEnd;
  private final Deadline stallDeadline;

  /**
   * Verified boundaries that lead to {@link #verifiedEpoch} from an epoch that the replica has
   * entered.
   */
  private final List<OrderCertificate> boundaries = new ArrayList<>();

  private Epoch verifiedEpoch;
  private @Nullable Download download;

  /** The peer that {@link #download} is asking. */
  private int downloadSource;

  /** Whether an earlier source has sent some of {@link #download}, so that a lie names nobody. */
  private boolean hasSeveralSources;

  /** Whether a failed source has cost a part of a state since a snapshot was last installed. */
  private boolean hasLostDownload;

  /** Whether a download from several sources has had a lie since a snapshot was last installed. */
  private boolean needsOneSource;

  /** When the source's outstanding range was requested. */
  private long rangeRequestedMs;

  /** The late answers since a snapshot was last installed, unavailable or unnecessary. */
  private int overdueCount;

  /** The committed height when {@link #stallDeadline} was started; -1 while no block is missing. */
  private long replayHeight = -1;

  /**
   * The encoded state of a verified manifest, as far as it has arrived.
   *
   * @param cancelHeight the committed height at which the snapshot is no longer needed
   */
  private record Download(
      SnapshotManifest manifest, ChunkAssembler chunks, RangeWindow window, long cancelHeight) {}

  public SnapshotFetcher(
      StepClock clock,
      Outbox outbox,
      RandomGenerator random,
      EpochChain epochs,
      ReplicaStore store,
      MisbehaviorRecord misbehavior,
      StateTransfer states,
      SyncOptions options) {

    this.clock = clock;
    this.outbox = outbox;
    this.store = store;
    this.states = states;
    this.options = options;
    this.sources =
        new SourceRotation(clock, outbox, random, epochs, misbehavior).preferFeedSources(options);
    this.holders = new StateHolders(clock, outbox);
    this.laterEpochExpiry = new Deadline(clock);
    this.replayEnd = new Deadline(clock);
    this.stallDeadline = new Deadline(clock);
    this.verifiedEpoch = epochs.getEpoch(0);
  }

  /**
   * Returns whether replay must request no batches. On a slow link its repeated requests fill the
   * sources' send queues, and no range would arrive in time.
   */
  public boolean needsWholeLink() {
    return overdueCount >= MAX_OVERDUE_ANSWERS;
  }

  boolean isDownloading() {
    return download != null;
  }

  /** Forgets the verified boundaries and the download, which may be of a discarded log. */
  public void cancelTransfer(Epoch currentEpoch) {
    download = null;
    boundaries.clear();
    verifiedEpoch = currentEpoch;
  }

  /** Leaves a source whose snapshot was valid, but is of no use. */
  public void replaceSource() {
    sources.skipSource();
  }

  /** Reports any message from {@code peer}. */
  public void onPeerAlive(int peer) {
    sources.onPeerAlive(peer);
  }

  /** Reports a sign of a later epoch. It proves nothing, and only makes this replica ask. */
  public void onLaterEpoch() {
    laterEpochExpiry.restart(verifiedEpoch.getParameters().blockTimeoutMs());
  }

  /**
   * Advances the transfer of a replica that is in {@code epoch} and lacks {@code commitLag} of its
   * blocks.
   *
   * @param tipTimeMs the timestamp of the last committed block, or {@link Long#MAX_VALUE} if
   *     unknown
   */
  public void poll(Epoch epoch, long commitLag, long tipTimeMs) {
    // No other source may have this state, so one lost answer must not cost what has arrived.
    if (download != null && download.chunks().getByteCount() > 0 && sources.repeatIfOverdue()) {
      overdueCount++;
    } else if (sources.replaceIfOverdue()) {
      continueWithNextHolder();
      overdueCount++;
    }
    if (commitLag < options.snapshotLagBlocks()) {
      // After an outage, a short replay must resume at once.
      overdueCount = 0;
    }
    boolean isStalled = pollStall(commitLag);
    if (download == null
        && !isStalled
        && commitLag < options.snapshotLagBlocks()
        && laterEpochExpiry.hasExpired()) {
      return;
    }
    if (!replayEnd.hasExpired() || !sources.isReady()) {
      return;
    }
    if (download != null) {
      long offset = download.chunks().getByteCount();
      if (download
          .window()
          .requestRanges(offset, holders.listHolders(download.manifest()), getWindowTimeoutMs())) {
        return;
      }
      rangeRequestedMs = clock.getNowMs();
      int length =
          (int) Math.min(options.stateRangeBytes(), download.manifest().byteCount() - offset);
      sources.sendRequest(new StateRequest(download.manifest().getHeight(), offset, length));
    } else if (isStalled || store.getSpans().size() < MAX_SPANS) {
      if (epoch.getNumber() >= verifiedEpoch.getNumber()) {
        verifiedEpoch = epoch;
        boundaries.clear();
      }

      boolean acceptsAnyState = isStalled || mayBePruned(tipTimeMs);
      SnapshotRequest request =
          new SnapshotRequest(
              verifiedEpoch.getNumber(),
              store.getCommittedHeight() + (acceptsAnyState ? 1 : options.snapshotLagBlocks()));
      sources.sendRequest(request);
      holders.requestOffers(
          request,
          sources.selectSource(),
          hasLostDownload ? sources.drawOtherPeers(StateHolders.MAX_SPARE_COUNT) : List.of());
    }
  }

  /** Follows the end of a source's turn. It drops the download unless another peer can go on. */
  private void continueWithNextHolder() {
    if (download == null) {
      return;
    }
    boolean hasBytes = download.chunks().getByteCount() > 0;
    Optional<Integer> next = holders.selectSuccessor(downloadSource, download.manifest());
    if (next.isPresent()) {
      downloadSource = next.get();
      hasSeveralSources |= hasBytes;
      sources.setSource(downloadSource);
    } else {
      hasLostDownload |= hasBytes;
      download = null;
    }
  }

  /**
   * Returns this replica's own stored state if replay has stalled below it. No peer may have one,
   * if all have rebuilt their indexes after losing the same block.
   */
  public @Nullable CertifiedSnapshot findStoredSnapshot() {
    StoredState stored =
        replayHeight == store.getCommittedHeight() && stallDeadline.hasExpired()
            ? store.getSalvage().findStoredState()
            : null;
    return stored == null
        ? null
        : verifyState(
            states.readSummary(stored.chunks()),
            stored.block(),
            stored.boundaries(),
            stored.logAccumulator(),
            stored.chunks());
  }

  /** Returns whether blocks are missing, and none has been committed for the replay timeout. */
  private boolean pollStall(long commitLag) {
    if (commitLag == 0) {
      replayHeight = -1;
      return false;
    }
    if (replayHeight != store.getCommittedHeight()) {
      replayHeight = store.getCommittedHeight();
      stallDeadline.restart(getReplayTimeoutMs());
    }
    return stallDeadline.hasExpired();
  }

  private boolean mayBePruned(long timestampMs) {
    Long retentionS = verifiedEpoch.getParameters().retentionS();
    return retentionS != null
        && retentionS > 0
        && timestampMs < clock.getWallClockMs() - TimeUnit.SECONDS.toMillis(retentionS);
  }

  private long getWindowTimeoutMs() {
    return verifiedEpoch.getParameters().blockTimeoutMs();
  }

  private long getReplayTimeoutMs() {
    return (long) REPLAY_TIMEOUTS * verifiedEpoch.getParameters().blockTimeoutMs();
  }

  public void onOffer(int sender, SnapshotOffer offer) {
    holders.recordOffer(sender, offer.manifest());
    if (!(sources.getRequestTo(sender) instanceof SnapshotRequest request)) {
      return;
    }
    SnapshotManifest manifest = offer.manifest();
    for (OrderCertificate boundary : offer.boundaries()) {
      // A late answer to an earlier request starts at another epoch.
      if (boundary.checkpoint().epoch() != verifiedEpoch.getNumber()) {
        sources.skipSource();
        return;
      }
      if (!boundary.checkpoint().isBoundary() || !boundary.verify(verifiedEpoch)) {
        sources.rejectSource("the boundary of epoch " + verifiedEpoch.getNumber() + " is invalid");
        return;
      }
      boundaries.add(boundary);
      verifiedEpoch = verifiedEpoch.createNext(boundary.checkpoint());
    }
    if (manifest == null && offer.boundaries().size() == SnapshotOffer.MAX_BOUNDARIES) {
      sources.acceptPart();
    } else if (manifest == null
        || manifest.getHeight() < request.minHeight()
        || manifest.certificate().checkpoint().epoch() != verifiedEpoch.getNumber()) {
      overdueCount = 0;
      sources.skipSource();
    } else {
      downloadSource = sender;
      hasSeveralSources = false;
      startDownload(manifest, request.minHeight());
    }
  }

  /** Returns the snapshot if this range completes it and it is still needed. */
  public @Nullable CertifiedSnapshot onRange(int sender, StateRange range) {
    Download current = download;
    if (current == null) {
      return null;
    }
    if (!range.request().equals(sources.getRequestTo(sender))) {
      current.window().onRange(sender, range);
      return addWindowRanges(current);
    }
    if (range.bytes().getLength() != range.request().length()) {
      sources.skipSource();
      continueWithNextHolder();
      return null;
    }
    if (2 * (clock.getNowMs() - rangeRequestedMs) <= getWindowTimeoutMs()) {
      current.window().open();
    }
    return addRange(current, sender, range.bytes());
  }

  private @Nullable CertifiedSnapshot addWindowRanges(Download current) {
    CertifiedSnapshot snapshot = null;
    RangeWindow.Range range;
    while (download != null && (range = current.window().takeRange()) != null) {
      hasSeveralSources |= range.peer != downloadSource;
      snapshot = addRange(current, range.peer, Objects.requireNonNull(range.bytes));
    }
    return snapshot;
  }

  private @Nullable CertifiedSnapshot addRange(Download current, int sender, Bytes bytes) {
    download = null;
    if (current.cancelHeight() <= store.getCommittedHeight()) {
      sources.skipSource();
      return null;
    }
    try {
      current.chunks().addBytes(bytes);
      if (current.chunks().getByteCount() < current.manifest().byteCount()) {
        download = current;
        holders.onRangeReceived(sender, current.manifest());
        sources.acceptPart();
        return null;
      }
      CertifiedSnapshot snapshot = verifySnapshot(current.manifest(), current.chunks().getChunks());
      sources.acceptAnswer();
      overdueCount = 0;
      hasLostDownload = false;
      needsOneSource = false;
      laterEpochExpiry.expire();
      replayEnd.restart(getReplayTimeoutMs());
      return snapshot;
    } catch (DecodeException | IllegalArgumentException e) {
      if (hasSeveralSources) {
        // The next download has one source, which is reported if it lies.
        hasLostDownload = false;
        needsOneSource = true;
        sources.skipSource();
        return null;
      }
      sources.rejectSource(
          "the state at height "
              + current.manifest().getHeight()
              + " is invalid: "
              + e.getMessage());
      return null;
    }
  }

  private void startDownload(SnapshotManifest manifest, long minHeight) {
    String fault =
        manifest.byteCount() <= 0
            ? "it has " + manifest.byteCount() + " bytes, expected at least 1"
            : manifest.findFault(verifiedEpoch);
    if (fault == null) {
      // A snapshot leaves a gap, so a stalled replay that resumes is preferred to a near one.
      boolean isFarAhead =
          manifest.getHeight() - store.getCommittedHeight() >= options.snapshotLagBlocks();
      Configuration configuration =
          computeConfiguration(manifest.getHeight(), listSkippedBoundaries(manifest));
      download =
          new Download(
              manifest,
              new ChunkAssembler(
                  states.createChunkCheck(manifest.summary(), configuration),
                  states.openDownload(manifest.getHeight(), manifest.byteCount())),
              new RangeWindow(clock, outbox, manifest, options.stateRangeBytes()),
              isFarAhead ? manifest.getHeight() : minHeight);
      if (manifest.byteCount() >= RangeWindow.MIN_STATE_BYTES
          && !needsOneSource
          && !hasLostDownload) {
        holders.addSpares(
            new SnapshotRequest(verifiedEpoch.getNumber(), manifest.getHeight()),
            sources.drawOtherPeers(StateHolders.MAX_SPARE_COUNT));
      }
      sources.acceptPart();
    } else {
      sources.rejectSource(
          "the snapshot at height " + manifest.getHeight() + " is invalid: " + fault);
    }
  }

  private CertifiedSnapshot verifySnapshot(SnapshotManifest manifest, List<Bytes> chunks) {
    return verifyState(
        manifest.summary(),
        manifest.block(),
        listSkippedBoundaries(manifest),
        manifest.logAccumulator(),
        chunks);
  }

  /** Replay may have passed some boundaries, and the certificate's epoch may follow the block's. */
  private List<OrderCertificate> listSkippedBoundaries(SnapshotManifest manifest) {
    return boundaries.stream()
        .filter(
            boundary ->
                boundary.checkpoint().height() > store.getCommittedHeight()
                    && boundary.checkpoint().height() <= manifest.getHeight())
        .toList();
  }

  private Configuration computeConfiguration(long height, List<OrderCertificate> skipped) {
    return Configuration.createFirst(verifiedEpoch.getGenesis())
        .advanceTo(
            height,
            Stream.concat(store.getBoundaries().stream(), skipped.stream())
                .map(OrderCertificate::checkpoint)
                .toList());
  }

  private CertifiedSnapshot verifyState(
      StateSummary summary,
      Proposal block,
      List<OrderCertificate> skipped,
      MerkleAccumulator logAccumulator,
      List<Bytes> chunks) {
    Configuration configuration = computeConfiguration(block.getHeight(), skipped);
    StateTransfer.VerifiedState state = states.verifyState(summary, chunks, configuration);
    return new CertifiedSnapshot(
        block, skipped, logAccumulator, state.outcomeAccumulator(), state.nextSequences(), chunks);
  }
}
