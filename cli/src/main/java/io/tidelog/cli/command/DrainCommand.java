package io.tidelog.cli.command;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.metadata.protocol.OperatorCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Retires brokers. */
@Command(
    name = "drain",
    description = "Moves all partitions off the brokers, which then upload their data and exit.")
public final class DrainCommand implements Runnable {
  @Parameters(paramLabel = "ID", arity = "1..*", description = "The ids of the brokers.")
  private List<Integer> brokerIds = new ArrayList<>();

  @Option(names = "--cancel", description = "Returns draining brokers to service instead.")
  private boolean cancel;

  @Mixin private TargetOptions target = new TargetOptions();
  @Mixin private TimeoutOption timeoutOption = new TimeoutOption();

  @Override
  public void run() {
    if (cancel) {
      try (var admin = new ClusterAdmin(target.loadSettings())) {
        admin.submitCommand(new OperatorCommand.CancelDrains(brokerIds));
      }
      System.out.println("Brokers " + brokerIds + " are active.");
      return;
    }
    Duration timeout = timeoutOption.getTimeout();
    LocalCluster cluster = target.findLocalCluster();
    if (cluster != null) {
      cluster.drainBrokers(brokerIds, timeout);
    } else {
      try (var admin = new ClusterAdmin(target.loadSettings())) {
        // Fails for an unknown id.
        admin.requestDrain(brokerIds);
        admin.drainBrokers(brokerIds, timeout, System.err::println, true, () -> {});
      }
    }
    System.out.println("Drained brokers " + brokerIds + ".");
  }
}
