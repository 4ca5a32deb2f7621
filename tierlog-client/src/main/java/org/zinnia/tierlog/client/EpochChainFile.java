package org.zinnia.tierlog.client;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;

/**
 * The epoch boundaries that a directory of receipts shares: one line for each epoch, with its
 * boundary's order certificate in hexadecimal. The file only grows, and needs no trust, since
 * {@link ReceiptVerifier} checks each boundary. Several processes may append to it. Thread-safe.
 */
public final class EpochChainFile {
  /** A file lock excludes other processes, but fails if this one holds it already. */
  private static final Object APPEND_LOCK = new Object();

  private static final int MAX_FILE_BYTES = 256 << 20;
  private static final int CLUSTER_ID_DIGITS = 16;

  private final Path path;

  /** The lines that have been read. */
  private final List<OrderCertificate> boundaries = new ArrayList<>();

  /** The boundaries that the file is known to start with, durably. */
  private List<OrderCertificate> stored = List.of();

  public EpochChainFile(Path path) {
    this.path = path;
  }

  /** Returns the usual path of a cluster's chain, which is in the directory of its receipts. */
  public static Path resolvePath(Path receiptDirectory, Hash clusterId) {
    return receiptDirectory.resolve(
        "epochs-" + clusterId.toHex().substring(0, CLUSTER_ID_DIGITS) + ".chain");
  }

  /**
   * Makes sure that the file durably holds a verified receipt's boundaries, and returns it without
   * them. If the file is damaged, or has those of a log that a recovery plan has discarded, the
   * result is self-contained.
   */
  public synchronized ReceiptFile compactReceipt(Receipt receipt) throws IOException {
    List<OrderCertificate> required = receipt.getBoundaries();
    if (stored.size() < required.size() || !stored.subList(0, required.size()).equals(required)) {
      synchronized (APPEND_LOCK) {
        if (!tryAppendMissingLines(required)) {
          return receipt.toFile();
        }
      }
      stored = required;
    }
    return receipt.toFile().withBoundaries(List.of());
  }

  /**
   * Returns the self-contained form of a receipt. It reads the file only if that needs it.
   *
   * @throws IllegalArgumentException if the file is missing, malformed or too short
   */
  public synchronized ReceiptFile expandReceipt(ReceiptFile receipt) throws IOException {
    long epoch = receipt.getEpoch();
    if (!receipt.epochBoundaries().isEmpty()) {
      return receipt;
    }
    if (boundaries.size() < epoch && Files.exists(path)) {
      readLines(epoch);
    }
    Checks.checkArgument(
        boundaries.size() >= epoch,
        "receipt %s needs %d epoch boundaries, but epoch chain %s %s",
        receipt.id(),
        epoch,
        path,
        Files.exists(path) ? "has " + boundaries.size() : "does not exist");
    return receipt.withBoundaries(boundaries.subList(0, (int) epoch));
  }

  /**
   * Returns all boundaries of a chain file, unverified.
   *
   * @throws IllegalArgumentException if it is malformed
   */
  public static List<OrderCertificate> readBoundaries(Path path) throws IOException {
    EpochChainFile file = new EpochChainFile(path);
    file.readLines(Long.MAX_VALUE);
    return List.copyOf(file.boundaries);
  }

  /** Creates or replaces, atomically and durably, a chain file to which no process appends. */
  public static void replaceBoundaries(Path path, List<OrderCertificate> boundaries)
      throws IOException {
    SmallFiles.replaceFile(path, formatLines(boundaries.stream()));
  }

  /** Returns the line of one boundary, with its line feed. */
  public static String formatLine(OrderCertificate boundary) {
    return boundary.toBytes().toHex() + "\n";
  }

  private static byte[] formatLines(Stream<OrderCertificate> boundaries) {
    return boundaries
        .map(EpochChainFile::formatLine)
        .collect(Collectors.joining())
        .getBytes(StandardCharsets.US_ASCII);
  }

  private void readLines(long maxCount) throws IOException {
    // Closing this descriptor would release the file lock of another instance in this process.
    synchronized (APPEND_LOCK) {
      SmallFiles.readText(path, "epoch chain", MAX_FILE_BYTES)
          .lines()
          .filter(line -> !line.isBlank())
          .limit(maxCount)
          .skip(boundaries.size())
          .forEachOrdered(this::addBoundary);
    }
  }

  private void addBoundary(String line) {
    try {
      boundaries.add(parseLine(line));
    } catch (DecodeException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "epoch chain %s, boundary %d: %s".formatted(path, boundaries.size(), e.getMessage()), e);
    }
  }

  private static OrderCertificate parseLine(String line) {
    return Decoder.decodeAll(Bytes.parseHex(line.strip()), OrderCertificate::decode);
  }

  /** Replicas may have different certificates of one boundary. */
  private static boolean hasSameCheckpoint(String line, OrderCertificate boundary) {
    try {
      return parseLine(line).checkpoint().equals(boundary.checkpoint());
    } catch (DecodeException | IllegalArgumentException _) {
      return false;
    }
  }

  /**
   * Returns false if a line is not the required boundary. It reads through the locked channel,
   * since closing another descriptor would release the lock.
   */
  private boolean tryAppendMissingLines(List<OrderCertificate> required) throws IOException {
    try (FileChannel channel =
            FileChannel.open(
                path,
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE);
        FileLock _ = channel.lock()) {
      String text =
          new String(Channels.newInputStream(channel).readAllBytes(), StandardCharsets.ISO_8859_1);
      // A crash may have left part of a line.
      String completeLines = text.substring(0, text.lastIndexOf('\n') + 1);
      List<String> lines =
          completeLines.lines().filter(line -> !line.isBlank()).limit(required.size()).toList();
      if (!IntStream.range(0, lines.size())
          .allMatch(index -> hasSameCheckpoint(lines.get(index), required.get(index)))) {
        return false;
      }

      channel.truncate(completeLines.length());
      Channels.newOutputStream(channel).write(formatLines(required.stream().skip(lines.size())));
      channel.force(true);
    }
    SmallFiles.syncParentDirectory(path);
    return true;
  }
}
