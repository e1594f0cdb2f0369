package io.tidelog.cli.command;

import io.netty.channel.EventLoopGroup;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.QuorumClient;
import io.tidelog.cli.admin.TextFormats;
import io.tidelog.common.Address;
import io.tidelog.common.VolumeServiceList;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.ControllerClientSettings;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcServer;
import io.tidelog.rpc.Transport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Activates this release's feature level. */
@Command(
    name = "finish-upgrade",
    description =
        "Turns on this release's new commands and formats, once every node supports them.",
    footer =
        "%nAfterwards, no node can return to a release that lacks them.%n"
            + FinishUpgradeCommand.REPLICATION_NOTICE)
public final class FinishUpgradeCommand implements Runnable {
  static final String REPLICATION_NOTICE =
      "With three or more volume services, feature level 2 gives each WAL three replicas. That triples the WAL's disk use and network traffic, also between zones. To keep one replica, set wal.replicas=1 on every controller.";

  private static final long CALL_TIMEOUT_MS = 10_000;

  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public void run() {
    Settings settings = target.loadRunningClusterSettings();
    int level = FeatureLevel.getSupportedLevel();
    try (var admin = new ClusterAdmin(settings);
        var quorum = new QuorumClient(settings)) {
      QuorumClient.requireAllMembers(quorum.describeMembers());
      int activeLevel = ActiveFeatureLevel.getLevel(admin.fetchView().entries());
      if (activeLevel < level) {
        List<Address> serviceAddresses = listVolumeServices(admin);
        if (activeLevel < FeatureLevel.REPLICATED_WAL && serviceAddresses.size() >= 3) {
          System.out.println(REPLICATION_NOTICE);
        }
        requireSupport(settings, listNodes(settings, admin, serviceAddresses), level);
        admin.submitCommand(
            new TopicCommand.UpdateEntries(ActiveFeatureLevel.createEntry(level), List.of()));
      }
    }
    System.out.println("Feature level " + level + " is active.");
  }

  /** This machine's settings may omit services, or name removed ones. */
  private static List<Address> listVolumeServices(ClusterAdmin admin) {
    return Stream.ofNullable(admin.describeCluster().volumeServices())
        .flatMap(status -> status.list().members().stream())
        .filter(member -> member.phase() != VolumeServiceList.Phase.REMOVED)
        .map(VolumeServiceList.Member::address)
        .toList();
  }

  private static Map<Address, String> listNodes(
      Settings settings, ClusterAdmin admin, List<Address> serviceAddresses) {
    Map<Address, String> namesByAddress = new LinkedHashMap<>();
    settings
        .getValue(ControllerClientSettings.CONTROLLER_ADDRESSES)
        .forEach(address -> namesByAddress.put(address, "The controller"));
    serviceAddresses.forEach(address -> namesByAddress.put(address, "The volume service"));
    admin
        .listReaders()
        .forEach(reader -> namesByAddress.put(reader.rpcAddress(), "Reader " + reader.readerId()));
    admin
        .listPossiblyRunningBrokers()
        .forEach(broker -> namesByAddress.put(broker.rpcAddress(), "Broker " + broker.brokerId()));
    return namesByAddress;
  }

  private static void requireSupport(Settings settings, Map<Address, String> nodes, int level) {
    EventLoopGroup group = Transport.createGroup("upgrade", 1);
    try (var client = new RpcClient(group.next(), settings)) {
      List<CompletableFuture<String>> checks =
          nodes.entrySet().stream()
              .map(node -> checkNode(client, node.getValue(), node.getKey(), level))
              .toList();
      String failures = checks.stream().map(CompletableFuture::join).collect(Collectors.joining());
      if (!failures.isEmpty()) {
        throw new OperationException("Cannot activate feature level " + level + "." + failures);
      }
    } finally {
      Transport.closeGroup(group);
    }
  }

  /** Returns why the node prevents the activation as a new line, or the empty string. */
  @SuppressWarnings("NullAway") // A request of type Void is null.
  private static CompletableFuture<String> checkNode(
      RpcClient client, String name, Address address, int level) {
    String prefix = "\n" + name + " at " + address;
    return client
        .callMethod(address, RpcServer.GET_SUPPORTED_FEATURE_LEVEL, null, CALL_TIMEOUT_MS)
        .thenApply(supportedLevel -> supportedLevel >= level ? "" : prefix + " needs the upgrade.")
        .exceptionally(error -> prefix + " does not answer: " + TextFormats.formatCause(error));
  }
}
