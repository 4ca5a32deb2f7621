package org.zinnia.tierlog.cli;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.core.message.BasePage;
import org.zinnia.tierlog.core.message.Horizon;
import org.zinnia.tierlog.core.port.ChunkSink;
import org.zinnia.tierlog.core.port.PrunedStart;
import org.zinnia.tierlog.execution.BaseDownload;
import org.zinnia.tierlog.execution.StateMachine;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.api.ReadBaseSnapshotRequest;
import org.zinnia.tierlog.protocol.api.ReadBaseSnapshotResponse;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/** Downloads the horizon of one replica, and the state there. */
record ReplicaBaseSource(TierlogClient client, int replica, EpochChain epochs) {
  private static final long TIMEOUT_MS = 60_000;

  /**
   * Returns empty if the replica has pruned nothing. {@code machine} only checks the state's
   * chunks.
   */
  Optional<PrunedStart> findPrunedStart(StateMachine machine) throws IOException {
    Horizon horizon = fetchHorizon();
    if (horizon == null) {
      return Optional.empty();
    }
    EpochChain known = epochs.copy();
    Configuration configuration = known.getEpochAfter(horizon.getHeight()).getConfiguration();
    return Optional.of(
        new PrunedStart(
            horizon,
            known.getBoundaries(known.getLatestEpoch().getNumber()),
            () ->
                fetchState(
                    new BaseDownload(
                        horizon,
                        machine.createChunkCheck(
                            horizon.base().summary().applicationDigest(), configuration),
                        ChunkSink.createInMemory()))));
  }

  /**
   * Checks whether pruning explains why the replica has not supplied the block at {@code height},
   * or the state before it. Only a verified horizon does.
   *
   * @throws IllegalArgumentException if the replica's current horizon is at or above {@code height}
   */
  void checkNotPruned(long height) {
    long horizonHeight = fetchProvenHeight();
    Checks.checkArgument(
        horizonHeight < height,
        "the log of replica %d was pruned up to block %d while block %d was read. Run the command again",
        replica,
        horizonHeight,
        height);
  }

  /** Returns 0 unless the replica supplies a valid horizon. */
  private long fetchProvenHeight() {
    try {
      Horizon horizon = fetchHorizon();
      if (horizon == null) {
        return 0;
      }
      horizon.verify(epochs.copy());
      return horizon.getHeight();
    } catch (IOException | CompletionException | DecodeException | InvalidProofException _) {
      return 0;
    }
  }

  /** Returns null if the replica has pruned nothing. The result is not verified. */
  private @Nullable Horizon fetchHorizon() throws IOException {
    ByteString encoding;
    try {
      encoding = fetchResponse(0, 0).getHorizon();
    } catch (CompletionException e) {
      // Releases up to 0.3.0 do not prune. A false claim only makes the audit start at the genesis.
      if (Status.fromThrowable(e).getCode() == Status.Code.UNIMPLEMENTED) {
        return null;
      }
      throw e;
    }
    if (encoding.isEmpty()) {
      return null;
    }
    Horizon horizon = WireBytes.decodeField(encoding, Horizon::decode);
    if (horizon.expiry().checkpoint().epoch() > epochs.getLatestEpoch().getNumber()) {
      BoundaryFetcher.fetchLatest(epochs);
    }
    return horizon;
  }

  private List<Bytes> fetchState(BaseDownload download) {
    long height = download.getHorizon().getHeight();
    while (!download.isComplete()) {
      ByteString page = fetchResponse(height, download.getCursor()).getPage();
      Checks.checkState(
          !page.isEmpty(), "replica %d did not supply the state at height %d", replica, height);
      download.addPage(WireBytes.decodeField(page, BasePage::decode));
    }
    return download.finishChunks();
  }

  private ReadBaseSnapshotResponse fetchResponse(long height, long cursor) {
    return client
        .fetchReplicaBase(
            replica,
            ReadBaseSnapshotRequest.newBuilder().setHeight(height).setCursor(cursor).build(),
            TIMEOUT_MS)
        .join();
  }
}
