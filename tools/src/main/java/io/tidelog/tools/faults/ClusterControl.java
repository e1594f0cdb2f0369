package io.tidelog.tools.faults;

import io.tidelog.cloud.s3.ObjectFault;
import io.tidelog.emulator.volume.model.VolumeFault;
import io.tidelog.tools.harness.Sandbox;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * The operations of the fault test that depend on the version of the nodes. Thread-safe. Each call
 * makes one attempt, and throws OperationException if it is refused or times out.
 */
interface ClusterControl extends AutoCloseable {
  Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  /** Returns the partition count of every topic, internal ones included. */
  Map<String, Integer> countPartitionsByTopic();

  void requestMoves(Set<TopicPartition> partitions, int brokerId);

  /**
   * Starts no drain while another is unfinished, and cancels that one if it has {@code brokerId}.
   */
  void requestDrain(int brokerId);

  /** Returns the volumes that the broker writes, or none if they cannot be determined now. */
  List<String> listWalVolumes(int brokerId);

  /** Detaches a volume by force through the cloud's API, without the controllers' knowledge. */
  void detachVolume(String volumeId, List<String> hostIds);

  void setVolumeFault(VolumeFault fault, String scope, double probability);

  /** Limits all volumes of a volume service together. 0 removes the limit. */
  void setIopsLimit(int serviceId, int iops);

  void setObjectFault(ObjectFault fault, double probability);

  /** Runs a {@code tidelog} command on the cluster, and returns its output. */
  default String runCommand(String... arguments) {
    return Sandbox.runCommand(createCommand(arguments).toArray());
  }

  List<String> createCommand(String... arguments);

  /** Returns the cluster's state, for the report of a failure. */
  String describeCluster();

  @Override
  void close();
}
