package io.tidelog.broker.link;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.link.control.LinkStatus;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The metrics of the links, which only their manager reports. */
final class LinkMetrics {
  private LinkMetrics() {}

  static void registerMetrics(
      Supplier<List<LinkStatus>> listStatuses, PrometheusRegistry registry) {
    record Gauge(String name, String help, Function<LinkStatus, @Nullable Long> getValue) {}
    for (Gauge gauge :
        List.of(
            new Gauge(
                "tidelog_link_lag_records",
                "Offsets that the link has yet to copy, or NaN if unknown",
                LinkStatus::findLagRecords),
            new Gauge(
                "tidelog_link_stranded_records",
                "Offsets that the source has assigned since the promotion, or NaN if unknown",
                LinkStatus::findStrandedRecords),
            new Gauge(
                "tidelog_link_alerts",
                "The alerts in the link's status: a failed topic, an unreachable source, or stranded records",
                status -> (long) status.alerts().size()))) {
      GaugeWithCallback.builder()
          .name(gauge.name())
          .help(gauge.help())
          .labelNames("link")
          .callback(
              callback ->
                  listStatuses
                      .get()
                      .forEach(
                          status ->
                              callback.call(
                                  toSample(gauge.getValue().apply(status)), status.name())))
          .register(registry);
    }
  }

  private static double toSample(@Nullable Long count) {
    return count == null ? Double.NaN : (double) count;
  }
}
