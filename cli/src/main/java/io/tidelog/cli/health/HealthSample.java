package io.tidelog.cli.health;

import io.tidelog.cli.http.MetricSamples;
import io.tidelog.metadata.model.ClusterStatus;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes and the storage of a cluster answered at one time.
 *
 * @param cluster null if no controller leader answered
 * @param leaderProblems what the leader reported, or why none answered
 * @param metricsByBrokerId of the brokers that answered
 * @param scrapeTimeNsByBrokerId the monotonic time at which each of those answers arrived
 */
public record HealthSample(
    @Nullable ClusterStatus cluster,
    List<Problem> leaderProblems,
    List<ServiceStatus> services,
    Map<Integer, MetricSamples> metricsByBrokerId,
    Map<Integer, Long> scrapeTimeNsByBrokerId) {

  /**
   * A controller, a volume service or the object store.
   *
   * @param state a short description, such as "leader"
   */
  public record ServiceStatus(
      String name, String address, String state, @Nullable Problem problem) {}

  /**
   * Returns the broker's own figure if it answered, because a newly elected controller leader
   * reports 0.
   */
  public long getUnuploadedBytes(ClusterStatus.BrokerStatus status) {
    MetricSamples metrics = metricsByBrokerId.get(status.broker().brokerId());
    return metrics == null
        ? status.unuploadedBytes()
        : (long) metrics.getSum("tidelog_log_unuploaded_bytes");
  }
}
