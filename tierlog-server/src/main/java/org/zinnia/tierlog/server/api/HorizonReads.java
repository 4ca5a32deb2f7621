package org.zinnia.tierlog.server.api;

import java.util.Objects;
import org.zinnia.tierlog.core.port.ChunkSink;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusException;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.BasePage;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.Horizon;
import org.zinnia.tierlog.core.port.RetentionStore;
import org.zinnia.tierlog.execution.BaseDownload;
import org.zinnia.tierlog.execution.StateHeader;
import org.zinnia.tierlog.protocol.api.GetHorizonRequest;
import org.zinnia.tierlog.protocol.api.GetHorizonResponse;
import org.zinnia.tierlog.protocol.api.ReadBaseSnapshotRequest;
import org.zinnia.tierlog.protocol.api.ReadBaseSnapshotResponse;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/** The reads of the API that describe the horizon. Each blocks its {@link ReadScheduler} thread. */
final class HorizonReads {
  private record CachedHeader(long height, StateHeader header) {}

  private final RetentionStore store;
  private volatile @Nullable CachedHeader cached;

  HorizonReads(RetentionStore store) {
    this.store = store;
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
      current =
          new CachedHeader(
              horizon.getHeight(),
              Objects.requireNonNull(download.getHeader()));
      cached = current;
    }
    return current.header();
  }
}
