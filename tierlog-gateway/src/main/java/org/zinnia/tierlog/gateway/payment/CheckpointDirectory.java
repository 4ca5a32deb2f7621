package org.zinnia.tierlog.gateway.payment;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * A member's {@link CheckpointFile}s, each named by the log index of its digest. Several gateways
 * may share the directory.
 */
public final class CheckpointDirectory implements CheckpointSource {
  private static final String SUFFIX = ".checkpoint";
  private static final String DRAFT_SUFFIX = ".draft";

  /** The older one is still within the retention period, in case the newer one is damaged. */
  private static final int KEPT_FILE_COUNT = 2;

  private final Path directory;
  private final String prefix;

  /** Creates {@code directory} if it is missing. */
  public CheckpointDirectory(Path directory, Hash clusterId, int member) throws IOException {
    this.directory = Files.createDirectories(directory);
    Checks.checkArgument(
        Files.isWritable(directory), "the checkpoint directory %s is not writable", directory);
    this.prefix = clusterId.toHex().substring(0, 16) + "-member-" + member + "-";
  }

  /** Returns the checkpoints, newest first. */
  List<CheckpointFile> listFiles() throws IOException {
    return listNumbers(SUFFIX).stream()
        .map(index -> new CheckpointFile(resolvePath(index, SUFFIX)))
        .toList();
  }

  /**
   * Deletes any earlier draft, whose writer has ended or been replaced, and returns an unused name.
   */
  CheckpointFile createDraft() throws IOException {
    for (long number : listNumbers(DRAFT_SUFFIX)) {
      Files.deleteIfExists(resolvePath(number, DRAFT_SUFFIX));
    }
    return new CheckpointFile(
        resolvePath(ThreadLocalRandom.current().nextLong(1L << 56), DRAFT_SUFFIX));
  }

  void publishDraft(CheckpointFile draft, long index) throws IOException {
    SmallFiles.syncParentDirectory(
        Files.move(draft.path(), resolvePath(index, SUFFIX), StandardCopyOption.ATOMIC_MOVE));
    for (long older :
        listNumbers(SUFFIX).stream()
            .filter(other -> other <= index)
            .skip(KEPT_FILE_COUNT)
            .toList()) {
      Files.deleteIfExists(resolvePath(older, SUFFIX));
    }
  }

  /**
   * Gives a checkpoint that is proven unusable another name, so that it does not pass for the
   * newest one.
   */
  void setAside(CheckpointFile file) throws IOException {
    Files.move(file.path(), Path.of(file.path() + ".invalid"), StandardCopyOption.REPLACE_EXISTING);
  }

  /**
   * Sets aside the files above {@code index} that are not a later writer's, and would pass for
   * newer: those of terms before {@code logTerm}, and those beyond the log's end, which are from
   * before the cluster was formatted again.
   *
   * @param freshLogSize returns a size that covers everything that was ordered before its call
   */
  void setAsideDiscardedFiles(long logTerm, long index, LongSupplier freshLogSize)
      throws IOException {
    for (long other : listNumbers(SUFFIX)) {
      CheckpointFile file = new CheckpointFile(resolvePath(other, SUFFIX));
      if (other > index
          && (other >= freshLogSize.getAsLong() || file.readHeader().logTerm() < logTerm)) {
        setAside(file);
      }
    }
  }

  @Override
  public CheckpointSource.Page readPage(long offset) throws IOException {
    List<Long> indexes = listNumbers(SUFFIX);
    return indexes.isEmpty()
        ? NONE.readPage(offset)
        : new CheckpointSource.Page(
            indexes.getFirst(),
            Bytes.wrap(
                MoreFiles.asByteSource(resolvePath(indexes.getFirst(), SUFFIX))
                    .slice(offset, CheckpointSource.Page.MAX_BYTES)
                    .read()));
  }

  /** Copies the checkpoint of {@code source}, unless this directory has it. */
  void copyFrom(CheckpointSource source) throws IOException {
    CheckpointSource.Page page = source.readPage(0);
    long index = page.index();
    if (index < 0 || listNumbers(SUFFIX).contains(index)) {
      return;
    }
    CheckpointFile draft = createDraft();
    try (OutputStream out = Files.newOutputStream(draft.path())) {
      for (long offset = 0; !page.bytes().isEmpty(); ) {
        out.write(page.bytes().toArray());
        offset += page.bytes().getLength();
        page = source.readPage(offset);
        Checks.checkState(
            page.index() == index, "the writer has replaced its checkpoint during the copy");
      }
    }
    draft.syncFile();
    publishDraft(draft, index);
  }

  /** Returns the numbers in the names of the member's files with {@code suffix}, highest first. */
  private List<Long> listNumbers(String suffix) throws IOException {
    Pattern pattern =
        Pattern.compile(Pattern.quote(prefix) + "([0-9]{1,18})" + Pattern.quote(suffix));
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .map(path -> pattern.matcher(path.getFileName().toString()))
          .filter(Matcher::matches)
          .map(match -> Long.valueOf(match.group(1)))
          .sorted(Comparator.reverseOrder())
          .toList();
    }
  }

  private Path resolvePath(long number, String suffix) {
    return directory.resolve(prefix + number + suffix);
  }
}
