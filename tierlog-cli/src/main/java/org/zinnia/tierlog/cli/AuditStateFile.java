package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.replica.audit.AuditState;
import org.zinnia.tierlog.replica.audit.Auditor;

/** The file in which an audit records its progress, and from which the next one continues. */
final class AuditStateFile {
  private static final long SAVE_INTERVAL_NS = TimeUnit.MINUTES.toNanos(1);

  private final Path file;
  private final Auditor auditor;
  private long lastSaveNs = System.nanoTime();

  /** Resumes {@code auditor} from {@code file} if that exists. */
  AuditStateFile(Path file, Auditor auditor) throws IOException {
    this.file = file;
    this.auditor = auditor;
    if (Files.exists(file)) {
      try {
        auditor.resumeFrom(AuditState.parse(Bytes.wrap(Files.readAllBytes(file))));
      } catch (DecodeException | IllegalArgumentException e) {
        throw new IllegalArgumentException("cannot resume from " + file + ": " + e.getMessage(), e);
      }
    }
  }

  void saveIfDue() {
    if (System.nanoTime() - lastSaveNs >= SAVE_INTERVAL_NS) {
      saveState();
    }
  }

  void saveState() {
    AuditState state = auditor.getLastState();
    if (state == null) {
      return;
    }
    try {
      SmallFiles.replaceFile(file, state.toBytes().toArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    lastSaveNs = System.nanoTime();
  }
}
