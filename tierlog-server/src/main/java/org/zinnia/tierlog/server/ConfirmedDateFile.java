package org.zinnia.tierlog.server;

import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.service.ClockMonitor;

/**
 * The file in which an operator states today's date, after an outage of more than {@link
 * ClockMonitor#MAX_UNCONFIRMED_OUTAGE}. It needs no restart, which would void a recovery plan.
 */
public final class ConfirmedDateFile {
  public static final String NAME = "confirmed-date";

  private static final Logger LOGGER = System.getLogger(ReplicaServer.class.getName());
  private static final int POLL_INTERVAL_MS = 1000;

  private final Path file;
  private String loggedFailure = "";

  ConfirmedDateFile(Path dataDirectory) {
    this.file = dataDirectory.resolve(NAME);
  }

  /** Passes the file's date to the replica, until the thread is interrupted. */
  void watchFile(ProtocolThread protocol) throws InterruptedException {
    LocalDate previousDate = null;
    while (true) {
      LocalDate date = readDate();
      if (!Objects.equals(date, previousDate)) {
        protocol.queueEvent(replica -> replica.getClockMonitor().confirmDate(date));
        previousDate = date;
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  private @Nullable LocalDate readDate() {
    try {
      return Files.exists(file)
          ? LocalDate.parse(Files.readString(file).replace("\uFEFF", "").strip())
          : null;
    } catch (IOException | DateTimeParseException e) {
      if (!loggedFailure.equals(e.toString())) {
        loggedFailure = e.toString();
        LOGGER.log(Level.WARNING, "cannot read a date as YYYY-MM-DD from " + file + ": " + e);
      }
      return null;
    }
  }
}
