package io.tidelog.tools.faults;

import io.netty.channel.EventLoopGroup;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.local.JavaCommand;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cloud.s3.ObjectFault;
import io.tidelog.cloud.service.RemoteVolumeManager;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.settings.Settings;
import io.tidelog.emulator.volume.model.VolumeFault;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus.BrokerStatus;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcException;
import io.tidelog.rpc.Transport;
import io.tidelog.tools.harness.ClusterHarness;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/** Controls nodes of this version through their RPC interfaces. */
final class RpcControl implements ClusterControl {
  private static final int DETACH_TIMEOUT_SECONDS = 10;

  private final EventLoopGroup group = Transport.createGroup("detach", 1);
  private final VolumeManager volumes;
  private final ClusterHarness harness;
  private final ClusterAdmin admin;

  RpcControl(LocalCluster cluster) {
    harness = new ClusterHarness(cluster, CALL_TIMEOUT);
    admin = harness.getAdmin();
    Settings settings = cluster.getClientSettings();
    volumes = new RemoteVolumeManager(settings, new RpcClient(group.next(), settings));
  }

  @Override
  public Map<String, Integer> countPartitionsByTopic() {
    return admin.fetchView().topicsByName().values().stream()
        .collect(Collectors.toMap(Topic::name, Topic::partitionCount));
  }

  @Override
  public void requestMoves(Set<TopicPartition> partitions, int brokerId) {
    Map<String, Topic> topics = admin.fetchView().topicsByName();
    var assignments = new HashMap<Long, Integer>();
    for (TopicPartition partition : partitions) {
      Topic topic = topics.get(partition.topic());
      if (topic != null) {
        assignments.put(PartitionIds.of(topic.topicNumber(), partition.partition()), brokerId);
      }
    }
    harness.requestMoves(assignments);
  }

  @Override
  public void requestDrain(int brokerId) {
    List<Integer> drainingIds =
        admin.describeCluster().brokers().stream()
            .map(BrokerStatus::broker)
            .filter(broker -> broker.phase() == Broker.Phase.DRAINING)
            .map(Broker::brokerId)
            .toList();
    if (drainingIds.isEmpty()) {
      admin.requestDrain(List.of(brokerId));
    } else if (drainingIds.contains(brokerId)) {
      admin.submitCommand(new OperatorCommand.CancelDrains(drainingIds));
    }
  }

  @Override
  public List<String> listWalVolumes(int brokerId) {
    try {
      return harness.findWritableWal(brokerId).map(status -> status.wal().volumeId()).stream()
          .toList();
    } catch (OperationException noLeader) {
      return List.of();
    }
  }

  @Override
  public void detachVolume(String volumeId, List<String> hostIds) {
    for (CompletableFuture<Void> detach :
        hostIds.stream().map(hostId -> volumes.forceDetachVolume(volumeId, hostId)).toList()) {
      try {
        detach.orTimeout(DETACH_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
      } catch (CompletionException e) {
        // The controller deletes a volume once its WAL is uploaded.
        if (!(e.getCause() instanceof VolumeException cause
            && cause.getKind() == VolumeException.Kind.NOT_FOUND)) {
          throw new OperationException(
              "Cannot detach volumeId=" + volumeId + ": " + e.getCause(), e);
        }
      }
    }
  }

  @Override
  public void setVolumeFault(VolumeFault fault, String scope, double probability) {
    callService(() -> harness.getVolumeService().setFaultProbability(fault, scope, probability));
  }

  @Override
  public void setIopsLimit(int serviceId, int iops) {
    callService(() -> harness.getVolumeService().setIopsLimit(serviceId, iops));
  }

  @Override
  public void setObjectFault(ObjectFault fault, double probability) {
    callService(() -> harness.getObjectService().setFaultProbability(fault, probability));
  }

  @Override
  public List<String> createCommand(String... arguments) {
    var command =
        new ArrayList<>(JavaCommand.createCommand(JavaCommand.SHORT_RUN_OPTIONS, arguments));
    command.add("--dir=" + harness.getCluster().getDirectory().path());
    return command;
  }

  @Override
  public String describeCluster() {
    return admin.describeCluster().toString();
  }

  @Override
  public void close() {
    harness.close();
    Transport.closeGroup(group);
  }

  private static void callService(Runnable call) {
    try {
      call.run();
    } catch (RpcException | UncheckedIOException e) {
      throw new OperationException("The service did not accept the fault: " + e.getMessage(), e);
    }
  }
}
