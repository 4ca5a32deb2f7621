package org.zinnia.tierlog.storage;

import java.util.Map;
import org.zinnia.tierlog.core.message.SnapshotManifest;
import org.zinnia.tierlog.core.port.LogTip;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * The first chunk of a {@link BaseFile}.
 *
 * @param runTimeMs see {@link RetentionStore.Base}
 * @param firstPosition the start of the first segment with a record that a later block needs
 * @param firstOutcomeOffset a lower bound on the offsets of the later blocks' outcomes
 */
record BaseHeader(
    SnapshotManifest manifest,
    MerkleAccumulator outcomeAccumulator,
    Map<StreamId, Long> nextSequences,
    long runTimeMs,
    long firstPosition,
    long firstOutcomeOffset)
    implements Encodable {
  static BaseHeader decode(Decoder in) {
    return new BaseHeader(
        SnapshotManifest.decode(in),
        MerkleAccumulator.decode(in),
        LogTip.decodeSequences(in),
        in.readLong(),
        in.readLong(),
        in.readLong());
  }

  BaseHeader withBounds(long position, long outcomeOffset) {
    return new BaseHeader(
        manifest, outcomeAccumulator, nextSequences, runTimeMs, position, outcomeOffset);
  }

  SpanBase createSpanBase() {
    return new SpanBase(
        manifest.getHeight(),
        new HeightEntry(
            firstPosition, manifest.summary().logSize(), outcomeAccumulator.leafCount()),
        manifest.logAccumulator(),
        outcomeAccumulator,
        nextSequences);
  }

  @Override
  public void encode(Encoder out) {
    out.write(manifest).write(outcomeAccumulator);
    LogTip.encodeSequences(out, nextSequences);
    out.writeLong(runTimeMs).writeLong(firstPosition).writeLong(firstOutcomeOffset);
  }
}
