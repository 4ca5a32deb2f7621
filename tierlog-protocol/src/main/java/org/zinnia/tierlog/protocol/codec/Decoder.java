package org.zinnia.tierlog.protocol.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the canonical encoding from untrusted bytes. It allocates nothing that the input's own
 * length does not justify.
 */
public final class Decoder {
  private final Bytes input;
  private final ByteBuffer buffer;

  public Decoder(Bytes input) {
    this.input = input;
    this.buffer = input.asByteBuffer();
  }

  /**
   * Decodes one value that spans all of {@code input}.
   *
   * @throws DecodeException if the input is malformed, or the value's constructor rejects a field
   */
  public static <T> T decodeAll(Bytes input, Function<Decoder, T> reader) {
    Decoder decoder = new Decoder(input);
    T value;
    try {
      value = reader.apply(decoder);
    } catch (IllegalArgumentException e) {
      throw new DecodeException(e.getMessage() + " (before offset " + decoder.getOffset() + ")", e);
    }
    if (decoder.hasRemaining()) {
      throw new DecodeException(decoder.buffer.remaining() + " trailing bytes after the value");
    }
    return value;
  }

  public int getOffset() {
    return buffer.position();
  }

  public boolean hasRemaining() {
    return buffer.hasRemaining();
  }

  /** Reads an unsigned byte. */
  public int readByte() {
    return Byte.toUnsignedInt(require(1).get());
  }

  public boolean readBoolean() {
    int value = readByte();
    if (value > 1) {
      throw new DecodeException("boolean is " + value + ", expected 0 or 1");
    }
    return value == 1;
  }

  public int readInt() {
    return require(Integer.BYTES).getInt();
  }

  public long readLong() {
    return require(Long.BYTES).getLong();
  }

  /** Reads a length prefix. */
  public int readLength(String name, int maximum) {
    int length = readInt();
    if (length < 0 || length > maximum) {
      throw new DecodeException(name + " is " + length + ", expected 0 to " + maximum);
    }
    return length;
  }

  /** Returns the offset of the next {@code length} bytes, and moves past them. */
  public int skipBytes(int length) {
    int offset = require(length).position();
    buffer.position(offset + length);
    return offset;
  }

  /** Reads a short field such as a signature, copied so that it does not retain the input. */
  public Bytes readFixedBytes(int length) {
    return input.slice(skipBytes(length), length).copy();
  }

  /** Reads a length-prefixed byte string as a slice of the input. */
  public Bytes readBytes(int maxLength) {
    int length = readLength("byte string length", maxLength);
    return input.slice(skipBytes(length), length);
  }

  /** Returns the input between {@code startOffset} and the current offset. */
  public Bytes sliceFrom(int startOffset) {
    return input.slice(startOffset, getOffset() - startOffset);
  }

  public BitSet readBitmap(int maxBitCount) {
    Bytes bitmap = readBytes(Math.ceilDiv(maxBitCount, Byte.SIZE));
    if (!bitmap.isEmpty() && bitmap.getByte(bitmap.getLength() - 1) == 0) {
      throw new DecodeException("bitmap ends with a zero byte");
    }
    return BitSet.valueOf(bitmap.asByteBuffer());
  }

  public String readString(int maxLength) {
    Bytes bytes = readBytes(maxLength);
    String text = new String(bytes.toArray(), StandardCharsets.UTF_8);
    if (!Bytes.encodeUtf8(text).equals(bytes)) {
      throw new DecodeException("string is not valid UTF-8: " + bytes);
    }
    return text;
  }

  public <T> @Nullable T readOptional(Function<Decoder, T> reader) {
    return readBoolean() ? reader.apply(this) : null;
  }

  /** Reads what {@link Encoder#writeExtension} has written. */
  public <T> @Nullable T readExtension(Function<Decoder, T> reader) {
    if (Byte.toUnsignedInt(require(1).get(getOffset())) != Encoder.EXTENSION_MARKER) {
      return null;
    }
    skipBytes(1);
    return reader.apply(this);
  }

  public <T> List<T> readList(int maxSize, Function<Decoder, T> reader) {
    int size = readLength("list size", maxSize);
    List<T> values = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      values.add(reader.apply(this));
    }
    return List.copyOf(values);
  }

  private ByteBuffer require(int byteCount) {
    if (byteCount < 0 || buffer.remaining() < byteCount) {
      throw new DecodeException(
          "input ends at offset "
              + buffer.limit()
              + ", expected "
              + byteCount
              + " bytes at offset "
              + buffer.position());
    }
    return buffer;
  }
}
