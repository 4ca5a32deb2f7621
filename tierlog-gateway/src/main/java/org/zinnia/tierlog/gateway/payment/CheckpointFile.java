package org.zinnia.tierlog.gateway.payment;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.hash.HashingOutputStream;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * A copy of a key table. The receipt of the record that orders its digest proves it, even after
 * that record has been pruned.
 *
 * <pre>
 * file    = content | receipt | length of the receipt (4)
 * content = log term (8) | length of the summary (4) | summary | rows | end
 * end     = 0 (1), or else 255 (1) | salt (16)
 * row     = length of the key (1) | key | length of the value (1) | value
 * </pre>
 */
record CheckpointFile(Path path) {
  private static final int MAX_FIELD_BYTES = 64 << 20;

  /** No row's key has this length. */
  private static final int SALT_MARKER = 255;

  private static final int SALT_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** What the table covered, and the log's term at that time. */
  record Header(long logTerm, TableSummary summary) {}

  /** A key and a value as {@link RowCodec} encodes them. */
  record Row(Bytes key, Bytes value) {}

  /**
   * Creates the file without its receipt, and returns the digest of its content.
   *
   * @param isSalted keeps other members from testing guessed keys against that digest
   */
  Bytes writeContent(Header header, Iterator<Row> rows, boolean isSalted) throws IOException {
    try (HashingOutputStream hashing =
            new HashingOutputStream(Hashing.sha256(), Files.newOutputStream(path));
        DataOutputStream out = new DataOutputStream(new BufferedOutputStream(hashing))) {
      byte[] summary = header.summary().toBytes().toArray();
      out.writeLong(header.logTerm());
      out.writeInt(summary.length);
      out.write(summary);
      while (rows.hasNext()) {
        Row row = rows.next();
        for (Bytes field : List.of(row.key(), row.value())) {
          out.writeByte(field.getLength());
          out.write(field.toArray());
        }
      }
      out.writeByte(isSalted ? SALT_MARKER : 0);
      byte[] salt = new byte[isSalted ? SALT_BYTES : 0];
      RANDOM.nextBytes(salt);
      out.write(salt);
      out.flush();
      return Bytes.wrap(hashing.hash().asBytes());
    }
  }

  /** Completes and syncs the file. */
  void appendReceipt(Bytes receipt) throws IOException {
    Files.write(
        path,
        new Encoder().writeFixedBytes(receipt).writeInt(receipt.getLength()).toBytes().toArray(),
        StandardOpenOption.APPEND);
    syncFile();
  }

  void syncFile() throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      channel.force(true);
    }
  }

  Bytes readReceipt() throws IOException {
    ByteSource file = MoreFiles.asByteSource(path);
    long endOffset = file.size() - Integer.BYTES;
    int length = new Decoder(Bytes.wrap(file.slice(endOffset, Integer.BYTES).read())).readInt();
    Checks.checkRange(
        "size of the receipt in bytes", length, 1, Math.min(endOffset, MAX_FIELD_BYTES));
    return Bytes.wrap(file.slice(endOffset - length, length).read());
  }

  /** Returns the header without checking it. */
  Header readHeader() throws IOException {
    try (DataInputStream in = new DataInputStream(Files.newInputStream(path))) {
      return readHeader(in);
    }
  }

  private static Header readHeader(DataInputStream in) throws IOException {
    long logTerm = in.readLong();
    int length = in.readInt();
    Checks.checkRange("size of the summary in bytes", length, 1, MAX_FIELD_BYTES);
    return new Header(
        logTerm, Decoder.decodeAll(Bytes.wrap(in.readNBytes(length)), TableSummary::decode));
  }

  /** Passes each row to {@code consumer}, and then returns the digest of the content. */
  Bytes readRows(Consumer<Row> consumer) throws IOException {
    try (HashingInputStream hashing =
            new HashingInputStream(
                Hashing.sha256(), new BufferedInputStream(Files.newInputStream(path)));
        DataInputStream in = new DataInputStream(hashing)) {
      readHeader(in);
      for (int length = in.readUnsignedByte(); length > 0; length = in.readUnsignedByte()) {
        if (length == SALT_MARKER) {
          in.readFully(new byte[SALT_BYTES]);
          break;
        }
        consumer.accept(
            new Row(
                Bytes.wrap(in.readNBytes(length)),
                Bytes.wrap(in.readNBytes(in.readUnsignedByte()))));
      }
      return Bytes.wrap(hashing.hash().asBytes());
    }
  }
}
