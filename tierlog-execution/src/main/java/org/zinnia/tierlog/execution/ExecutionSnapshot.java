package org.zinnia.tierlog.execution;

import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.ChunkList;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * An executed state with everything that resuming from it needs. Immutable. Its first chunk is a
 * {@link Header}; the others are the application's.
 */
record ExecutionSnapshot(
    StateSummary summary,
    MerkleAccumulator outcomes,
    ExecutedCounters.Snapshot streams,
    StateMachine.Snapshot application) {
  private static final int VERSION = 1;

  /** A decoded first chunk, whose parts match its summary. */
  record Header(StateSummary summary, MerkleAccumulator outcomes, ExecutedCounters streams) {
    Header {
      Checks.checkArgument(
          outcomes.leafCount() == summary.leafCount()
              && outcomes.computeRoot().equals(summary.outcomeRoot()),
          "the snapshot's outcome accumulator does not have %d leaves and root %s",
          summary.leafCount(),
          summary.outcomeRoot());
      Checks.checkArgument(
          streams.createSnapshot().computeDigest().equals(summary.streamsDigest()),
          "the snapshot's stream counters do not have digest %s",
          summary.streamsDigest());
    }

    /** Decodes the first of a snapshot's {@code chunks}. */
    static Header parse(List<Bytes> chunks) {
      Checks.checkArgument(!chunks.isEmpty(), "the snapshot has no chunks");
      return Decoder.decodeAll(chunks.getFirst(), Header::decode);
    }

    /** Restores the application's part of {@code chunks}, if it has the summary's digest. */
    void restoreApplication(StateMachine machine, List<Bytes> chunks, Configuration configuration) {
      machine.restoreSnapshot(
          chunks.subList(1, chunks.size()), summary.applicationDigest(), configuration);
    }

    static Header decode(Decoder decoder) {
      Checks.checkRange("snapshot version", decoder.readByte(), VERSION, VERSION);
      return new Header(
          StateSummary.decode(decoder),
          MerkleAccumulator.decode(decoder),
          ExecutedCounters.decode(decoder));
    }
  }

  long getHeight() {
    return summary.block().height();
  }

  /** Requires that the caller has a reference already. */
  void retain() {
    Checks.checkState(
        application.tryRetain(), "the state at height %d has been released", getHeight());
  }

  void release() {
    application.release();
  }

  List<Bytes> toChunks() {
    return ChunkList.prependChunk(
        new Encoder().writeByte(VERSION).write(summary).write(outcomes).write(streams).toBytes(),
        application.toChunks());
  }
}
