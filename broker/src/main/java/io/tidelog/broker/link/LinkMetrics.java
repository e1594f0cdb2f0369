package io.tidelog.broker.link;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.link.control.LinkStatus;
import io.tidelog.metadata.model.Link;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The metrics of the links. */
public final class LinkMetrics {
  private LinkMetrics() {}

  public static void registerCopiedBytes(LongSupplier getCopiedBytes, PrometheusRegistry registry) {
    CounterWithCallback.builder()
        .name("tidelog_link_copied_bytes_total")
        .help("Bytes of the batches that links have copied to this broker, including relayed ones")
        .callback(callback -> callback.call((double) getCopiedBytes.getAsLong()))
        .register(registry);
  }

  /** Every broker reports these, so that a link is known while no manager has its status. */
  static void registerLinks(Supplier<List<Link>> listLinks, PrometheusRegistry registry) {
    GaugeWithCallback.builder()
        .name("tidelog_link_paused")
        .help("1 if the link is paused, and otherwise 0")
        .labelNames("link")
        .callback(
            callback ->
                listLinks
                    .get()
                    .forEach(
                        link ->
                            callback.call(link.phase() == Link.Phase.PAUSED ? 1 : 0, link.name())))
        .register(registry);
  }

  /** Only the links' manager has statuses. */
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
