package io.tidelog.cli.command;

import io.tidelog.cli.admin.ClusterAdmin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Moves one partition. */
@Command(
    name = "move",
    description = "Moves a partition to a broker, from which the balancer will not move it.")
public final class MoveCommand implements Runnable {
  @Parameters(index = "0", paramLabel = "TOPIC", description = "The topic's name.")
  private String topicName = "";

  @Parameters(index = "1", paramLabel = "PARTITION", description = "The partition's index.")
  private int partitionIndex;

  @Parameters(index = "2", paramLabel = "BROKER", description = "The id of the new owner.")
  private int brokerId;

  @Mixin private TargetOptions target = new TargetOptions();
  @Mixin private TimeoutOption timeoutOption = new TimeoutOption();

  @Override
  public void run() {
    try (var admin = new ClusterAdmin(target.loadRunningClusterSettings())) {
      admin.movePartition(topicName, partitionIndex, brokerId, timeoutOption.getTimeout());
    }
    System.out.println("Broker " + brokerId + " owns " + topicName + "-" + partitionIndex + ".");
  }
}
