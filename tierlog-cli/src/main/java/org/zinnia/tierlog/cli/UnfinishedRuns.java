package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.RetryToken;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/**
 * The runs of {@code submit} that have sent certain instructions, and have not reported a final
 * result. Each has a file, so that a caller who repeats the command after a timeout or a crash does
 * not pay twice.
 */
final class UnfinishedRuns {
  private static final int MAX_FILE_BYTES = 256;

  private final Path directory;
  private final String namePrefix;
  private final String expiryOption;

  /** {@code transfer} is null if the instructions are from files. */
  UnfinishedRuns(
      Path lockFile, Hash clusterId, List<Bytes> instructions, @Nullable Transfer transfer) {
    this.directory = Path.of(lockFile + ".unfinished");
    this.expiryOption =
        transfer == null || transfer.expiresAtMs() == Transfer.NO_EXPIRY
            ? ""
            : " --expires-at " + Instant.ofEpochMilli(transfer.expiresAtMs());
    // A script may compute a new expiry for each attempt.
    List<Bytes> identity =
        transfer == null
            ? instructions
            : List.of(
                new Transfer(
                        transfer.payer(),
                        transfer.payee(),
                        transfer.amount(),
                        transfer.attachment())
                    .toBytes());
    Encoder encoder = new Encoder().write(clusterId);
    identity.forEach(instruction -> encoder.write(Hash.compute(instruction)));
    this.namePrefix = Hash.compute(encoder.toBytes()).toHex() + "-";
  }

  /**
   * Refuses a new run while one that has ended lacks a result. Only the caller knows whether it
   * means the same payment or another.
   */
  void checkNoneEnded(StreamLock lock) throws IOException {
    Files.createDirectories(directory);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, namePrefix + "*")) {
      for (Path file : files) {
        long writerId =
            Long.parseUnsignedLong(
                file.getFileName().toString().substring(namePrefix.length()), 16);
        // A run deletes its file before it releases its lock.
        if (!lock.isWriterRunning(writerId) && Files.exists(file)) {
          throw new IllegalStateException(
              "nothing was submitted: an earlier run with the same instructions ended without a result, and may have paid. Finish it with %s, or submit them a second time with a new --token-file. Its record is %s"
                  .formatted(SmallFiles.readText(file, "record", MAX_FILE_BYTES), file));
        }
      }
    }
  }

  /** Records a run durably, before it sends anything. */
  void addRun(StreamLock lock, RetryToken token) throws IOException {
    lock.lockWriter(token.writerId());
    SmallFiles.syncParentDirectory(directory);
    SmallFiles.replaceFile(
        resolveFile(token), ("--retry " + token + expiryOption).getBytes(StandardCharsets.UTF_8));
  }

  void removeRun(RetryToken token) throws IOException {
    Files.deleteIfExists(resolveFile(token));
  }

  private Path resolveFile(RetryToken token) {
    return directory.resolve(namePrefix + Long.toHexString(token.writerId()));
  }
}
