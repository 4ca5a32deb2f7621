package org.zinnia.tierlog.gateway.payment;

import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * Identifies the latest record that a {@link KeyTable} covers, and so the log that it indexes.
 *
 * @param timestampMs not before the time of the record's block
 */
public record TableAnchor(InstructionId id, long index, Hash instructionHash, long timestampMs)
    implements Encodable {
  static TableAnchor fromEntry(LogEntry entry, long timestampMs) {
    return new TableAnchor(
        entry.id(), entry.index(), Hash.compute(entry.instruction()), timestampMs);
  }

  static TableAnchor decode(Decoder decoder) {
    return new TableAnchor(
        new InstructionId(decoder.readInt(), decoder.readInt(), decoder.readLong()),
        decoder.readLong(),
        Hash.decode(decoder),
        decoder.readLong());
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeInt(id.member()).writeInt(id.stream()).writeLong(id.sequence());
    encoder.writeLong(index).write(instructionHash).writeLong(timestampMs);
  }
}
