package io.tidelog.broker.security;

import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.metrics.KafkaMetric;
import org.apache.kafka.common.metrics.MetricConfig;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.network.Session;
import org.apache.kafka.server.quota.ClientQuotaManager;
import org.apache.kafka.server.quota.QuotaType;

/**
 * Bounds the sensors of one {@link ClientQuotaManager}, which would keep two for an hour for each
 * client id under a default quota. The sensors' names are that class's. Thread-safe.
 */
final class QuotaSensors implements AutoCloseable {
  private static final long REMOVAL_INTERVAL_MS = 1000;

  private final QuotaType type;
  private final Time time;
  private final long maxMetricCount;
  private final Executor executor;
  private final Metrics registry;
  private final AtomicLong removalTimeMs;

  /** {@code executor} removes idle sensors. */
  QuotaSensors(QuotaType type, Time time, long maxMetricCount, Executor executor) {
    this.type = type;
    this.time = time;
    this.maxMetricCount = maxMetricCount;
    this.executor = executor;
    registry =
        new Metrics(new MetricConfig(), new ArrayList<>(), time, /* enableExpiration= */ true);
    removalTimeMs = new AtomicLong(time.hiResClockMs());
  }

  Metrics getRegistry() {
    return registry;
  }

  /** Returns whether the client has a sensor of its own, or there is room for one. */
  boolean admitsClient(Session session, String clientId) {
    int metricCount = registry.metrics().size();
    if (metricCount >= maxMetricCount / 2) {
      long nowMs = time.hiResClockMs();
      long previousMs = removalTimeMs.get();
      if (nowMs - previousMs >= REMOVAL_INTERVAL_MS
          && removalTimeMs.compareAndSet(previousMs, nowMs)) {
        executor.execute(this::removeIdleSensors);
      }
    }
    return metricCount < maxMetricCount
        || registry.getSensor(type + "-:" + clientId) != null
        || registry.getSensor(type + "-" + session.sanitizedUser + ":" + clientId) != null;
  }

  @Override
  public void close() {
    registry.close();
  }

  /** A sensor without traffic in the quota's window equals a new one. */
  private void removeIdleSensors() {
    for (KafkaMetric metric : registry.metrics().values()) {
      if (metric.config().quota() != null && metric.metricValue().equals(0.0)) {
        Map<String, String> tags = metric.metricName().tags();
        String suffix =
            tags.get(ClientQuotaManager.USER_TAG)
                + ":"
                + tags.get(ClientQuotaManager.CLIENT_ID_TAG);
        registry.removeSensor(type + "-" + suffix);
        registry.removeSensor(type + "ThrottleTime-" + suffix);
      }
    }
  }
}
