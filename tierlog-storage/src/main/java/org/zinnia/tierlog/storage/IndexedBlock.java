package org.zinnia.tierlog.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StreamId;

/**
 * What the indexes keep of one block.
 *
 * @param position that of its commit record
 * @param leaf its leaf in the log accumulator, or null if it is empty
 */
record IndexedBlock(long position, long logSize, @Nullable Hash leaf, List<SequenceRange> ranges)
    implements Encodable {
  /** The sequences of one run. */
  record SequenceRange(StreamId stream, long firstSequence, long endSequence) implements Encodable {
    static SequenceRange decode(Decoder in) {
      return new SequenceRange(StreamId.decode(in), in.readLong(), in.readLong());
    }

    @Override
    public void encode(Encoder out) {
      out.write(stream).writeLong(firstSequence).writeLong(endSequence);
    }
  }

  static IndexedBlock create(long position, CommittedBlock block) {
    List<Run> runs = block.runs().stream().map(StoredRun::run).toList();
    return new IndexedBlock(
        position,
        block.getCheckpoint().logSize(),
        runs.isEmpty() ? null : Run.computeBlockRoot(runs),
        runs.stream()
            .map(
                run ->
                    new SequenceRange(
                        run.bundle().stream(),
                        run.getFirstSequence(),
                        run.bundle().getEndSequence()))
            .toList());
  }

  static IndexedBlock decode(Decoder in) {
    return new IndexedBlock(
        in.readLong(),
        in.readLong(),
        in.readOptional(Hash::decode),
        in.readList(Integer.MAX_VALUE, SequenceRange::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(position).writeLong(logSize).writeOptional(leaf).writeList(ranges);
  }
}
