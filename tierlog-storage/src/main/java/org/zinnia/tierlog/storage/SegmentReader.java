package org.zinnia.tierlog.storage;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.storage.LogRecord.SegmentEnd;

/** Reads records from segment files. */
record SegmentReader(Disk disk) {
  private static final int SEARCH_BYTES = 1 << 20;

  record Result(LogRecord record, RecordStamp stamp, long nextPosition) {}

  /** Returns null if the record is missing or damaged. */
  @Nullable Result readRecord(long position) {
    return readRecord(position, byte[]::new);
  }

  @Nullable Result readRecord(long position, IntFunction<byte[]> allocator) {
    Frame frame = readFrame(position);
    Bytes payload =
        frame == null
            ? null
            : frame.verifyPayload(
                disk.read(
                    Positions.getFileName(position),
                    Positions.getOffset(position) + Frame.getHeaderBytes(RecordStamp.BYTES),
                    frame.payloadLength(),
                    allocator));
    if (frame == null || payload == null) {
      return null;
    }
    LogRecord record = Decoder.decodeAll(payload, RecordCodec::decodeRecord);
    return new Result(
        record,
        decodeStamp(frame),
        record instanceof SegmentEnd
            ? Positions.getNextSegmentStart(position)
            : frame.getEndAddress());
  }

  /** Returns whether all records from {@code start} to its segment's end record are intact. */
  boolean isSegmentIntact(long start) {
    Result result = readRecord(start);
    while (result != null && !(result.record() instanceof SegmentEnd)) {
      result = readRecord(result.nextPosition());
    }
    return result != null;
  }

  /** Returns null if the frame's header is missing or damaged. */
  @Nullable RecordStamp readStamp(long position) {
    Frame frame = readFrame(position);
    return frame == null ? null : decodeStamp(frame);
  }

  /** Returns a record's fields without checking them, or none if the frame's header is damaged. */
  Bytes readUncheckedFields(long position) {
    Frame frame = readFrame(position);
    return frame == null
        ? Bytes.EMPTY
        : disk.read(
            Positions.getFileName(position),
            Positions.getOffset(frame.getEndAddress()) - frame.payloadLength() + 1,
            frame.payloadLength() - 1);
  }

  /** Returns the positions of a segment's intact frame headers, from {@code position} on. Lazy. */
  Stream<Long> findFrames(long position, long secret) {
    return Stream.iterate(
            findFrame(position, secret),
            Objects::nonNull,
            frame -> findFrame(frame.getEndAddress(), secret))
        .map(Frame::address);
  }

  private @Nullable Frame findFrame(long position, long secret) {
    Frame frame = readFrame(position);
    for (long start = position; frame == null; start += SEARCH_BYTES) {
      ByteBuffer window =
          disk.read(
                  Positions.getFileName(position),
                  Positions.getOffset(start) + RecordStamp.SECRET_OFFSET,
                  SEARCH_BYTES + Long.BYTES - 1)
              .asByteBuffer();
      if (window.remaining() < Long.BYTES) {
        return null;
      }
      for (int offset = 0; frame == null && offset <= window.remaining() - Long.BYTES; offset++) {
        if (window.getLong(offset) == secret) {
          frame = readFrame(start + offset);
        }
      }
    }
    return frame;
  }

  private @Nullable Frame readFrame(long position) {
    return Frame.readHeader(
        disk,
        Positions.getFileName(position),
        Positions.getOffset(position),
        position,
        RecordStamp.BYTES);
  }

  private static RecordStamp decodeStamp(Frame frame) {
    return Decoder.decodeAll(frame.tag(), RecordStamp::decode);
  }
}
