package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.server.transport.TrafficCounters;

/**
 * The file in which a lab replica publishes its status, which spares {@code lab status} a TLS
 * handshake with every replica. The replica overwrites it in place, because ext4 writes a file to
 * the disk when a rename replaces another; a hash reveals a torn read.
 */
public final class ReportFile {
  /** A replica rewrites the file at least this often. */
  public static final long REFRESH_INTERVAL_MS = 1000;

  private static final long MAX_AGE_MS = 5 * REFRESH_INTERVAL_MS;
  private static final int MAX_READ_ATTEMPTS = 3;
  private static final int MAX_BODY_BYTES = 1 << 16;

  /**
   * A report, the Unix time at which its replica last confirmed it, and what it had sent by then.
   */
  public record Content(long writtenAtMs, ReplicaReport report, TrafficCounters.Count sent) {
    boolean isFresh() {
      return System.currentTimeMillis() - writtenAtMs <= MAX_AGE_MS;
    }
  }

  private ReportFile() {}

  public static void writeContent(RandomAccessFile file, Content content) throws IOException {
    Bytes body =
        new Encoder()
            .writeLong(content.writtenAtMs())
            .write(content.report())
            .writeLong(content.sent().messageCount())
            .writeLong(content.sent().byteCount())
            .toBytes();
    file.seek(0);
    file.write(new Encoder().write(Hash.compute(body)).writeBytes(body).toBytes().toArray());
  }

  /** Returns nothing if the replica has not yet written a report. */
  public static Optional<Content> readContent(Path file) throws IOException {
    for (int attempt = 0; attempt < MAX_READ_ATTEMPTS; attempt++) {
      try {
        Decoder frame = new Decoder(Bytes.wrap(Files.readAllBytes(file)));
        Hash hash = Hash.decode(frame);
        Bytes body = frame.readBytes(MAX_BODY_BYTES);
        if (hash.equals(Hash.compute(body))) {
          return Optional.of(
              Decoder.decodeAll(
                  body,
                  in ->
                      new Content(
                          in.readLong(),
                          ReplicaReport.decode(in),
                          new TrafficCounters.Count(in.readLong(), in.readLong()))));
        }
      } catch (NoSuchFileException | DecodeException _) {
        return Optional.empty();
      }
    }
    return Optional.empty();
  }
}
