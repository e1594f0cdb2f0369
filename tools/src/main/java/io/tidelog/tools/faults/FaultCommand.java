package io.tidelog.tools.faults;

import picocli.CommandLine.Command;

/** Groups the commands that inject faults. */
@Command(
    name = "fault",
    description = "Injects a fault into the volume service or the object service.",
    synopsisSubcommandLabel = "SERVICE",
    subcommands = {ObjectFaultCommand.class, VolumeFaultCommand.class})
public final class FaultCommand {}
