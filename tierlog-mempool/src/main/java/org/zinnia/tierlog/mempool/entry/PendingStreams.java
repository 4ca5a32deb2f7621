package org.zinnia.tierlog.mempool.entry;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.log.StreamId;

/** An entry replica's pending streams, by member. */
final class PendingStreams {
  private final Map<Integer, Map<StreamId, PendingStream>> streamsByMember = new LinkedHashMap<>();

  boolean isEmpty() {
    return streamsByMember.isEmpty();
  }

  @Nullable PendingStream findStream(StreamId id) {
    return streamsByMember.getOrDefault(id.member(), Map.of()).get(id);
  }

  Collection<PendingStream> getStreams(int member) {
    return streamsByMember.getOrDefault(member, Map.of()).values();
  }

  /** Returns a copy, so the caller may remove streams. */
  List<PendingStream> listStreams() {
    return streamsByMember.values().stream().flatMap(streams -> streams.values().stream()).toList();
  }

  Set<Integer> getMembers() {
    return streamsByMember.keySet();
  }

  void addStream(PendingStream stream) {
    StreamId id = stream.getId();
    streamsByMember.computeIfAbsent(id.member(), _ -> new LinkedHashMap<>()).put(id, stream);
  }

  void removeStream(StreamId id) {
    Map<StreamId, PendingStream> streams = Objects.requireNonNull(streamsByMember.get(id.member()));
    streams.remove(id);
    if (streams.isEmpty()) {
      streamsByMember.remove(id.member());
    }
  }
}
