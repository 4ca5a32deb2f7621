package org.zinnia.tierlog.server;

import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.service.ClockMonitor;

/**
 * The file in which an operator vouches for the clock: with today's date after an outage of more
 * than {@link ClockMonitor#MAX_UNCONFIRMED_OUTAGE}, or with the current time after that or a step.
 * It needs no restart, which would void a recovery plan.
 */
public final class ConfirmedDateFile {
  public static final String NAME = "confirmed-date";

  private static final Logger LOGGER = System.getLogger(ReplicaServer.class.getName());
  private static final int POLL_INTERVAL_MS = 1000;

  private final Path file;

  /** The content at the start. Its age is unknown, so a time in it confirms nothing. */
  private final @Nullable Content initialContent;

  private String loggedFailure = "";

  private record Content(FileTime modifiedTime, String text) {}

  ConfirmedDateFile(Path dataDirectory) {
    this.file = dataDirectory.resolve(NAME);
    this.initialContent = readContent();
  }

  /** Passes each new content to the replica, until the thread is interrupted. */
  void watchFile(ProtocolThread protocol) throws InterruptedException {
    Content previousContent = null;
    while (true) {
      Content content = readContent();
      if (!Objects.equals(content, previousContent)) {
        protocol.queueEvent(replica -> applyContent(content, replica.getClockMonitor()));
        previousContent = content;
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  private void applyContent(@Nullable Content content, ClockMonitor monitor) {
    monitor.confirmDate(null);
    if (content == null) {
      return;
    }
    try {
      if (!content.text().contains(":")) {
        monitor.confirmDate(LocalDate.parse(content.text()));
      } else if (content.equals(initialContent)) {
        LOGGER.log(Level.INFO, "ignoring the time in " + file + ": it predates this process");
      } else if (!monitor.confirmTime(
          OffsetDateTime.parse(content.text()).toInstant().toEpochMilli())) {
        LOGGER.log(
            Level.WARNING,
            "ignoring the time in %s: it is over %d s from this host's clock"
                .formatted(file, ClockMonitor.MAX_DRIFT_MS / 1000));
      }
    } catch (DateTimeParseException | ArithmeticException e) {
      LOGGER.log(
          Level.WARNING,
          "cannot read a date as YYYY-MM-DD or a time as YYYY-MM-DDThh:mmZ from %s: %s"
              .formatted(file, e));
    }
  }

  private @Nullable Content readContent() {
    try {
      return Files.exists(file)
          ? new Content(
              Files.getLastModifiedTime(file), Files.readString(file).replace("\uFEFF", "").strip())
          : null;
    } catch (IOException e) {
      if (!loggedFailure.equals(e.toString())) {
        loggedFailure = e.toString();
        LOGGER.log(Level.WARNING, "cannot read " + file + ": " + e);
      }
      return null;
    }
  }
}
