package io.tidelog.cli.command;

import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.NodeId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Restarts a node of a local cluster. */
@Command(
    name = "restart",
    description =
        "Starts a node of the local cluster again. A running node is first stopped with SIGTERM, on which a broker drains.")
public final class RestartCommand implements Runnable {
  @Parameters(index = "0", paramLabel = "ROLE", description = "One of ${COMPLETION-CANDIDATES}.")
  private Role role = Role.BROKER;

  @Parameters(
      index = "1",
      paramLabel = "ID",
      description = "The node's id, as `tidelog status` shows it.")
  private int id;

  @Mixin private DirectoryOption directoryOption = new DirectoryOption();

  @Override
  public void run() {
    directoryOption.openCluster().restart(role, id);
    System.out.println(new NodeId(role, id) + " is ready.");
  }
}
