package org.zinnia.tierlog.cli;

import java.io.PrintWriter;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.zinnia.tierlog.protocol.PrintableText;
import org.zinnia.tierlog.protocol.json.Json;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * A mixin ({@code @Mixin Output output}) that adds {@code --json} to a command. Standard output
 * carries only the result, so that it is one JSON document; progress goes to standard error.
 */
public final class Output {
  private static final long PROGRESS_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

  private long lastProgressNs = System.nanoTime();

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(names = "--json", description = "Print the result as one JSON document.")
  public boolean isJson;

  /** Prints {@code result} as JSON with snake_case fields, or else the text. */
  public void printResult(Object result, Supplier<String> text) {
    PrintWriter out = getOut();
    out.println(
        PrintableText.escapeDocument(
            isJson ? Json.formatDocument(result) : text.get().stripTrailing()));
    out.flush();
  }

  public void printProgress(String message) {
    PrintWriter err = command.commandLine().getErr();
    err.println(PrintableText.escapeDocument(message));
    err.flush();
  }

  /** Prints at most one message in 5 s, and none in a command that ends sooner. Thread-safe. */
  public synchronized void printPeriodicProgress(Supplier<String> message) {
    long nowNs = System.nanoTime();
    if (nowNs - lastProgressNs >= PROGRESS_INTERVAL_NS) {
      lastProgressNs = nowNs;
      printProgress(message.get());
    }
  }

  /** Flushes the command's standard output, and returns whether any write to it has failed. */
  public static boolean hasWriteFailed(PrintWriter out) {
    // System.out hides its errors from a writer that wraps it.
    return out.checkError() || System.out.checkError();
  }

  /** Returns standard output, for a result that is streamed. The caller flushes it. */
  public PrintWriter getOut() {
    return command.commandLine().getOut();
  }
}
