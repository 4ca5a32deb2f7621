package org.zinnia.tierlog.storage;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;

/**
 * Keeps the certificate of a follower's last block. It changes with every block, so the file is
 * overwritten in place and never synced. Thread-safe.
 */
final class TipCertificateFile {
  private static final String FILE_NAME = "tip-certificate";

  private final Disk disk;
  private final AtomicReference<@Nullable QuorumCertificate> unwritten = new AtomicReference<>();

  TipCertificateFile(Disk disk) {
    this.disk = disk;
  }

  /** Returns null if the file is missing or torn. */
  @Nullable QuorumCertificate readCertificate() {
    Frame frame = Frame.readHeader(disk, FILE_NAME, 0, 0, 0);
    Bytes payload = frame == null ? null : frame.readPayload(disk, FILE_NAME, 0);
    return payload == null ? null : Decoder.decodeAll(payload, QuorumCertificate::decode);
  }

  void replaceCertificate(QuorumCertificate certificate) {
    unwritten.set(certificate);
  }

  /** Writes the last replacement. One thread at a time calls it. */
  void writeFile() {
    QuorumCertificate certificate = unwritten.getAndSet(null);
    if (certificate != null) {
      try (DiskFile file = disk.openFile(FILE_NAME)) {
        file.write(0, Frame.encode(0, _ -> {}, List.of(certificate.toBytes())));
      }
    }
  }
}
