package io.tidelog.cli.status;

import com.fasterxml.jackson.annotation.JsonValue;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.diagnosis.Finding;
import io.tidelog.cli.health.Problem;
import io.tidelog.cloud.s3.ObjectUsage;
import io.tidelog.metadata.model.AuditEvent;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.Wal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The output of {@code tidelog status}. Component names are the JSON field names, on which scripts
 * depend.
 *
 * @param readerBootstrap null without readers
 * @param desiredReaderCount how many readers their load needs; 0 without readers or a leader
 * @param console null for a remote cluster
 * @param cluster null if no controller leader answered
 * @param wals empty if no controller leader answered
 * @param volumeServices empty if no controller leader answered, or for another back end
 * @param objectStore null if the object service did not answer
 * @param warnings the reasons for missing parts
 * @param problems the conditions on which an operator has to act
 */
public record StatusReport(
    String bootstrap,
    @Nullable String readerBootstrap,
    int desiredReaderCount,
    @Nullable String console,
    List<NodeStatus> nodes,
    @Nullable Totals cluster,
    List<WalSummary> wals,
    List<VolumeServiceSummary> volumeServices,
    @Nullable ObjectUsage objectStore,
    List<String> warnings,
    List<Problem> problems,
    List<Finding> findings,
    @Nullable AuditEvent lastChange) {
  /** What a node is doing. */
  public enum State {
    RUNNING,
    /** The process answers, but cannot do its job yet. */
    STARTING,
    DRAINING,
    /** The process exists but does not answer, or the controller has declared it failed. */
    UNRESPONSIVE,
    STOPPED;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * One node.
   *
   * @param pid null if the node is not running or is remote
   * @param address a broker's or reader's Kafka address, an object service's S3 address, or else
   *     the RPC address
   * @param httpAddress of /metrics and /health; null for a remote node
   * @param partitionCount null unless the node is a broker and a controller leader answered;
   *     likewise unuploadedBytes
   */
  public record NodeStatus(
      String role,
      int id,
      @Nullable Long pid,
      State state,
      String address,
      @Nullable String httpAddress,
      @Nullable Integer partitionCount,
      @Nullable Long unuploadedBytes) {}

  /**
   * One WAL.
   *
   * @param brokerId its writer or recoverer, or -1
   * @param failedVolumeIds those of volumeIds that are dropped, declared lost or unavailable
   */
  public record WalSummary(
      long walEpoch,
      String phase,
      int brokerId,
      List<String> volumeIds,
      List<String> failedVolumeIds,
      int missingReplicaCount) {
    static List<WalSummary> listWals(ClusterStatus cluster) {
      return cluster.wals().stream().map(WalSummary::of).toList();
    }

    private static WalSummary of(ClusterStatus.WalStatus status) {
      Wal wal = status.wal();
      List<String> failedIds = new ArrayList<>(wal.getVolumeIds());
      failedIds.removeAll(status.listWorkingVolumeIds());
      return new WalSummary(
          wal.walEpoch(),
          wal.phase().name().toLowerCase(Locale.ROOT),
          wal.holderBrokerId(),
          wal.getVolumeIds(),
          failedIds,
          status.missingReplicaCount());
    }
  }

  /** Counts over the whole cluster, and notices that are no problems. */
  public record Totals(
      String clusterId,
      int topicCount,
      int partitionCount,
      int unavailablePartitionCount,
      int movingPartitionCount,
      int desiredBrokerCount,
      List<String> notices) {
    public static Totals of(ClusterStatus status) {
      return new Totals(
          status.clusterId(),
          status.topicCount(),
          status.partitionCount(),
          status.unavailablePartitionCount(),
          status.movingPartitionCount(),
          status.desiredBrokerCount(),
          status.notices());
    }
  }

  public List<NodeStatus> listNodes(Role role) {
    return nodes.stream().filter(node -> node.role().equals(role.toString())).toList();
  }
}
