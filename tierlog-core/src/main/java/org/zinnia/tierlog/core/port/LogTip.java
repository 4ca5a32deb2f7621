package org.zinnia.tierlog.core.port;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * What sequencing the block that follows a {@link Span} needs.
 *
 * @param lastBlock null at the genesis. The block of a snapshot comes without its certificate,
 *     batches and runs.
 * @param nextSequences the next sequence of each stream that has any instruction so far
 */
public record LogTip(
    @Nullable CommittedBlock lastBlock,
    Map<StreamId, Long> nextSequences,
    MerkleAccumulator logAccumulator) {
  public static void encodeSequences(Encoder out, Map<StreamId, Long> nextSequences) {
    out.writeList(
        nextSequences.entrySet(),
        (encoder, entry) -> encoder.write(entry.getKey()).writeLong(entry.getValue()));
  }

  public static Map<StreamId, Long> decodeSequences(Decoder in) {
    Map<StreamId, Long> nextSequences = new TreeMap<>();
    for (int remaining = in.readInt(); remaining > 0; remaining--) {
      nextSequences.put(StreamId.decode(in), in.readLong());
    }
    return nextSequences;
  }
}
