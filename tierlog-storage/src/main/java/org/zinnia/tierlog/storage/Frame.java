package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * The header of a payload of variable length:
 *
 * <pre>
 * payload length (4) | tag | payload checksum (4) | header checksum (4) | payload
 * </pre>
 *
 * <p>The header has its own checksum, so that a reader can step over a damaged payload.
 *
 * @param address salts both checksums: a log position, or the offset in any other file
 * @param tag a value whose size and meaning depend on the file
 */
record Frame(long address, int payloadLength, Bytes tag, int payloadChecksum) {
  private static final int UNTAGGED_HEADER_BYTES = Integer.BYTES + 2 * Checksums.BYTES;

  /** Has room for the largest snapshot with its boundaries. */
  static final int MAX_PAYLOAD_BYTES = CertifiedSnapshot.MAX_STATE_BYTES + (256 << 20);

  /** Returns the header, followed by {@code payload} itself. */
  static List<Bytes> encode(long address, Encodable tag, List<Bytes> payload) {
    long length = countBytes(payload);
    Checks.checkRange("payload size in bytes", length, 0, MAX_PAYLOAD_BYTES);
    Encoder header =
        new Encoder(getHeaderBytes(RecordStamp.BYTES)).writeInt((int) length).write(tag);
    header.writeInt(Checksums.computeChecksum(address, payload));
    List<Bytes> parts = new ArrayList<>(payload);
    parts.addFirst(Checksums.appendChecksum(address, header));
    return parts;
  }

  /** Returns null if the header is missing or damaged. */
  static @Nullable Frame readHeader(
      FileSource disk, String name, long offset, long address, int tagBytes) {
    return parseHeader(disk.read(name, offset, getHeaderBytes(tagBytes)), address, tagBytes);
  }

  /** Like {@link #readHeader}, for bytes that have been read. */
  static @Nullable Frame parseHeader(Bytes bytes, long address, int tagBytes) {
    int headerBytes = getHeaderBytes(tagBytes);
    Decoder header = Checksums.verifyChecksum(address, bytes, headerBytes - Checksums.BYTES);
    if (header == null) {
      return null;
    }
    Frame frame =
        new Frame(address, header.readInt(), header.readFixedBytes(tagBytes), header.readInt());
    return frame.payloadLength >= 0 && frame.payloadLength <= MAX_PAYLOAD_BYTES ? frame : null;
  }

  static int getHeaderBytes(int tagBytes) {
    return UNTAGGED_HEADER_BYTES + tagBytes;
  }

  static long countBytes(List<Bytes> parts) {
    return parts.stream().mapToLong(Bytes::getLength).sum();
  }

  /** Reads the payload of the frame at {@code offset}. Returns null if it is short or damaged. */
  @Nullable Bytes readPayload(Disk disk, String name, long offset) {
    return verifyPayload(disk.read(name, offset + getHeaderBytes(tag.getLength()), payloadLength));
  }

  /** Like {@link #readPayload}, for bytes that have been read. */
  @Nullable Bytes verifyPayload(Bytes payload) {
    return payload.getLength() == payloadLength
            && Checksums.computeChecksum(address, List.of(payload)) == payloadChecksum
        ? payload
        : null;
  }

  long getEndAddress() {
    return address + getHeaderBytes(tag.getLength()) + payloadLength;
  }
}
