package io.tidelog.cli.node;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.prometheus.metrics.exporter.httpserver.MetricsHandler;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cli.config.ProcessSettings;
import io.tidelog.cli.http.HttpResponses;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/** The HTTP server of a node. It binds when constructed, and answers once started. */
public final class HttpEndpoint {
  public static final String HEALTH_PATH = "/health";
  public static final String METRICS_PATH = "/metrics";
  private final HttpServer server;

  HttpEndpoint(Settings settings) {
    // The JDK's server takes its limits only from system properties. The time is in seconds.
    System.setProperty("jdk.httpserver.maxConnections", "256");
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    System.setProperty("sun.net.httpserver.maxRspTime", "60");
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", "16384");
    System.setProperty("sun.net.httpserver.nodelay", "true");
    String host = settings.get(NodeSettings.BIND_HOST);
    int port = settings.get(ProcessSettings.HTTP_PORT);
    try {
      server = HttpServer.create(new InetSocketAddress(host, port), 0);
    } catch (IOException e) {
      throw new ConfigurationException(
          "Cannot listen on bind.host=" + host + ", http.port=" + port + ": " + e.getMessage());
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
  }

  void addHandler(String path, HttpHandler handler) {
    server.createContext(path, handler);
  }

  void start(PrometheusRegistry registry, BooleanSupplier isReady) {
    addHandler(METRICS_PATH, new MetricsHandler(registry));
    addHandler(
        HEALTH_PATH,
        exchange -> {
          boolean ready = isReady.getAsBoolean();
          HttpResponses.sendText(exchange, ready ? 200 : 503, ready ? "ready" : "not ready");
        });
    server.start();
  }
}
