package org.zinnia.tierlog.replica.sync;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SnapshotManifest;
import org.zinnia.tierlog.core.message.SyncMessage.SnapshotRequest;
import org.zinnia.tierlog.core.message.SyncMessage.StateRequest;
import org.zinnia.tierlog.core.service.Outbox;

/**
 * The peers that can continue a download whose source has failed. Peers that are asked at the same
 * time mostly pin the same state, and its encoding is the same on each.
 */
final class StateHolders {
  /** How many peers are asked besides the source. */
  static final int MAX_SPARE_COUNT = 3;

  private static final int PIN_REFRESH_INTERVAL_MS = SnapshotSource.PIN_IDLE_TIMEOUT_MS / 3;

  private record StateId(long height, long byteCount) {
    static final StateId NONE = new StateId(0, 0);

    static StateId create(@Nullable SnapshotManifest manifest) {
      return manifest == null ? NONE : new StateId(manifest.getHeight(), manifest.byteCount());
    }
  }

  private final Outbox outbox;
  private final Deadline nextRefresh;

  /** Has each peer that has been asked. The one that has failed last is at the end. */
  private final SequencedMap<Integer, StateId> offersByPeer = new LinkedHashMap<>();

  /** The peers that have failed since the last range arrived. */
  private final Set<Integer> failedPeers = new HashSet<>();

  StateHolders(StepClock clock, Outbox outbox) {
    this.outbox = outbox;
    this.nextRefresh = new Deadline(clock);
  }

  /** Forgets all offers, and sends {@code spares} the request that {@code source} has got. */
  void requestOffers(SnapshotRequest request, int source, List<Integer> spares) {
    offersByPeer.clear();
    failedPeers.clear();
    offersByPeer.put(source, StateId.NONE);
    addSpares(request, spares);
  }

  void addSpares(SnapshotRequest request, List<Integer> spares) {
    for (int spare : spares) {
      offersByPeer.put(spare, StateId.NONE);
      outbox.send(spare, new PeerMessage.Sync(request));
    }
  }

  void recordOffer(int sender, @Nullable SnapshotManifest manifest) {
    offersByPeer.replace(sender, StateId.create(manifest));
  }

  /** Keeps the other holders' pins from expiring, with requests whose answers are ignored. */
  void onRangeReceived(int source, SnapshotManifest manifest) {
    failedPeers.clear();
    List<Integer> spares = listHolders(manifest).stream().filter(peer -> peer != source).toList();
    if (!spares.isEmpty() && nextRefresh.restartIfExpired(PIN_REFRESH_INTERVAL_MS)) {
      outbox.multicast(spares, new PeerMessage.Sync(new StateRequest(manifest.getHeight(), 0, 1)));
    }
  }

  /** Returns none once every holder has failed to send the next range. */
  Optional<Integer> selectSuccessor(int failedSource, SnapshotManifest manifest) {
    failedPeers.add(failedSource);
    offersByPeer.putLast(failedSource, StateId.create(manifest));
    return listHolders(manifest).stream().filter(peer -> !failedPeers.contains(peer)).findFirst();
  }

  List<Integer> listHolders(SnapshotManifest manifest) {
    return offersByPeer.entrySet().stream()
        .filter(offer -> offer.getValue().equals(StateId.create(manifest)))
        .map(Map.Entry::getKey)
        .toList();
  }
}
