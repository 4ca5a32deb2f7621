package org.zinnia.tierlog.cli;

import com.google.common.base.Throwables;
import java.io.FileNotFoundException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.zinnia.tierlog.protocol.PrintableText;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * Turns an exception into a message on standard error and an exit code. An {@link
 * IllegalArgumentException}, a {@link DecodeException} and an unusable path are invalid input;
 * anything else is a failure. The environment variable {@code TIERLOG_DEBUG} adds the stack trace.
 */
final class ErrorReporter implements IParameterExceptionHandler, IExecutionExceptionHandler {
  /** What the JVM puts into an argument for bytes that it cannot decode. */
  private static final String REPLACEMENT_CHARACTER = "\uFFFD";

  private record Report(int exitCode, String message) {}

  @Override
  public int handleParseException(ParameterException exception, String[] arguments) {
    CommandLine command = exception.getCommandLine();
    PrintWriter err = command.getErr();
    err.println(PrintableText.escapeMessage("tierlog: " + exception.getMessage()));
    if (!command.getSubcommands().isEmpty()) {
      command.usage(err);
    } else if (!UnmatchedArgumentException.printSuggestions(exception, err)) {
      err.println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for the options.");
    }
    return ExitCodes.INVALID_INPUT;
  }

  @Override
  public int handleExecutionException(
      Exception exception, CommandLine command, ParseResult result) {
    Report report = createReport(unwrapException(exception));
    command.getErr().println("tierlog: " + PrintableText.escapeMessage(report.message()));
    if (System.getenv("TIERLOG_DEBUG") != null) {
      command
          .getErr()
          .println(
              PrintableText.escapeMessage(
                  Throwables.getStackTraceAsString(exception).stripTrailing()));
    }
    return report.exitCode();
  }

  /** Runs the command, which has failed if standard output lacks a part of its result. */
  int executeCommand(ParseResult result) {
    CommandLine command = result.asCommandLineList().getLast();
    if (result.originalArgs().stream()
        .anyMatch(argument -> argument.contains(REPLACEMENT_CHARACTER))) {
      throw new ParameterException(
          command, "an argument is not valid text in this locale; set LC_ALL=C.UTF-8");
    }
    int exitCode = new CommandLine.RunLast().execute(result);
    if (!Output.hasWriteFailed(command.getOut())) {
      return exitCode;
    }
    command
        .getErr()
        .println("tierlog: cannot write to standard output, so the result is incomplete");
    return ExitCodes.FAILURE;
  }

  static Throwable findRootCause(Throwable exception) {
    return exception.getCause() == null ? exception : findRootCause(exception.getCause());
  }

  private static Throwable unwrapException(Throwable exception) {
    boolean isWrapper =
        exception instanceof UncheckedIOException
            || exception instanceof CompletionException
            || exception instanceof ExecutionException;
    Throwable cause = exception.getCause();
    return isWrapper && cause != null ? unwrapException(cause) : exception;
  }

  private static Report createReport(Throwable exception) {
    String message = exception.getMessage() == null ? exception.toString() : exception.getMessage();
    return switch (exception) {
      case NoSuchFileException _ -> reportInvalidInput(message + ": no such file or directory");
      case NotDirectoryException _ -> reportInvalidInput(message + ": not a directory");
      case AccessDeniedException _ -> reportInvalidInput(message + ": permission denied");
      case FileAlreadyExistsException _ -> reportInvalidInput(message + ": already exists");
      case DecodeException _, FileNotFoundException _ -> reportInvalidInput(message);
      case IllegalArgumentException _ -> reportInvalidInput(message);
      default -> new Report(ExitCodes.FAILURE, message);
    };
  }

  private static Report reportInvalidInput(String message) {
    return new Report(ExitCodes.INVALID_INPUT, message);
  }
}
