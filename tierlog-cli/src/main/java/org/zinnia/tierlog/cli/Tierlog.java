package org.zinnia.tierlog.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.server.config.StagedBuild;
import org.zinnia.tierlog.server.runtime.BuildInfo;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/**
 * The root command. A subcommand is a {@code Callable<Integer>} that returns one of {@link
 * ExitCodes}, or throws and leaves the message and the exit code to {@link ErrorReporter}.
 */
@Command(
    name = "tierlog",
    description = "A Byzantine fault tolerant ordered log.",
    versionProvider = Tierlog.VersionProvider.class,
    synopsisSubcommandLabel = "COMMAND")
public final class Tierlog {
  private static final List<Class<?>> COMMANDS =
      List.of(
          KeygenCommand.class,
          EncryptKeysCommand.class,
          GenesisCommand.class,
          ConfigCommand.class,
          FormatCommand.class,
          MigrateCommand.class,
          StartCommand.class,
          StatusCommand.class,
          LatencyCommand.class,
          SubmitCommand.class,
          ReadCommand.class,
          QueryCommand.class,
          EventsCommand.class,
          StatementCommand.class,
          FeedCommand.class,
          VerifyCommand.class,
          AuditCommand.class,
          ArchiveCommand.class,
          GatewayCommand.class,
          GovernanceCommand.class,
          ObserverCommand.class,
          RecoveryCommand.class,
          PlanCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Print this help and exit.")
  boolean isHelpRequested;

  @Option(names = "--version", versionHelp = true, description = "Print the version and exit.")
  boolean isVersionRequested;

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {
        "tierlog "
            + BuildInfo.getVersion()
            + " on Java "
            + Runtime.version()
            + " "
            + StagedBuild.formatProtocolVersion(ProtocolVersion.LATEST)
      };
    }
  }

  private Tierlog() {}

  public static void main(String[] arguments) {
    System.exit(executeCommand(arguments));
  }

  static int executeCommand(String... arguments) {
    // Numbers in results and file names must have the same digits everywhere.
    Locale.setDefault(Locale.ROOT);
    List<Class<?>> commands = listCommands();
    // Building the model of every command takes longer than most commands do.
    List<Class<?>> namedCommands =
        commands.stream()
            .filter(
                type ->
                    arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    return createCommandLine(namedCommands.isEmpty() ? commands : namedCommands).execute(arguments);
  }

  /** Returns the whole command tree. Tests redirect its output before they execute it. */
  public static CommandLine createCommandLine() {
    return createCommandLine(listCommands());
  }

  private static List<Class<?>> listCommands() {
    List<Class<?>> commands = new ArrayList<>(COMMANDS);
    LabExtension.findInstalled().ifPresent(lab -> commands.addAll(lab.listCommands()));
    return commands;
  }

  private static CommandLine createCommandLine(List<Class<?>> commands) {
    CommandLine root = new CommandLine(new Tierlog());
    commands.forEach(root::addSubcommand);

    // These settings reach only the subcommands that are already registered.
    ErrorReporter reporter = new ErrorReporter();
    return root.setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Address.class, Tierlog::parseAddress)
        .setExpandAtFiles(false)
        .setExecutionStrategy(reporter::executeCommand)
        .setParameterExceptionHandler(reporter)
        .setExecutionExceptionHandler(reporter);
  }

  private static Address parseAddress(String text) {
    try {
      return Address.parse(text);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }
}
