package org.zinnia.tierlog.protocol.codec;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Collection;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Writes the canonical encoding to a growing buffer. */
public final class Encoder {
  static final int EXTENSION_MARKER = 0xFF;

  private ByteBuffer buffer;

  public Encoder() {
    this(256);
  }

  public Encoder(int initialCapacity) {
    buffer = ByteBuffer.allocate(initialCapacity);
  }

  public Encoder writeByte(int value) {
    reserve(1).put((byte) value);
    return this;
  }

  public Encoder writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public Encoder writeInt(int value) {
    reserve(Integer.BYTES).putInt(value);
    return this;
  }

  public Encoder writeLong(long value) {
    reserve(Long.BYTES).putLong(value);
    return this;
  }

  /** Writes bytes whose length the reader knows. */
  public Encoder writeFixedBytes(Bytes bytes) {
    int position = reserve(bytes.getLength()).position();
    bytes.copyTo(buffer.array(), position);
    buffer.position(position + bytes.getLength());
    return this;
  }

  public Encoder writeBytes(Bytes bytes) {
    return writeInt(bytes.getLength()).writeFixedBytes(bytes);
  }

  /** Writes bit i as bit i % 8 of byte i / 8, without trailing zero bytes. */
  public Encoder writeBitmap(BitSet bits) {
    return writeBytes(Bytes.wrap(bits.toByteArray()));
  }

  public Encoder writeString(String text) {
    return writeBytes(Bytes.encodeUtf8(text));
  }

  public Encoder write(Encodable value) {
    value.encode(this);
    return this;
  }

  public Encoder writeOptional(@Nullable Encodable value) {
    return value == null ? writeBoolean(false) : writeBoolean(true).write(value);
  }

  /**
   * Writes an optional field that was added to a released encoding: nothing if it is absent. It
   * must precede a non-negative integer, whose first byte differs from the marker.
   */
  public <T> Encoder writeExtension(@Nullable T value, BiConsumer<Encoder, T> writer) {
    if (value != null) {
      writer.accept(writeByte(EXTENSION_MARKER), value);
    }
    return this;
  }

  public Encoder writeList(Collection<? extends Encodable> values) {
    return writeList(values, Encoder::write);
  }

  public <T> Encoder writeList(Collection<? extends T> values, BiConsumer<Encoder, T> writer) {
    writeInt(values.size());
    for (T value : values) {
      writer.accept(this, value);
    }
    return this;
  }

  public int getLength() {
    return buffer.position();
  }

  /** Returns what has been written so far, without copying. Later writes do not change it. */
  public Bytes toBytes() {
    return Bytes.wrap(buffer.array(), 0, buffer.position());
  }

  private ByteBuffer reserve(int byteCount) {
    if (buffer.remaining() < byteCount) {
      int capacity = Math.max(2 * buffer.capacity(), buffer.position() + byteCount + 64);
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    return buffer;
  }
}
