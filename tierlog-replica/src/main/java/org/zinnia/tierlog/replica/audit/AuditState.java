package org.zinnia.tierlog.replica.audit;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.OrderedBlock;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * Everything that an audit needs to continue after a certified block. It is trusted like the
 * genesis: its digest detects damage, not forgery.
 *
 * @param stateDigests the computed digests that a later checkpoint may certify, by height
 * @param executedState returns the chunks of the executed state after {@code block}
 */
public record AuditState(
    Hash clusterId,
    List<Checkpoint> boundaries,
    CommittedBlock block,
    MerkleAccumulator logAccumulator,
    Map<Long, Hash> stateDigests,
    Supplier<List<Bytes>> executedState) {
  private static final int VERSION = 1;

  /**
   * Decodes the result of {@link #toBytes}.
   *
   * @throws IllegalArgumentException if {@code encoding} is damaged or of another version
   */
  public static AuditState parse(Bytes encoding) {
    int length = encoding.getLength() - Hash.BYTES;
    Checks.checkArgument(
        length > 0
            && Hash.compute(encoding.slice(0, length))
                .toBytes()
                .equals(encoding.slice(length, Hash.BYTES)),
        "it is damaged, or was not written by an audit");
    return Decoder.decodeAll(encoding.slice(0, length), AuditState::decode);
  }

  public Bytes toBytes() {
    Encoder out = new Encoder().writeByte(VERSION).write(clusterId).writeList(boundaries);
    out.writeFixedBytes(OrderedBlock.encodeBlock(block)).write(logAccumulator);
    out.writeList(
        stateDigests.entrySet(),
        (encoder, entry) -> encoder.writeLong(entry.getKey()).write(entry.getValue()));
    out.writeList(executedState.get(), Encoder::writeBytes);
    return out.write(Hash.compute(out.toBytes())).toBytes();
  }

  private static AuditState decode(Decoder in) {
    Checks.checkRange("version", in.readByte(), VERSION, VERSION);
    Hash clusterId = Hash.decode(in);
    List<Checkpoint> boundaries = in.readList(Integer.MAX_VALUE, Checkpoint::decode);
    CommittedBlock block = OrderedBlock.decodeBlock(in);
    MerkleAccumulator accumulator = MerkleAccumulator.decode(in);
    Map<Long, Hash> digests = new TreeMap<>();
    for (int remaining = in.readInt(); remaining > 0; remaining--) {
      digests.put(in.readLong(), Hash.decode(in));
    }
    List<Bytes> chunks =
        in.readList(Integer.MAX_VALUE, chunk -> chunk.readBytes(Integer.MAX_VALUE));
    return new AuditState(clusterId, boundaries, block, accumulator, digests, () -> chunks);
  }
}
