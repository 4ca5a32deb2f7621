package org.zinnia.tierlog.gateway.payment;

import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * Identifies the latest record that a {@link KeyTable} covers, and so the log that it indexes.
 *
 * @param timestampMs not before the time of the record's block
 * @param logTerm in which the log held the record, or {@link #UNKNOWN_TERM}
 */
public record TableAnchor(
    InstructionId id, long index, Hash instructionHash, long timestampMs, long logTerm)
    implements Encodable {
  /** In a {@link LegacyTable} that was written before protocol version 3. */
  static final long UNKNOWN_TERM = -1;

  static TableAnchor fromEntry(LogEntry entry, long timestampMs, long logTerm) {
    return new TableAnchor(
        entry.id(), entry.index(), Hash.compute(entry.instruction()), timestampMs, logTerm);
  }

  /**
   * Returns the next anchor of a table that was verified in {@code verifiedTerm}. After a plan it
   * throws instead, because that anchor would hide the rows of dropped records from every check.
   */
  static TableAnchor createNext(LogAccess log, long verifiedTerm, LogEntry entry) {
    checkTerm(log, verifiedTerm);
    return fromEntry(entry, log.getCertifiedTimeMs(), verifiedTerm);
  }

  /**
   * Returns an anchor for a record of which only the identifier is known, and that it is below
   * {@code endIndex}.
   */
  static TableAnchor forPrunedRecord(LogAccess log, InstructionId id, long endIndex) {
    return new TableAnchor(id, endIndex - 1, Hash.ZERO, log.getCertifiedTimeMs(), log.getLogTerm());
  }

  static void checkTerm(LogAccess log, long verifiedTerm) {
    Checks.checkState(log.getLogTerm() == verifiedTerm, "a recovery plan has resumed the log");
  }

  static TableAnchor decode(Decoder decoder) {
    return new TableAnchor(
        new InstructionId(decoder.readInt(), decoder.readInt(), decoder.readLong()),
        decoder.readLong(),
        Hash.decode(decoder),
        decoder.readLong(),
        decoder.readLong());
  }

  boolean hasInstructionHash() {
    return !instructionHash.equals(Hash.ZERO);
  }

  /** Returns whether a recovery plan has given up the record's index. */
  boolean isDiscardedIn(LogAccess log) {
    return logTerm != UNKNOWN_TERM && index >= log.getTermEndIndex(logTerm);
  }

  boolean matchesEntry(LogEntry entry) {
    return equals(fromEntry(entry, timestampMs, logTerm));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeInt(id.member()).writeInt(id.stream()).writeLong(id.sequence());
    encoder.writeLong(index).write(instructionHash).writeLong(timestampMs).writeLong(logTerm);
  }
}
