package io.tidelog.cli;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.command.AbandonWalCommand;
import io.tidelog.cli.command.AuditLogCommand;
import io.tidelog.cli.command.ConfirmTimeCommand;
import io.tidelog.cli.command.ConsoleCommand;
import io.tidelog.cli.command.DeclareLostCommand;
import io.tidelog.cli.command.DownCommand;
import io.tidelog.cli.command.DrainCommand;
import io.tidelog.cli.command.FinishUpgradeCommand;
import io.tidelog.cli.command.InspectWalCommand;
import io.tidelog.cli.command.MoveCommand;
import io.tidelog.cli.command.RestartCommand;
import io.tidelog.cli.command.ScaleCommand;
import io.tidelog.cli.command.StatusCommand;
import io.tidelog.cli.command.TopCommand;
import io.tidelog.cli.command.UndeleteCommand;
import io.tidelog.cli.command.UpCommand;
import io.tidelog.cli.config.OptionalModule;
import io.tidelog.cli.config.ProcessSettings;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.config.SettingsReference;
import io.tidelog.cli.history.HistoryCommands;
import io.tidelog.cli.kubernetes.ScaleKubernetesCommand;
import io.tidelog.cli.link.LinkCommands;
import io.tidelog.cli.node.NodeCommand;
import io.tidelog.cli.node.OptimizeCommand;
import io.tidelog.cli.quorum.QuorumCommands;
import io.tidelog.cli.volumes.VolumeCommands;
import io.tidelog.common.settings.ConfigurationException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point of the command line. */
@Command(
    name = "tidelog",
    header = "A Kafka-protocol log whose brokers have no disks.",
    synopsisSubcommandLabel = "COMMAND",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Success",
      "1:The operation failed or timed out",
      "2:An invalid argument or setting, or a port in use"
    },
    footer =
        "%n`tidelog help COMMAND` describes a command. In a checkout, `tidelog test` runs the linters and all tests, and `tidelog archive` builds the archive.")
public final class TidelogCommand {

  private static final int HELP_WIDTH = 100;

  private static final List<Class<?>> OPERATOR_COMMANDS =
      List.of(
          StatusCommand.class,
          TopCommand.class,
          AuditLogCommand.class,
          UndeleteCommand.class,
          ConsoleCommand.class,
          ScaleCommand.class,
          ScaleKubernetesCommand.class,
          DrainCommand.class,
          MoveCommand.class,
          FinishUpgradeCommand.class,
          ConfirmTimeCommand.class,
          LinkCommands.class,
          HistoryCommands.class,
          QuorumCommands.class,
          VolumeCommands.class,
          InspectWalCommand.class,
          DeclareLostCommand.class,
          AbandonWalCommand.class,
          SettingsReference.class,
          OptimizeCommand.class);

  private static final List<Class<?>> LOCAL_CLUSTER_COMMANDS =
      List.of(UpCommand.class, DownCommand.class, RestartCommand.class);

  private TidelogCommand() {}

  public static void main(String[] arguments) {
    System.getProperties().putIfAbsent(ProcessSettings.LOG_LEVEL_PROPERTY, "warn");
    // Kafka's clients warn of every retry, which obscures a command's own output during a failure.
    System.getProperties()
        .putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka.clients", "error");
    String[] effectiveArguments = arguments.length > 0 ? arguments : new String[] {"--help"};
    System.exit(createCommandLine(effectiveArguments[0]).execute(effectiveArguments));
  }

  /**
   * Builds only the command that {@code name} selects, if any: the whole tree takes 0.5 s of CPU.
   */
  private static CommandLine createCommands(String name) {
    var root = new CommandLine(CommandSpec.create().name("tidelog"));
    for (Role role : Role.values()) {
      if (role.toString().equals(name)) {
        return root.addSubcommand(createNodeCommand(role));
      }
    }
    return findCommand(OPERATOR_COMMANDS, name)
        .or(() -> findCommand(LOCAL_CLUSTER_COMMANDS, name))
        .or(() -> findCommand(loadToolCommands(), name))
        .map(root::addSubcommand)
        .orElseGet(TidelogCommand::createAllCommands);
  }

  private static Optional<Class<?>> findCommand(List<Class<?>> types, String name) {
    return types.stream()
        .filter(type -> type.getAnnotation(Command.class).name().equals(name))
        .findFirst();
  }

  private static List<Class<?>> loadToolCommands() {
    return OptionalModule.TOOLS.loadProvider(CommandProvider.class).listCommands();
  }

  private static CommandLine createAllCommands() {
    var root = new CommandLine(new TidelogCommand());
    var groups = new CommandGroups(root);
    groups.addGroup("Operating a cluster", OPERATOR_COMMANDS);
    groups.addGroup(
        "Running a node",
        List.of(Role.values()).reversed().stream().map(TidelogCommand::createNodeCommand).toList());
    groups.addGroup("Running a local cluster", LOCAL_CLUSTER_COMMANDS);
    groups.addGroup("Testing and measuring", loadToolCommands());
    return root;
  }

  private static CommandLine createNodeCommand(Role role) {
    var command = new CommandLine(new NodeCommand(role));
    command
        .getCommandSpec()
        .name(role.toString())
        .usageMessage()
        .description("Runs one " + role.toString().replace('-', ' ') + " in the foreground.");
    return command;
  }

  private static CommandLine createCommandLine(String firstArgument) {
    CommandLine commandLine = createCommands(firstArgument);
    addHelpOptions(commandLine);
    return commandLine
        .addSubcommand(new HelpCommand())
        .registerConverter(Role.class, TidelogCommand::convertRole)
        .registerConverter(Instant.class, TidelogCommand::convertInstant)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(HELP_WIDTH)
        .setParameterExceptionHandler((exception, _) -> reportInvalidArguments(exception))
        .setExecutionExceptionHandler(
            (exception, failedCommand, _) -> reportFailure(exception, failedCommand));
  }

  private static Role convertRole(String text) {
    try {
      return Role.parseRole(text.toLowerCase(Locale.ROOT));
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  private static Instant convertInstant(String text) {
    try {
      return Instant.parse(text);
    } catch (DateTimeParseException e) {
      throw new TypeConversionException(
          "expected a time such as 2030-01-31T12:00:00Z but was '" + text + "'");
    }
  }

  private static void addHelpOptions(CommandLine commandLine) {
    var specification = commandLine.getCommandSpec();
    specification.version(
        "tidelog "
            + Objects.requireNonNullElse(
                TidelogCommand.class.getPackage().getImplementationVersion(), "(not packaged)"));
    if (specification.findOption("--help") == null) {
      specification.mixinStandardHelpOptions(true);
    }
    specification.usageMessage().sortOptions(false).sortSynopsis(false);
    commandLine.getSubcommands().values().forEach(TidelogCommand::addHelpOptions);
  }

  private static int reportInvalidArguments(ParameterException exception) {
    CommandLine command = exception.getCommandLine();
    command.getErr().println("tidelog: " + exception.getMessage());
    UnmatchedArgumentException.printSuggestions(exception, command.getErr());
    command.getErr().println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
    return ExitCode.USAGE;
  }

  private static int reportFailure(Exception exception, CommandLine command) throws Exception {
    if (!(exception instanceof ConfigurationException
        || exception instanceof OperationException
        || exception instanceof UncheckedIOException)) {
      throw exception;
    }
    command.getErr().println("tidelog: " + exception.getMessage());
    return exception instanceof ConfigurationException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }
}
