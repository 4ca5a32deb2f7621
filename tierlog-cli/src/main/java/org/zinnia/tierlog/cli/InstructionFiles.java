package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** Reads files that hold the raw bytes of an instruction or of a part of one. */
final class InstructionFiles {
  private InstructionFiles() {}

  static Bytes readFile(Path file) throws IOException {
    return Bytes.wrap(SmallFiles.readBytes(file, "instruction file", Limits.MAX_INSTRUCTION_BYTES));
  }

  /** Parses the value of {@code option}, in which white space may separate fields. */
  static Bytes parseHex(String option, String text) {
    String digits = text.replaceAll("\\s", "");
    Checks.checkArgument(
        digits.length() % 2 == 0 && digits.matches("\\p{XDigit}*"),
        "%s is \"%s\", expected an even number of hexadecimal digits",
        option,
        text);
    return Bytes.parseHex(digits);
  }
}
