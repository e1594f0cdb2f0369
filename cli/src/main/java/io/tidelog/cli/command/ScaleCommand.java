package io.tidelog.cli.command;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.common.settings.ConfigurationException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Resizes the fleet. */
@Command(
    name = "scale",
    description = "Starts brokers, or drains those with the highest ids, until the cluster has N.",
    footer =
        "%nA remote cluster can only shrink. It grows when `tidelog broker` starts with a new node.id.")
public final class ScaleCommand implements Runnable {
  @Parameters(paramLabel = "N", description = "The number of brokers.")
  private int brokerCount;

  @Mixin private TargetOptions target = new TargetOptions();
  @Mixin private TimeoutOption timeoutOption = new TimeoutOption();

  @Override
  public void run() {
    LocalCluster cluster = target.findLocalCluster();
    if (cluster != null) {
      target.requireNoSettings();
      cluster.scaleBrokers(brokerCount, timeoutOption.getTimeout());
    } else {
      shrinkRemoteCluster();
    }
    System.out.println(
        "The cluster has " + brokerCount + (brokerCount == 1 ? " broker." : " brokers."));
  }

  private void shrinkRemoteCluster() {
    if (brokerCount < 1) {
      throw new ConfigurationException(
          "Invalid number of brokers " + brokerCount + ": expected at least 1.");
    }
    try (var admin = new ClusterAdmin(target.loadSettings())) {
      List<Integer> brokerIds = admin.listActiveBrokerIds();
      if (brokerCount > brokerIds.size()) {
        throw new OperationException(
            "The remote cluster has brokers "
                + brokerIds
                + ". To add one, run `tidelog broker` with a new node.id on its machine.");
      }
      List<Integer> remainingIds = admin.listMemberIds().stream().limit(brokerCount).toList();
      List<Integer> fencedIds =
          remainingIds.stream().filter(id -> !brokerIds.contains(id)).toList();
      if (!fencedIds.isEmpty()) {
        throw new OperationException(
            "Brokers "
                + fencedIds
                + " would remain, but are fenced. Repeat the command once they have returned or been removed, or use `tidelog drain`.");
      }
      admin.drainBrokers(
          admin.listRegisteredBrokerIds().stream()
              .filter(id -> !remainingIds.contains(id))
              .toList(),
          timeoutOption.getTimeout(),
          System.err::println,
          true,
          () -> {});
      admin.waitForRemovedBrokers(timeoutOption.getTimeout());
    }
  }
}
