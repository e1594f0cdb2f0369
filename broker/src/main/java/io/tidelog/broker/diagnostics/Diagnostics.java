package io.tidelog.broker.diagnostics;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What one broker or reader has measured recently. Every text may be a client's. */
public record Diagnostics(
    List<ClientRate> clients,
    List<Latency> latencies,
    List<VolumeStall> stalls,
    List<ZoneRate> zones,
    List<Rebalance> rebalances) {
  /** The latencies cover this much time. */
  public static final long LATENCY_WINDOW_MS = 60_000;

  /** The rebalances cover this much time. */
  public static final long REBALANCE_WINDOW_MS = 600_000;

  /** The connections of one application on one host. */
  public record Client(String clientId, String principal, String address) {}

  /** The mean of the last 10 s. */
  public record ClientRate(
      Client client,
      double bytesInPerSecond,
      double bytesOutPerSecond,
      double requestsPerSecond,
      double errorsPerSecond,
      int connectionCount) {
    public ClientRate addRate(ClientRate other) {
      return new ClientRate(
          client,
          bytesInPerSecond + other.bytesInPerSecond,
          bytesOutPerSecond + other.bytesOutPerSecond,
          requestsPerSecond + other.requestsPerSecond,
          errorsPerSecond + other.errorsPerSecond,
          connectionCount + other.connectionCount);
    }

    public double sumByteRates() {
      return bytesInPerSecond + bytesOutPerSecond;
    }

    /** Returns the {@code maxCount} first of {@code rates} by bytes, and those by requests. */
    public static List<ClientRate> selectBusiest(Collection<ClientRate> rates, int maxCount) {
      Comparator<ClientRate> byBytes =
          Comparator.comparingDouble(ClientRate::sumByteRates).reversed();
      return Stream.of(
              byBytes, Comparator.comparingDouble(ClientRate::requestsPerSecond).reversed())
          .flatMap(order -> rates.stream().sorted(order).limit(maxCount))
          .distinct()
          .sorted(byBytes)
          .toList();
    }
  }

  /** What a histogram measures. Its metric has one series for each detail. */
  public enum Operation {
    PRODUCE("tidelog_produce_latency_seconds"),
    PRODUCE_STAGE("tidelog_produce_stage_seconds"),
    VOLUME_WRITE("tidelog_volume_write_seconds"),
    FETCH("tidelog_fetch_latency_seconds"),
    OBJECT_REQUEST("tidelog_history_object_request_seconds");

    private final String metricName;

    Operation(String metricName) {
      this.metricName = metricName;
    }

    public String getMetricName() {
      return metricName;
    }
  }

  /** One series of a histogram. The last bound is infinite, and the counts are not cumulative. */
  public record Latency(
      Operation operation, String detail, List<Double> upperBoundsMs, List<Long> counts) {
    public long sumCounts() {
      return countAbove(-1);
    }

    /** {@code boundMs} should be one of the bounds. */
    public long countAbove(double boundMs) {
      return IntStream.range(0, counts.size())
          .filter(index -> upperBoundsMs.get(index) > boundMs)
          .mapToLong(counts::get)
          .sum();
    }

    /** Interpolates within a bucket, as Prometheus does. Returns 0 without observations. */
    public double estimateQuantileMs(double quantile) {
      double rank = quantile * (double) sumCounts();
      double lowerMs = 0;
      for (int index = 0; index < counts.size() && rank > 0; index++) {
        double upperMs = upperBoundsMs.get(index);
        long count = counts.get(index);
        if (rank <= count) {
          return Double.isInfinite(upperMs)
              ? lowerMs
              : lowerMs + (upperMs - lowerMs) * rank / (double) count;
        }
        rank -= (double) count;
        lowerMs = upperMs;
      }
      return 0;
    }

    /** Adds {@code factor} times the counts of {@code other}, unless its bounds differ. */
    public Latency addCounts(Latency other, int factor) {
      return !upperBoundsMs.equals(other.upperBoundsMs)
          ? this
          : new Latency(
              operation,
              detail,
              upperBoundsMs,
              IntStream.range(0, counts.size())
                  .mapToObj(index -> counts.get(index) + factor * other.counts.get(index))
                  .toList());
    }
  }

  /**
   * The latest series of slow writes to one storage. All durations are 0 if there was none.
   *
   * @param storage {@code service-INDEX} for a volume service, and otherwise a volume's id
   * @param stalledMs the time during which a slow write was pending
   * @param spanMs from the start of the first slow write to the end of the last one
   * @param ageMs since the end of the last one
   */
  public record VolumeStall(
      String storage, long stalledMs, long spanMs, long maxWriteMs, long ageMs) {}

  /** The bytes that a broker exchanges with one zone. An empty zone is unknown. */
  public record ZoneRate(
      String traffic, String brokerZone, String peerZone, double bytesPerSecond) {}

  /** One rebalance, with the group coordinator's reason. */
  public record Rebalance(long timeMs, String groupId, String reason) {}
}
