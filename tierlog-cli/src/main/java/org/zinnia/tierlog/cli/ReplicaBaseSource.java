package org.zinnia.tierlog.cli;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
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
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/** Downloads the horizon of one replica, and the state there. */
record ReplicaBaseSource(TierlogClient client, int replica, EpochChain epochs) {
  private static final long TIMEOUT_MS = 60_000;

  /**
   * Returns empty if the replica has pruned nothing. {@code machine} only checks the state's
   * chunks.
   */
  Optional<PrunedStart> findPrunedStart(StateMachine machine) throws IOException {
    ByteString encoding = fetchResponse(0, 0).getHorizon();
    if (encoding.isEmpty()) {
      return Optional.empty();
    }
    Horizon horizon = WireBytes.decodeField(encoding, Horizon::decode);
    if (horizon.expiry().checkpoint().epoch() > epochs.getLatestEpoch().getNumber()) {
      BoundaryFetcher.fetchLatest(epochs);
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

  private List<Bytes> fetchState(BaseDownload download) {
    long height = download.getHorizon().getHeight();
    while (!download.isComplete()) {
      ByteString page = fetchResponse(height, download.getCursor()).getPage();
      Checks.checkState(
          !page.isEmpty(),
          "replica %d did not supply the state at height %d, which it may have pruned meanwhile",
          replica,
          height);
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
