package io.tidelog.cli.health;

import io.tidelog.cli.http.MetricSamples;
import io.tidelog.metadata.model.ClusterStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes and the storage of a cluster answered at one time.
 *
 * @param cluster null if no controller leader answered
 * @param leaderProblems what the leader reported, or why none answered
 * @param metricsByBrokerId of the brokers and readers that answered, by their Kafka node id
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
   * @param consoleUrl of a controller that serves
   */
  public record ServiceStatus(
      String name,
      String address,
      String state,
      @Nullable Problem problem,
      @Nullable String consoleUrl) {
    public ServiceStatus(String name, String address, String state, @Nullable Problem problem) {
      this(name, address, state, problem, null);
    }
  }

  /** What the brokers report of a link. An unknown count is null. */
  public record LinkSummary(
      String name,
      boolean paused,
      @Nullable Long lagRecords,
      @Nullable Long strandedRecords,
      @Nullable Long alertCount) {}

  /** Takes the larger figure while two brokers report a link. */
  public List<LinkSummary> listLinks() {
    Function<String, Map<String, Double>> getValues =
        metric ->
            metricsByBrokerId.values().stream()
                .flatMap(samples -> samples.getSeries(metric).entrySet().stream())
                .collect(
                    Collectors.toMap(
                        // A link's name needs no escapes.
                        series -> series.getKey().replaceFirst(".*\\blink=\"([^\"]*)\".*", "$1"),
                        Map.Entry::getValue,
                        Math::max,
                        TreeMap::new));
    Map<String, Double> stranded = getValues.apply("tidelog_link_stranded_records");
    Map<String, Double> alerts = getValues.apply("tidelog_link_alerts");
    Map<String, Double> lags = getValues.apply("tidelog_link_lag_records");
    Map<String, Double> pauses = getValues.apply("tidelog_link_paused");
    return Stream.concat(pauses.keySet().stream(), lags.keySet().stream())
        .distinct()
        .sorted()
        .map(
            name ->
                new LinkSummary(
                    name,
                    pauses.getOrDefault(name, 0.0) > 0,
                    toCount(lags.getOrDefault(name, Double.NaN)),
                    toCount(stranded.getOrDefault(name, Double.NaN)),
                    toCount(alerts.getOrDefault(name, Double.NaN))))
        .toList();
  }

  private static @Nullable Long toCount(double sample) {
    return Double.isNaN(sample) ? null : (long) sample;
  }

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
