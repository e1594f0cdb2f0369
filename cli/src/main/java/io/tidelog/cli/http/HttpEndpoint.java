package io.tidelog.cli.http;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.prometheus.metrics.exporter.httpserver.MetricsHandler;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cli.config.ProcessSettings;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/** The HTTP server of a node. It binds when constructed, and answers once started. */
public final class HttpEndpoint implements AutoCloseable {
  static final String HEALTH_PATH = "/health";
  static final String METRICS_PATH = "/metrics";
  private final AccessPolicy accessPolicy;
  private final HttpServer server;

  public HttpEndpoint(Settings settings) {
    // The JDK's server takes its limits only from system properties. Times are in seconds.
    System.setProperty("jdk.httpserver.maxConnections", "256");
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    System.setProperty("sun.net.httpserver.maxRspTime", "60");
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", "16384");
    System.setProperty("sun.net.httpserver.nodelay", "true");
    accessPolicy = new AccessPolicy(settings);
    String host = settings.getValue(NodeSettings.BIND_HOST);
    int port = settings.getValue(ProcessSettings.HTTP_PORT);
    try {
      server = createServer(settings);
      server.bind(new InetSocketAddress(host, port), 0);
    } catch (IOException e) {
      throw new ConfigurationException(
          "Cannot listen on bind.host=" + host + ", http.port=" + port + ": " + e.getMessage());
    }
    // Handlers wait for locks that event loops hold, which virtual threads would do on few
    // carriers.
    server.setExecutor(
        Executors.newCachedThreadPool(Thread.ofPlatform().name("http-", 0).daemon().factory()));
  }

  /** Serves the paths that start with {@code path}. The handler may throw {@link HttpException}. */
  public void addHandler(String path, HttpHandler handler) {
    server.createContext(
        path,
        exchange -> {
          try {
            handler.handle(exchange);
          } catch (HttpException e) {
            if (e.getStatus() == 401) {
              exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
            }
            HttpResponses.sendText(exchange, e.getStatus(), String.valueOf(e.getMessage()));
          }
        });
  }

  public void startServer(PrometheusRegistry registry, BooleanSupplier isReady) {
    var metricsHandler = new MetricsHandler(registry);
    addHandler(
        METRICS_PATH,
        exchange -> {
          accessPolicy.requireReader(exchange);
          metricsHandler.handle(exchange);
        });
    addHandler(
        HEALTH_PATH,
        exchange -> {
          boolean ready = isReady.getAsBoolean();
          HttpResponses.sendText(exchange, ready ? 200 : 503, ready ? "ready" : "not ready");
        });
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static HttpServer createServer(Settings settings) throws IOException {
    if (!settings.getValue(HttpSettings.TLS_ENABLED)) {
      return HttpServer.create();
    }
    var configurator = new HttpsConfigurator(HttpTls.createServerContext(settings));
    HttpsServer server = HttpsServer.create();
    server.setHttpsConfigurator(configurator);
    return server;
  }
}
