package io.tidelog.cli.quorum;

import picocli.CommandLine.Command;

/** Groups the commands that repair the controllers. */
@Command(
    name = "quorum",
    description = "Examines and repairs the controller quorum. Works without a leader.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {QuorumStatusCommand.class, OpenGateCommand.class, RestoreCommand.class})
public final class QuorumCommands {}
