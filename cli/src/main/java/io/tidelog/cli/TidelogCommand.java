package io.tidelog.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of the command line. */
@Command(
    name = "tidelog",
    description = "A Kafka-protocol log whose brokers have no disks.",
    mixinStandardHelpOptions = true)
public final class TidelogCommand {
  private TidelogCommand() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new TidelogCommand()).execute(arguments));
  }
}
