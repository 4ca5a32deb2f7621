package org.zinnia.tierlog.core.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.execution.StateTransfer;
import org.zinnia.tierlog.core.message.SnapshotManifest;
import org.zinnia.tierlog.core.message.SyncMessage.SnapshotOffer;
import org.zinnia.tierlog.core.message.SyncMessage.SnapshotRequest;
import org.zinnia.tierlog.core.message.SyncMessage.StateRange;
import org.zinnia.tierlog.core.message.SyncMessage.StateRequest;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.OrderCertificate;

/**
 * Fetches a certified snapshot while the replica is far behind. Replay goes on meanwhile, so a
 * transfer that never succeeds costs nothing but its traffic.
 *
 * <p>It follows the boundaries from the replica's epoch, verifies a manifest under the last of
 * them, and downloads the state from the same source. Each range must arrive whole and in time, and
 * the size is bounded, so a faulty source can waste at most one timeout for each range.
 */
public final class SnapshotFetcher {
  /** Each span costs files and memory permanently. Beyond this many, the replica only replays. */
  private static final int MAX_SPANS = 1024;

  /**
   * An installed snapshot discards what replay has fetched, so replay gets this long to close the
   * rest of the lag.
   */
  private static final int REPLAY_TIMEOUTS = 4;

  private final LogStore store;
  private final StateTransfer states;
  private final SyncOptions options;
  private final SourceRotation sources;
  private final Deadline laterEpochExpiry;
  private final Deadline replayEnd;

  /**
   * Verified boundaries that lead to {@link #verifiedEpoch} from an epoch that the replica has
   * entered.
   */
  private final List<OrderCertificate> boundaries = new ArrayList<>();

  private Epoch verifiedEpoch;
  private @Nullable Download download;

  /** The encoded state of a verified manifest, as far as it has arrived. */
  private record Download(SnapshotManifest manifest, Encoder bytes) {}

  public SnapshotFetcher(ReplicaContext context, StateTransfer states, SyncOptions options) {

    this.store = context.store();
    this.states = states;
    this.options = options;
    this.sources = new SourceRotation(context);
    this.laterEpochExpiry = context.createDeadline();
    this.replayEnd = context.createDeadline();
    this.verifiedEpoch = context.epochs().getEpoch(0);
  }

  /** Reports a sign of a later epoch. It proves nothing, and only makes this replica ask. */
  public void onLaterEpoch() {
    laterEpochExpiry.restart(verifiedEpoch.getParameters().blockTimeoutMs());
  }

  /**
   * Advances the transfer of a replica that is in {@code epoch} and lacks {@code commitLag} of its
   * blocks.
   */
  public void poll(Epoch epoch, long commitLag) {
    if (sources.replaceIfOverdue()) {
      download = null;
    }
    if (download == null
        && commitLag < options.snapshotLagBlocks()
        && laterEpochExpiry.hasExpired()) {
      return;
    }
    if (!replayEnd.hasExpired() || !sources.isReady()) {
      return;
    }
    if (download != null) {
      int offset = download.bytes().getLength();
      int length = Math.min(options.stateRangeBytes(), download.manifest().byteCount() - offset);
      sources.sendRequest(new StateRequest(download.manifest().getHeight(), offset, length));
    } else if (store.getSpans().size() < MAX_SPANS) {
      if (epoch.getNumber() >= verifiedEpoch.getNumber()) {
        verifiedEpoch = epoch;
        boundaries.clear();
      }
      sources.sendRequest(
          new SnapshotRequest(
              verifiedEpoch.getNumber(), store.getCommittedHeight() + options.snapshotLagBlocks()));
    }
  }

  public void onOffer(int sender, SnapshotOffer offer) {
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
      sources.acceptAnswer();
    } else if (manifest == null
        || manifest.getHeight() < request.minHeight()
        || manifest.certificate().checkpoint().epoch() != verifiedEpoch.getNumber()) {
      sources.skipSource();
    } else {
      startDownload(manifest);
    }
  }

  /** Returns the snapshot if this range completes it and it is still above the committed height. */
  public @Nullable CertifiedSnapshot onRange(int sender, StateRange range) {
    Download current = download;
    if (current == null || !range.request().equals(sources.getRequestTo(sender))) {
      return null;
    }
    download = null;
    if (range.bytes().getLength() != range.request().length()
        || current.manifest().getHeight() <= store.getCommittedHeight()) {
      sources.skipSource();
      return null;
    }
    if (current.bytes().writeFixedBytes(range.bytes()).getLength()
        < current.manifest().byteCount()) {
      download = current;
      sources.acceptAnswer();
      return null;
    }
    try {
      CertifiedSnapshot snapshot = verifySnapshot(current.manifest(), current.bytes().toBytes());
      sources.acceptAnswer();
      laterEpochExpiry.expire();
      replayEnd.restart((long) REPLAY_TIMEOUTS * verifiedEpoch.getParameters().blockTimeoutMs());
      return snapshot;
    } catch (DecodeException | IllegalArgumentException e) {
      sources.rejectSource(
          "the state at height "
              + current.manifest().getHeight()
              + " is invalid: "
              + e.getMessage());
      return null;
    }
  }

  private void startDownload(SnapshotManifest manifest) {
    long maxBytes =
        Math.min(
            states.getMaxStateBytes(verifiedEpoch.getConfiguration()),
            CertifiedSnapshot.MAX_STATE_BYTES);
    String fault =
        manifest.byteCount() == 0 || manifest.byteCount() > maxBytes
            ? "it has " + manifest.byteCount() + " bytes, expected 1 to " + maxBytes
            : manifest.findFault(verifiedEpoch);
    if (fault == null) {
      download = new Download(manifest, new Encoder(manifest.byteCount()));
      sources.acceptAnswer();
    } else {
      sources.rejectSource(
          "the snapshot at height " + manifest.getHeight() + " is invalid: " + fault);
    }
  }

  private CertifiedSnapshot verifySnapshot(SnapshotManifest manifest, Bytes encoding) {
    List<Bytes> chunks =
        Decoder.decodeAll(
            encoding,
            in ->
                in.readList(
                    StateTransfer.MAX_CHUNKS, chunk -> chunk.readBytes(encoding.getLength())));

    // Replay may have passed some boundaries, and the certificate's epoch may follow the block's.
    List<OrderCertificate> skipped =
        boundaries.stream()
            .filter(
                boundary ->
                    boundary.checkpoint().height() > store.getCommittedHeight()
                        && boundary.checkpoint().height() <= manifest.getHeight())
            .toList();
    Configuration configuration =
        Configuration.createFirst(verifiedEpoch.getGenesis())
            .advanceTo(
                manifest.getHeight(),
                Stream.concat(store.getBoundaries().stream(), skipped.stream())
                    .map(OrderCertificate::checkpoint)
                    .toList());
    StateTransfer.VerifiedState state =
        states.verifyState(manifest.summary(), chunks, configuration);
    return new CertifiedSnapshot(
        manifest.block(),
        skipped,
        manifest.logAccumulator(),
        state.outcomeAccumulator(),
        state.nextSequences(),
        chunks);
  }
}
