package org.zinnia.tierlog.cli;

import org.zinnia.tierlog.protocol.cluster.Address;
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
      return new String[] {"tierlog " + BuildInfo.getVersion() + " on Java " + Runtime.version()};
    }
  }

  private Tierlog() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  /** Returns the whole command tree. Tests redirect its output before they execute it. */
  public static CommandLine createCommandLine() {
    CommandLine root = new CommandLine(new Tierlog());
    root.addSubcommand(new DemoCommand());
    root.addSubcommand(new KeygenCommand());
    root.addSubcommand(new GenesisCommand());
    root.addSubcommand(new ConfigCommand());
    root.addSubcommand(new FormatCommand());
    root.addSubcommand(new StartCommand());
    root.addSubcommand(new StatusCommand());
    root.addSubcommand(new SubmitCommand());
    root.addSubcommand(new ReadCommand());
    root.addSubcommand(new VerifyCommand());
    root.addSubcommand(new AuditCommand());
    root.addSubcommand(new GatewayCommand());
    root.addSubcommand(new GovernanceCommand());
    root.addSubcommand(new PlanCommand());
    root.addSubcommand(new SimulateCommand());
    root.addSubcommand(new LabCommand());
    root.addSubcommand(new LogCommand());
    root.addSubcommand(new BenchCommand());
    root.addSubcommand(new CheckCommand());

    // These settings reach only the subcommands that are already registered.
    ErrorReporter reporter = new ErrorReporter();
    return root.setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Address.class, Tierlog::parseAddress)
        .setExpandAtFiles(false)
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
