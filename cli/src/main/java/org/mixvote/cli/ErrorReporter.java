package org.mixvote.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.node.directory.MissingOptionException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns an exception into one line and an exit status. Only a defect prints a stack trace. */
public final class ErrorReporter {
  private ErrorReporter() {}

  static int reportParseError(ParameterException exception) {
    CommandLine command = exception.getCommandLine();
    if (!command.getSubcommands().isEmpty()) {
      command.usage(command.getErr());
    }
    int exitStatus = reportWrongUsage(command, describeFailure(exception));
    UnmatchedArgumentException.printSuggestions(exception, command.getErr());
    return exitStatus;
  }

  static int reportExecutionError(Exception exception, CommandLine command, ParseResult parsed) {
    Throwable failure = unwrapFailure(exception);
    String message = describeFailure(failure);
    if (failure instanceof UsageException || failure instanceof MissingOptionException) {
      return reportWrongUsage(command, message);
    }
    command.getErr().println("error: " + message);
    if (!isExpectedFailure(failure)) {
      failure.printStackTrace(command.getErr());
    }
    if (parsed.originalArgs().contains(OutputOptions.JSON_OPTION)) {
      command.getOut().println(OutputOptions.formatJson(Map.of("error", message)));
    }
    return ExitStatus.FAILURE;
  }

  /** Returns a single line without control characters, which input could otherwise inject. */
  public static String describeFailure(Throwable exception) {
    Throwable failure = unwrapFailure(exception);
    String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    String cause =
        switch (failure) {
          case NoSuchFileException missing when missing.getReason() == null ->
              ": no such file or directory";
          case FileAlreadyExistsException existing when existing.getReason() == null ->
              ": already exists, and is not overwritten";
          case AccessDeniedException _ -> ": permission denied";
          case NotDirectoryException _ -> ": not a directory";
          default -> "";
        };
    return (message + cause).replaceAll("\\p{Cc}+", " ");
  }

  private static int reportWrongUsage(CommandLine command, String message) {
    String name = command.getCommandSpec().qualifiedName();
    command.getErr().println("error: %s (see '%s --help')".formatted(message, name));
    return ExitStatus.WRONG_USAGE;
  }

  private static Throwable unwrapFailure(Throwable failure) {
    boolean isWrapper =
        failure instanceof UncheckedIOException
            || failure instanceof CompletionException
            || failure instanceof ExecutionException;
    Throwable cause = failure.getCause();
    return isWrapper && cause != null ? unwrapFailure(cause) : failure;
  }

  private static boolean isExpectedFailure(Throwable failure) {
    return failure instanceof IOException
        || failure instanceof TimeoutException
        || failure instanceof MalformedDataException
        || failure instanceof VerificationException;
  }
}
