package org.zinnia.tierlog.server.api;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.core.message.BasePage;
import org.zinnia.tierlog.core.message.Horizon;
import org.zinnia.tierlog.core.port.ChunkSink;
import org.zinnia.tierlog.core.port.ExecutionStore;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.RetentionStore;
import org.zinnia.tierlog.execution.BaseDownload;
import org.zinnia.tierlog.execution.StateHeader;
import org.zinnia.tierlog.protocol.api.GetHorizonRequest;
import org.zinnia.tierlog.protocol.api.GetHorizonResponse;
import org.zinnia.tierlog.protocol.api.ReadBaseSnapshotRequest;
import org.zinnia.tierlog.protocol.api.ReadBaseSnapshotResponse;
import org.zinnia.tierlog.protocol.api.ReadEventsRequest;
import org.zinnia.tierlog.protocol.api.StateResponse;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.proof.WireBytes;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedCursor;
import org.zinnia.tierlog.protocol.state.FeedProof;
import org.zinnia.tierlog.protocol.state.StateProof;
import org.zinnia.tierlog.runtime.state.StateExcerpt;

/** The reads of the API that describe the horizon. Each blocks its {@link ReadScheduler} thread. */
final class HorizonReads {
  private record CachedHeader(long height, StateHeader header) {}

  private record CachedFeeds(long height, StateExcerpt heads) {}

  private final ExecutionStore states;
  private final RetentionStore store;
  private volatile @Nullable CachedHeader cached;
  private @Nullable CachedFeeds cachedFeeds;

  HorizonReads(ExecutionStore states) {
    this.states = states;
    this.store = states.getRetention();
  }

  /** Like {@link ReadHandlers#readEvents}, but tells pruned events from missing ones. */
  StateResponse readEvents(
      ReadHandlers handlers, ReadEventsRequest request, ReadScheduler.Scope scope)
      throws InterruptedException, StatusException {
    try {
      return handlers.readEvents(request, scope);
    } catch (StatusException e) {
      Horizon horizon = store.findHorizon();
      if (horizon != null
          && e.getCause() instanceof HistoryUnavailableException
          && FeedCursor.fromRequest(request)
              .precedesHead(
                  scope.readStore(
                      () ->
                          proveFeed(horizon, request.getMember())
                              .verifyHead(
                                  request.getMember(),
                                  horizon.base().summary().applicationDigest())))) {
        throw Status.OUT_OF_RANGE
            .withDescription(
                "feed cursor "
                    + FeedCursor.fromRequest(request)
                    + " is below the retention horizon")
            .asException();
      }
      throw e;
    }
  }

  /**
   * Reads the stored state once for each horizon, and keeps only the part with the feeds' heads.
   */
  private synchronized FeedProof proveFeed(Horizon horizon, int member) {
    if (cachedFeeds == null || cachedFeeds.height() != horizon.getHeight()) {
      List<Bytes> chunks = states.readBaseState(horizon.getHeight());
      cachedFeeds =
          new CachedFeeds(
              horizon.getHeight(),
              StateExcerpt.loadRange(
                  // The first chunk is the header.
                  chunks.subList(1, chunks.size()),
                  horizon.base().summary().applicationDigest(),
                  Query.selectAll(FeedBatch.ACCUMULATORS)));
    }
    Bytes proof = cachedFeeds.heads().proveQuery(FeedBatch.selectAccumulator(member));
    return new FeedProof(Decoder.decodeAll(proof, StateProof::decode), List.of(), null);
  }

  GetHorizonResponse getHorizon(GetHorizonRequest request, ReadScheduler.Scope scope)
      throws InterruptedException, StatusException {
    if (request.getMember() < 0) {
      throw Status.INVALID_ARGUMENT
          .withDescription("member is " + request.getMember() + ", expected at least 0")
          .asException();
    }
    Horizon horizon = store.findHorizon();
    if (horizon == null) {
      return GetHorizonResponse.getDefaultInstance();
    }
    return GetHorizonResponse.newBuilder()
        .setProof(WireBytes.encodeField(horizon.toProof()))
        .setFeed(
            request.getIncludeFeed()
                ? scope.readStore(
                    () -> WireBytes.encodeField(proveFeed(horizon, request.getMember())))
                : ByteString.EMPTY)
        .setCounters(
            scope.readStore(
                () ->
                    WireBytes.encodeField(readHeader(horizon).proveCounters(request.getMember()))))
        .build();
  }

  ReadBaseSnapshotResponse readBaseSnapshot(
      ReadBaseSnapshotRequest request, ReadScheduler.Scope scope)
      throws InterruptedException, StatusException {
    ReadBaseSnapshotResponse.Builder response = ReadBaseSnapshotResponse.newBuilder();
    return request.getHeight() == 0
        ? response.setHorizon(encodeOptional(store.findHorizon())).build()
        : response
            .setPage(
                scope.readStore(
                    () ->
                        encodeOptional(
                            store.readBasePage(request.getHeight(), request.getCursor()))))
            .build();
  }

  private static ByteString encodeOptional(@Nullable Encodable value) {
    return value == null ? ByteString.EMPTY : WireBytes.encodeField(value);
  }

  private StateHeader readHeader(Horizon horizon) {
    CachedHeader current = cached;
    if (current == null || current.height() != horizon.getHeight()) {
      BaseDownload download = new BaseDownload(horizon, _ -> {}, ChunkSink.createInMemory());
      while (download.getHeader() == null) {
        BasePage page = store.readBasePage(horizon.getHeight(), download.getCursor());
        if (page == null) {
          throw new HistoryUnavailableException("the state at height " + horizon.getHeight());
        }
        download.addPage(page);
      }
      current = new CachedHeader(horizon.getHeight(), Objects.requireNonNull(download.getHeader()));
      cached = current;
    }
    return current.header();
  }
}
