package org.zinnia.tierlog.client;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.zinnia.tierlog.protocol.SmallFiles;

/** A file that a third party can verify from the genesis alone. Reading it verifies nothing. */
public sealed interface ProofFile permits ReceiptFile, EvidenceFile, QueryFile {
  /**
   * Reads a file of any kind, as its {@code format} field says.
   *
   * @throws IllegalArgumentException if it is malformed; the message names the file and the field
   */
  static ProofFile read(Path file) throws IOException {
    return ProofJson.readFile(
        file,
        "receipt or evidence file",
        root -> {
          String format = root.path("format").asString("");
          if (format.startsWith(QueryFile.FORMAT_PREFIX)) {
            return QueryFile.parseTree(root);
          }
          return format.startsWith(EvidenceFile.FORMAT_PREFIX)
              ? EvidenceFile.parseTree(root)
              : ReceiptFile.parseTree(root);
        });
  }

  String formatJson();

  /** Creates or replaces the file, atomically and durably. */
  default void write(Path file) throws IOException {
    SmallFiles.replaceFile(file, formatJson().getBytes(StandardCharsets.UTF_8));
  }
}
