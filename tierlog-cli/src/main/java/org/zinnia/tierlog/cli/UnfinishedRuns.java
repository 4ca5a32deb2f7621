package org.zinnia.tierlog.cli;

import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.RetryToken;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/**
 * The runs of {@code submit} that have sent certain instructions, and have not reported a final
 * result. Each has a file, so that a caller who repeats the command after a timeout or a crash does
 * not pay twice.
 */
final class UnfinishedRuns implements Closeable {

  /** A rotation deletes the one beside the key, and a rerun may have other receipts. */
  private final List<Path> directories;

  /**
   * A plain run locks the byte {@link #lockPosition} of each directory's lock file until it ends.
   */
  private final List<FileChannel> lockFiles = new ArrayList<>();

  private final long lockPosition;
  private final int member;
  private final String namePrefix;
  private final String expiryOption;

  /** {@code fromOptions} is null if the instructions are from files. */
  UnfinishedRuns(
      Path lockFile,
      Path receiptDirectory,
      Hash clusterId,
      int member,
      List<Bytes> instructions,
      @Nullable Encodable fromOptions) {
    this.directories =
        List.of(Path.of(lockFile + ".unfinished"), receiptDirectory.resolve(".unfinished"));
    Expiring expiring = splitExpiry(fromOptions);
    this.expiryOption =
        expiring == null || expiring.expiresAtMs == Transfer.NO_EXPIRY
            ? ""
            : " --expires-at " + Instant.ofEpochMilli(expiring.expiresAtMs);
    // A script may compute a new expiry for each attempt.
    List<Bytes> identity =
        expiring == null ? instructions : List.of(expiring.withoutExpiry.toBytes());
    Encoder encoder = new Encoder().write(clusterId);
    identity.forEach(instruction -> encoder.write(Hash.compute(instruction)));
    Hash digest = Hash.compute(encoder.toBytes());
    this.namePrefix = digest.toHex() + "-";
    this.member = member;
    this.lockPosition = (digest.word0() >>> 2) + member;
  }

  private record Expiring(long expiresAtMs, Encodable withoutExpiry) {}

  /** Returns null for an instruction that cannot have an expiry. */
  private static @Nullable Expiring splitExpiry(@Nullable Encodable instruction) {
    return switch (instruction) {
      case Transfer plain ->
          new Expiring(
              plain.expiresAtMs(),
              new Transfer(plain.payer(), plain.payee(), plain.amount(), plain.attachment()));
      case LedgerInstruction.LinkedTransfers linked ->
          new Expiring(
              linked.expiresAtMs(),
              new LedgerInstruction.LinkedTransfers(Transfer.NO_EXPIRY, linked.legs()));
      case LedgerInstruction.Reserve reserve ->
          new Expiring(
              reserve.expiresAtMs(),
              new LedgerInstruction.Reserve(Transfer.NO_EXPIRY, reserve.legs()));
      case null, default -> null;
    };
  }

  /**
   * Refuses a new run while an equal one of the member is running, or has ended without a result.
   * Only the caller knows whether it means the same payment or another.
   */
  void excludeEqualRuns() throws IOException {
    for (Path directory : directories) {
      lockFiles.add(
          FileChannel.open(
              Files.createDirectories(directory).resolve("lock"),
              StandardOpenOption.CREATE,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE));
      Checks.checkState(
          tryLock(lockFiles.getLast()),
          "nothing was submitted: an earlier run with the same instructions is still running, and may pay. Wait for its result, or submit them a second time with a new --token-file");
      checkDirectory(directory);
    }
  }

  private void checkDirectory(Path directory) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, namePrefix + "*")) {
      for (Path file : files) {
        String options = readOptions(file);
        if (options.startsWith("--retry " + member + ":")) {
          throw new IllegalStateException(
              "nothing was submitted: an earlier run with the same instructions ended without a result, and may have paid. Finish it with %s, in place of any other expiry, or submit them a second time with a new --token-file. Its record is %s"
                  .formatted(options, file));
        }
      }
    }
  }

  /** Returns "" if a retry, or the run of another member, has deleted {@code file} meanwhile. */
  private static String readOptions(Path file) throws IOException {
    try {
      return Files.readAllLines(file).getFirst();
    } catch (NoSuchFileException _) {
      return "";
    }
  }

  /** Records a run durably, before it sends anything. */
  void addRun(RetryToken token) throws IOException {

    // The first line has the options that finish the run, and each other one a directory.
    String record =
        directories.stream()
            .map(directory -> "\n" + directory.toUri())
            .collect(Collectors.joining("", "--retry " + token + expiryOption, ""));
    for (Path directory : directories) {
      SmallFiles.syncParentDirectory(directory);
      SmallFiles.replaceFile(
          resolveFile(directory, token), record.getBytes(StandardCharsets.UTF_8));
    }
  }

  String formatAdvice(RetryToken token) {
    return "If interrupted, repeat the command"
        + (expiryOption.isEmpty() ? "" : ", keeping" + expiryOption + ",")
        + " with --retry "
        + token;
  }

  /**
   * Deletes each copy of the record, also in a directory that only the first run used. The one
   * beside the key goes last.
   */
  void removeRun(RetryToken token) throws IOException {
    for (Path directory : directories) {
      Path file = resolveFile(directory, token);
      if (Files.exists(file)) {
        for (String other : Files.readAllLines(file).stream().skip(1).toList().reversed()) {
          Files.deleteIfExists(resolveFile(Path.of(URI.create(other)), token));
        }
        Files.deleteIfExists(file);
      }
    }
  }

  private Path resolveFile(Path directory, RetryToken token) {
    return directory.resolve(namePrefix + Long.toHexString(token.writerId()));
  }

  @Override
  public void close() throws IOException {
    for (FileChannel lockFile : lockFiles) {
      lockFile.close();
    }
  }

  private boolean tryLock(FileChannel lockFile) throws IOException {
    try {
      return lockFile.tryLock(lockPosition, 1, false) != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }
}
