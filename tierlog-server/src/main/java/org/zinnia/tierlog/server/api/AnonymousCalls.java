package org.zinnia.tierlog.server.api;

import io.grpc.Grpc;
import io.grpc.Status;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.listener.InboundConnections;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Bounds the open calls without a token. A new call is never refused: it displaces one of the
 * network that has the most, and there of the connection that has the most. So whoever fills the
 * quota loses only its own calls. Thread-safe.
 */
final class AnonymousCalls {
  /** One host can use every address of its /64. */
  private static final int IPV6_PREFIX_BYTES = 8;

  private record Source(Bytes network, InetSocketAddress connection) {}

  private final int maxCount;

  /** The oldest is first. */
  private final Map<OpenCall<?, ?>, Source> sourcesByCall = new LinkedHashMap<>();

  AnonymousCalls(int maxCount) {
    this.maxCount = maxCount;
  }

  void addCall(OpenCall<?, ?> call) {
    OpenCall<?, ?> displaced = insertCall(call);
    if (displaced == null) {
      return;
    }
    Runnable closeAction = displaced.getAttributes().get(InboundConnections.CLOSE_ACTION);
    if (displaced.hasUnsentAnswer() && closeAction != null) {
      // Nothing else frees the answer's buffers.
      closeAction.run();
    }
    displaced.endCall(
        Status.RESOURCE_EXHAUSTED.withDescription(
            "over %d calls without a token are in progress, and this caller has the most"
                .formatted(maxCount)));
  }

  synchronized void removeCall(OpenCall<?, ?> call) {
    sourcesByCall.remove(call);
  }

  /** Returns the call that {@code call} displaces, if any. */
  private synchronized @Nullable OpenCall<?, ?> insertCall(OpenCall<?, ?> call) {
    InetSocketAddress remote =
        (InetSocketAddress)
            Objects.requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
    byte[] address = remote.getAddress().getAddress();
    Bytes network = Bytes.wrap(Arrays.copyOf(address, Math.min(address.length, IPV6_PREFIX_BYTES)));
    sourcesByCall.put(call, new Source(network, remote));
    if (sourcesByCall.size() <= maxCount) {
      return null;
    }
    List<OpenCall<?, ?>> ofNetwork = findLargestGroup(sourcesByCall.keySet(), Source::network);
    OpenCall<?, ?> oldest = findLargestGroup(ofNetwork, Source::connection).getFirst();
    sourcesByCall.remove(oldest);
    return oldest;
  }

  /** Of groups with the same size, returns the one with the oldest call. */
  private List<OpenCall<?, ?>> findLargestGroup(
      Collection<OpenCall<?, ?>> calls, Function<Source, Object> classifier) {
    Map<Object, List<OpenCall<?, ?>>> groups = new LinkedHashMap<>();
    for (OpenCall<?, ?> call : calls) {
      Object key = classifier.apply(Objects.requireNonNull(sourcesByCall.get(call)));
      groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(call);
    }
    return Collections.max(groups.values(), Comparator.comparingInt(List::size));
  }
}
