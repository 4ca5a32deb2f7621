package org.zinnia.tierlog.guide;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Path;
import org.zinnia.tierlog.cli.Tierlog;
import org.zinnia.tierlog.protocol.crypto.Passphrase;

/**
 * Runs a shell's {@code tierlog} commands in this JVM. The banks repeat about 50 of them, and
 * starting a JVM for each takes minutes on two cores.
 */
final class CommandInterceptor {
  private static final String MARKER = "intercepted";

  /** Prints the marker and the arguments, separated by tabs, and then reads the exit code. */
  static final String SHELL_FUNCTION =
      """
      tierlog() { local IFS=$'\\t' code; echo "%s$IFS$*"; read -r code; return "$code"; }
      """
          .formatted(MARKER);

  private CommandInterceptor() {}

  /** Serves {@code shell} until it exits, and returns its output and that of its commands. */
  static String readOutput(Process shell, Path workingDirectory, Path passphraseFile)
      throws IOException {
    StringWriter text = new StringWriter();
    PrintWriter output = new PrintWriter(text);
    try (BufferedReader lines = shell.inputReader();
        Writer exitCodes = shell.outputWriter()) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        if (line.startsWith(MARKER + "\t")) {
          String[] arguments = line.substring(MARKER.length() + 1).split("\t", -1);
          int exitCode =
              ScopedValue.where(Passphrase.FILE, passphraseFile.toString())
                  .call(
                      () ->
                          Tierlog.createCommandLine()
                              .registerConverter(Path.class, workingDirectory::resolve)
                              .setOut(output)
                              .setErr(output)
                              .execute(arguments));
          exitCodes.append(exitCode + "\n").flush();
        } else {
          output.println(line);
        }
      }
    }
    return text.toString();
  }
}
