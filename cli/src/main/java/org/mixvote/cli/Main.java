package org.mixvote.cli;

import java.time.Clock;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import org.mixvote.cli.backup.BackupCommand;
import org.mixvote.cli.backup.RestoreCommand;
import org.mixvote.cli.benchmark.BenchmarkCommand;
import org.mixvote.cli.export.ExportCommand;
import org.mixvote.cli.key.KeyCommand;
import org.mixvote.cli.key.KeygenCommand;
import org.mixvote.cli.node.MixerCommand;
import org.mixvote.cli.node.PreflightCommand;
import org.mixvote.cli.node.ReplicaCommand;
import org.mixvote.cli.observer.ArchiveCommand;
import org.mixvote.cli.observer.AuditCommand;
import org.mixvote.cli.observer.EntryCommand;
import org.mixvote.cli.observer.StatusCommand;
import org.mixvote.cli.page.PageCommand;
import org.mixvote.cli.proposal.CancelCommand;
import org.mixvote.cli.proposal.ConfirmCloseCommand;
import org.mixvote.cli.proposal.ExtendEmbargoCommand;
import org.mixvote.cli.proposal.PostponeCommand;
import org.mixvote.cli.proposal.ReissueCommand;
import org.mixvote.cli.rehearsal.DemoCommand;
import org.mixvote.cli.rehearsal.RehearseCommand;
import org.mixvote.cli.rollchange.ChangeRollCommand;
import org.mixvote.cli.setup.ElectionCommand;
import org.mixvote.cli.setup.ParticipationCommand;
import org.mixvote.cli.setup.RegistrarCommand;
import org.mixvote.cli.voter.ChallengeCommand;
import org.mixvote.cli.voter.ReceiptCommand;
import org.mixvote.cli.voter.VoteCommand;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.transport.resolution.SystemResolver;
import org.mixvote.trustee.node.Release;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The entry point of the {@code mixvote} command. */
@Command(
    name = "mixvote",
    description = "Remote voting for a binding referendum on a verifiable mix cascade.",
    scope = ScopeType.INHERIT,
    showDefaultValues = true,
    sortOptions = false,
    sortSynopsis = false,
    usageHelpWidth = 100,
    footer = "%nExit status: 0 success, 1 a failed check or a refusal, 2 wrong usage.")
public final class Main {
  private static final Set<String> CLIENT_COMMANDS =
      Set.of("vote", "receipt", "status", "challenge");

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean versionRequested;

  private final Clock clock;

  private Main(Clock clock) {
    this.clock = clock;
  }

  Clock getClock() {
    return clock;
  }

  public static void main(String[] arguments) {
    // For libraries: this project's own code never reads these defaults.
    Locale.setDefault(Locale.ROOT);
    TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.UTC));
    SystemResolver.configureProcess();
    if (arguments.length > 0 && CLIENT_COMMANDS.contains(arguments[0])) {
      ClientPreloader.startPreloading();
    }
    int exitStatus = ExitStatus.FAILURE;
    try {
      exitStatus = createCommandLine(Clock.systemUTC(), arguments).execute(arguments);
    } catch (Error error) {
      // Without the exit below, other threads would keep a failed process alive.
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, error);
    }
    if (exitStatus == ExitStatus.SUCCESS && System.out.checkError()) {
      System.err.println(
          "error: the command has finished, but cannot write its result to standard output");
      exitStatus = ExitStatus.FAILURE;
    }
    System.exit(exitStatus);
  }

  /** Builds the parser, with only the command that {@code arguments} names to start quickly. */
  static CommandLine createCommandLine(Clock clock, String... arguments) {
    Map<String, Class<?>> commands = listCommands();
    Class<?> namedCommand = arguments.length == 0 ? null : commands.get(arguments[0]);
    return createCommandLine(
        clock, namedCommand == null ? commands.values() : List.of(namedCommand));
  }

  /** Builds the parser for {@code commands}, which are picocli classes or instances. */
  public static CommandLine createCommandLine(Collection<?> commands) {
    return createCommandLine(Clock.systemUTC(), commands);
  }

  private static CommandLine createCommandLine(Clock clock, Collection<?> commands) {
    CommandLine commandLine = new CommandLine(new Main(clock));
    commandLine.getCommandSpec().version("mixvote " + Release.VERSION);
    commands.forEach(commandLine::addSubcommand);
    return commandLine
        .registerConverter(Hash.class, Main::parseHash)
        .registerConverter(String.class, Main::requireDecodedText)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((exception, _) -> ErrorReporter.reportParseError(exception))
        .setExecutionExceptionHandler(ErrorReporter::reportExecutionError);
  }

  private static Map<String, Class<?>> listCommands() {
    Map<String, Class<?>> commands = new LinkedHashMap<>();
    commands.put("demo", DemoCommand.class);
    commands.put("rehearse", RehearseCommand.class);
    commands.put("keygen", KeygenCommand.class);
    commands.put("key", KeyCommand.class);
    commands.put("election", ElectionCommand.class);
    commands.put("registrar", RegistrarCommand.class);
    commands.put("participation", ParticipationCommand.class);
    commands.put("reissue", ReissueCommand.class);
    commands.put("change-roll", ChangeRollCommand.class);
    commands.put("postpone", PostponeCommand.class);
    commands.put("confirm-close", ConfirmCloseCommand.class);
    commands.put("extend-embargo", ExtendEmbargoCommand.class);
    commands.put("cancel", CancelCommand.class);
    commands.put("replica", ReplicaCommand.class);
    commands.put("mixer", MixerCommand.class);
    commands.put("preflight", PreflightCommand.class);
    commands.put("backup", BackupCommand.class);
    commands.put("restore", RestoreCommand.class);
    commands.put("vote", VoteCommand.class);
    commands.put("receipt", ReceiptCommand.class);
    commands.put("challenge", ChallengeCommand.class);
    commands.put("page", PageCommand.class);
    commands.put("status", StatusCommand.class);
    commands.put("archive", ArchiveCommand.class);
    commands.put("audit", AuditCommand.class);
    commands.put("entry", EntryCommand.class);
    commands.put("export", ExportCommand.class);
    commands.put("benchmark", BenchmarkCommand.class);
    return commands;
  }

  /** Ignores whitespace, because letters and certificates print an election id in groups. */
  private static Hash parseHash(String text) {
    try {
      return Hash.fromHex(text.replaceAll("(?U)\\s", ""));
    } catch (MalformedDataException exception) {
      throw new TypeConversionException("'" + text + "': " + exception.getMessage());
    }
  }

  /** Refuses an argument in which the JVM has replaced undecodable bytes. */
  private static String requireDecodedText(String text) {
    if (text.contains("\uFFFD")) {
      throw new TypeConversionException(
          "'" + text + "' is not UTF-8; set the terminal and the locale to UTF-8");
    }
    return text;
  }
}
