package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.EpochChainFile;
import org.zinnia.tierlog.client.Receipt;
import org.zinnia.tierlog.client.ReceiptFile;
import org.zinnia.tierlog.client.ReceiptVerifier;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/** Writes receipt files, and never replaces a file by one that proves less or something else. */
final class ReceiptWriter {
  private final ReceiptVerifier verifier;
  private final Map<Path, EpochChainFile> chains = new HashMap<>();

  ReceiptWriter(ReceiptVerifier verifier) {
    this.verifier = verifier;
  }

  /**
   * Writes {@code <member>-<stream>-<sequence><suffix>.json}, and returns its path. The name gets a
   * number if that file holds something else, as an identifier is unique only within one log.
   */
  Path addToDirectory(Path directory, String suffix, Receipt receipt, boolean isSelfContained)
      throws IOException {
    String name = receipt.getId().toString().replace(':', '-') + suffix;
    Path file = directory.resolve(name + ".json");
    for (int number = 2; !tryWriteFile(file, receipt, isSelfContained); number++) {
      file = directory.resolve(name + "." + number + ".json");
    }
    return file;
  }

  /** Returns false if {@code file} holds anything but a valid receipt of the same instruction. */
  boolean tryWriteFile(Path file, Receipt receipt, boolean isSelfContained) throws IOException {
    ReceiptFile content = receipt.toFile();
    EpochChainFile chain =
        chains.computeIfAbsent(
            EpochChainFile.resolvePath(file.resolveSibling(""), content.clusterId()),
            EpochChainFile::new);
    if (!isSelfContained) {
      ReceiptFile compact = chain.compactReceipt(receipt);
      // The chain may be damaged, or be that of an earlier log with the same genesis.
      if (verifyContent(compact, chain) != null) {
        content = compact;
      }
    }
    if (Files.exists(file) && Files.size(file) > 0) {
      ReceiptFile existingContent;
      try {
        existingContent = ReceiptFile.read(file);
      } catch (IllegalArgumentException _) {
        return false;
      }
      Receipt existing = verifyContent(existingContent, chain);
      if (existing == null
          || !existing.getEntry().equals(receipt.getEntry())
          || !existing.getRetryToken().equals(receipt.getRetryToken())) {
        return false;
      }
      if (existing.getOutcomeCode().isPresent() || receipt.getOutcomeCode().isEmpty()) {
        content = isSelfContained ? existing.toFile() : existingContent;
      } else if (!existingContent.epochBoundaries().isEmpty()) {
        content = receipt.toFile();
      }
    }
    content.write(file);
    return true;
  }

  private @Nullable Receipt verifyContent(ReceiptFile content, EpochChainFile chain)
      throws IOException {
    try {
      return verifier.verifyReceipt(chain.expandReceipt(content));
    } catch (IllegalArgumentException | InvalidProofException _) {
      return null;
    }
  }
}
