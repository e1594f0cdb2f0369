package io.tidelog.broker.link;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.link.control.LinkStatus;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** The metrics of the links, which only their manager reports. */
final class LinkMetrics {
  private LinkMetrics() {}

  static void registerMetrics(
      Supplier<List<LinkStatus>> listStatuses, PrometheusRegistry registry) {
    record Gauge(String name, String help, ToLongFunction<LinkStatus> getValue) {}
    for (Gauge gauge :
        List.of(
            new Gauge(
                "tidelog_link_lag_records",
                "Offsets that the link has yet to copy",
                LinkStatus::lagRecords),
            new Gauge(
                "tidelog_link_stranded_records",
                "Offsets that the source has assigned since the promotion",
                LinkStatus::strandedRecords),
            new Gauge(
                "tidelog_link_alerts",
                "The alerts in the link's status: a failed topic, an unreachable source, or stranded records",
                status -> status.alerts().size()))) {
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
                                  (double) gauge.getValue().applyAsLong(status), status.name())))
          .register(registry);
    }
  }
}
