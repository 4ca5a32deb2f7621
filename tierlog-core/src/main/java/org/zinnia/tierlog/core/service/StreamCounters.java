package org.zinnia.tierlog.core.service;

import java.util.HashMap;
import java.util.Map;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;

/**
 * Each stream's next sequence in the committed log. One counter per stream gives exactly-once for
 * ever.
 */
public final class StreamCounters {
  private final Map<StreamId, Long> nextSequences;

  public StreamCounters(Map<StreamId, Long> nextSequences) {
    this.nextSequences = new HashMap<>(nextSequences);
  }

  public long getNextSequence(StreamId stream) {
    return nextSequences.getOrDefault(stream, 0L);
  }

  /** Returns whether every sequence of the bundle is in the committed log. */
  public boolean isOrdered(BundleHeader bundle) {
    return bundle.getEndSequence() <= getNextSequence(bundle.stream());
  }

  /** Returns false if the bundle is of another writer generation than the committed log. */
  public boolean matchesGeneration(BundleHeader bundle) {
    return bundle.matchesGeneration(this::getNextSequence);
  }

  public void advance(Map<StreamId, Long> changes) {
    nextSequences.putAll(changes);
  }
}
