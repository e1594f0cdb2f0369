package io.tidelog.system.console;

import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cli.console.ConsoleBackend;
import io.tidelog.cli.console.ConsoleHandler;
import io.tidelog.cli.http.HttpEndpoint;
import io.tidelog.common.settings.Settings;
import io.tidelog.system.PortRange;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/** A controller's HTTP endpoint in front of a {@link FakeFleet}. */
final class ConsoleServer implements AutoCloseable {
  static final String OPERATOR_TOKEN = "operator-token";
  static final String READ_TOKEN = "read-token";

  final FakeFleet fleet = new FakeFleet();
  private final PortRange ports = PortRange.acquireRange();
  private final HttpEndpoint endpoint;

  ConsoleServer(Map<String, String> overrides) {
    this(overrides, UnaryOperator.identity());
  }

  /** {@code selectBackend} receives {@link #fleet}. */
  ConsoleServer(Map<String, String> overrides, UnaryOperator<ConsoleBackend> selectBackend) {
    Map<String, String> entries = new HashMap<>(overrides);
    entries.put("http.port", String.valueOf(getPort()));
    entries.putIfAbsent("http.operator.token", OPERATOR_TOKEN);
    entries.putIfAbsent("http.read.token", READ_TOKEN);
    var settings = new Settings(entries);
    endpoint = new HttpEndpoint(settings);
    ConsoleHandler.addRoutes(endpoint, new ConsoleHandler(settings, selectBackend.apply(fleet)));
    var registry = new PrometheusRegistry();
    JvmMemoryMetrics.builder().register(registry);
    endpoint.startServer(registry, () -> true);
  }

  int getPort() {
    return ports.getBasePort();
  }

  String getUrl() {
    return "http://127.0.0.1:" + getPort() + "/";
  }

  void stopEndpoint() {
    endpoint.close();
  }

  @Override
  public void close() {
    endpoint.close();
    ports.close();
  }
}
