package org.zinnia.tierlog.client.attachment;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * DEFLATE (RFC 1951) with a fixed dictionary of ISO 20022 markup. Any conforming stream is valid,
 * so nothing depends on which bytes a version of zlib produces. Thread-safe.
 */
final class AttachmentCompression {
  /** Bounds a reader's work by the bytes that the writer paid for. The writer pads to meet it. */
  static final int MAX_EXPANSION = 16;

  /** Part of the format: it must never change. */
  static final byte[] DICTIONARY = readDictionary();

  /**
   * Each holds 256 KiB of native memory, which costs more to allocate than a message to deflate.
   */
  private static final ThreadLocal<Deflater> DEFLATER =
      ThreadLocal.withInitial(() -> new Deflater(Deflater.DEFAULT_COMPRESSION, true));

  private static final int BUFFER_BYTES = 4096;

  private AttachmentCompression() {}

  static byte[] compressBytes(Bytes plaintext) {
    Deflater deflater = DEFLATER.get();
    deflater.reset();
    deflater.setDictionary(DICTIONARY);
    deflater.setInput(plaintext.asByteBuffer());
    deflater.finish();
    int minLength = Math.ceilDiv(plaintext.getLength(), MAX_EXPANSION);
    byte[] output = new byte[plaintext.getLength() / 2 + 1];
    int length = deflater.deflate(output);
    while (!deflater.finished()) {
      output = Arrays.copyOf(output, 2 * output.length);
      length += deflater.deflate(output, length, output.length - length);
    }
    return Arrays.copyOf(output, Math.max(length, minLength));
  }

  static Bytes decompressBytes(byte[] compressed) throws DataFormatException {
    try (Inflater inflater = new Inflater(true)) {
      inflater.setDictionary(DICTIONARY);
      inflater.setInput(compressed);
      Encoder output = new Encoder(BUFFER_BYTES);
      byte[] buffer = new byte[BUFFER_BYTES];
      while (!inflater.finished()) {
        int count = inflater.inflate(buffer);
        if (count == 0 && !inflater.finished()) {
          throw new DataFormatException("the stream is truncated");
        }
        if (output.getLength() + count > MAX_EXPANSION * compressed.length) {
          throw new DataFormatException("the stream expands more than " + MAX_EXPANSION + " times");
        }
        output.writeFixedBytes(Bytes.wrap(buffer, 0, count));
      }
      return output.toBytes();
    }
  }

  private static byte[] readDictionary() {
    try {
      return Resources.toByteArray(
          Resources.getResource(AttachmentCompression.class, "iso20022.dictionary"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
