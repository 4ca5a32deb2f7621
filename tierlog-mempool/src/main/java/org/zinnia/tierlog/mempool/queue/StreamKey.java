package org.zinnia.tierlog.mempool.queue;

import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;

/** A stream in one writer generation. The next generation uses revoked sequences again. */
record StreamKey(StreamId stream, long generation) {
  StreamKey(BundleHeader header) {
    this(header.stream(), header.hasGeneration() ? header.writerId() : 0);
  }
}
