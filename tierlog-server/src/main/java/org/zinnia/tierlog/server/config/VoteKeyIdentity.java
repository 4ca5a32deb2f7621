package org.zinnia.tierlog.server.config;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.zinnia.tierlog.protocol.SmallFiles;

/**
 * Distinguishes a vote key's file from its copies, by its inode and creation time. When the file is
 * replaced by another encoding of the key, a record beside it maps the new identity to the first.
 */
public final class VoteKeyIdentity {
  private static final int BYTES = 2 * Long.BYTES;

  private VoteKeyIdentity() {}

  /** Returns the identity of {@code keyFile}, or of the original file that it has replaced. */
  public static byte[] readIdentity(Path keyFile) throws IOException {
    byte[] current = MarkFile.encodeIdentity(keyFile);
    Path recordFile = resolveRecord(keyFile);
    if (!Files.isReadable(recordFile) || Files.size(recordFile) != 2 * BYTES) {
      return current;
    }
    byte[] record = Files.readAllBytes(recordFile);
    return Arrays.equals(current, 0, BYTES, record, 0, BYTES)
        ? Arrays.copyOfRange(record, BYTES, 2 * BYTES)
        : current;
  }

  /**
   * Makes {@code keyFile}, but no copy of it, keep the {@code identity} of the file it replaced.
   */
  public static void inheritIdentity(Path keyFile, byte[] identity) throws IOException {
    Path recordFile = resolveRecord(keyFile);
    SmallFiles.replaceFile(
        recordFile,
        ByteBuffer.allocate(2 * BYTES).put(MarkFile.encodeIdentity(keyFile)).put(identity).array());
    Files.setOwner(recordFile, Files.getOwner(keyFile));
  }

  private static Path resolveRecord(Path keyFile) {
    return keyFile.resolveSibling(keyFile.getFileName() + ".identity");
  }
}
