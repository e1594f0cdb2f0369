package io.tidelog.cli.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.MetricNameFilter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tidelog.cli.config.HttpSettings;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.ConnectionLimiter;
import io.tidelog.rpc.EncryptionPolicy;
import io.tidelog.rpc.ReloadingTlsContext;
import io.tidelog.rpc.RpcSettings;
import io.tidelog.rpc.TlsContexts;
import io.tidelog.rpc.Transport;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP server of a node. It binds when constructed, and answers once started. */
public final class HttpEndpoint implements AutoCloseable {
  static final String HEALTH_PATH = "/health";
  static final String METRICS_PATH = "/metrics";

  private static final Logger LOG = LoggerFactory.getLogger(HttpEndpoint.class);
  private static final int MAX_CONNECTION_COUNT = 256;
  private static final int MAX_REQUEST_PART_BYTES = 16_384;

  private static final int THREADS_PER_ROUTE = 8;

  /** Each handler has its own threads, so that a blocked one cannot delay /health. */
  private record Route(WebHandler handler, ExecutorService executor) {}

  private final Map<String, Route> routesByPath = new ConcurrentHashMap<>();
  private final ConnectionLimiter connections = new ConnectionLimiter(MAX_CONNECTION_COUNT);
  private final AccessPolicy accessPolicy;
  private final EventLoopGroup group;
  private final Channel listener;

  public HttpEndpoint(Settings settings) {
    accessPolicy = new AccessPolicy(settings);
    ReloadingTlsContext tlsContext = createTlsContext(settings);
    var initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            if (tlsContext != null) {
              channel.pipeline().addLast(tlsContext.getContext().newHandler(channel.alloc()));
            }
            channel
                .pipeline()
                .addLast(
                    new HttpServerCodec(
                        new HttpDecoderConfig()
                            .setMaxInitialLineLength(MAX_REQUEST_PART_BYTES)
                            .setMaxHeaderSize(MAX_REQUEST_PART_BYTES)),
                    new HttpServerKeepAliveHandler(),
                    new HttpObjectAggregator(MAX_REQUEST_PART_BYTES),
                    new WebConnection(HttpEndpoint.this::dispatchRequest));
            connections.addChannel(channel);
          }
        };
    group = Transport.createGroup("http", 1);
    listener =
        Transport.bindListener(
            new ServerBootstrap()
                .group(group)
                .option(ChannelOption.AUTO_READ, false)
                .childHandler(initializer),
            settings.getValue(NodeSettings.BIND_HOST),
            settings.getValue(NodeSettings.HTTP_PORT),
            NodeSettings.HTTP_PORT.key());
  }

  /** Serves {@code path}. The handler of "/" also serves every path that has none. */
  public void addHandler(String path, WebHandler handler) {
    var executor =
        new ThreadPoolExecutor(
            THREADS_PER_ROUTE,
            THREADS_PER_ROUTE,
            1,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_CONNECTION_COUNT),
            Thread.ofPlatform().name("http-handler-", 0).daemon().factory());
    executor.allowCoreThreadTimeOut(true);
    routesByPath.put(path, new Route(handler, executor));
  }

  public void startServer(PrometheusRegistry registry, BooleanSupplier isReady) {
    GaugeWithCallback.builder()
        .name("tidelog_node_unready")
        .help("1 while /health answers 503")
        .callback(callback -> callback.call(isReady.getAsBoolean() ? 0 : 1))
        .register(registry);
    addHandler(
        METRICS_PATH,
        request -> {
          accessPolicy.requireReader(request);
          return formatMetrics(
              registry.scrape(
                  MetricNameFilter.builder()
                      .nameMustBeEqualTo(request.parameters().getOrDefault("name[]", List.of()))
                      .build()));
        });
    addHandler(
        HEALTH_PATH,
        _ ->
            isReady.getAsBoolean()
                ? WebResponse.ofText(200, "ready")
                : WebResponse.ofText(503, "not ready"));
    listener.config().setAutoRead(true);
  }

  /** Returns {@code metrics} in Prometheus's text format. */
  public static WebResponse formatMetrics(MetricSnapshots metrics) throws IOException {
    var output = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(output, metrics);
    return new WebResponse(200, PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray());
  }

  @Override
  public void close() {
    Transport.closeGroup(group);
    routesByPath.values().forEach(route -> route.executor().shutdownNow());
  }

  private CompletableFuture<WebResponse> dispatchRequest(WebRequest request) {
    Route route = routesByPath.getOrDefault(request.path(), routesByPath.get("/"));
    if (route == null) {
      return CompletableFuture.completedFuture(WebResponse.ofText(404, "There is no such page."));
    }
    try {
      return CompletableFuture.supplyAsync(
          () -> callHandler(route.handler(), request), route.executor());
    } catch (RejectedExecutionException e) {
      return CompletableFuture.completedFuture(
          WebResponse.ofText(503, "Too many requests are waiting."));
    }
  }

  private static WebResponse callHandler(WebHandler handler, WebRequest request) {
    try {
      WebResponse response = handler.handleRequest(request);
      return response.contentType().equals(PrometheusTextFormatWriter.CONTENT_TYPE)
              && request.headers().containsValue("Accept-Encoding", "gzip", true)
          ? response.compressBody()
          : response;
    } catch (HttpException e) {
      return WebResponse.ofText(e.getStatus(), String.valueOf(e.getMessage()));
    } catch (IOException | RuntimeException e) {
      LOG.warn("The HTTP request for path={} failed", request.path(), e);
      return WebResponse.ofText(500, "The request failed. The node's log has the cause.");
    }
  }

  private static @Nullable ReloadingTlsContext createTlsContext(Settings settings) {
    if (settings.getValue(HttpSettings.TLS_ENABLED)) {
      ReloadingTlsContext context =
          TlsContexts.loadServerContext(
              settings, RpcSettings.TLS_CERTIFICATE_FILE, RpcSettings.TLS_KEY_FILE);
      if (context == null) {
        throw new ConfigurationException("Setting http.tls.enabled=true needs the rpc.tls files");
      }
      return context;
    }
    String host = settings.getValue(NodeSettings.BIND_HOST);
    boolean hasToken =
        !settings.getValue(HttpSettings.OPERATOR_TOKEN).isEmpty()
            || !settings.getValue(HttpSettings.READ_TOKEN).isEmpty();
    if (hasToken && Transport.isBeyondLoopback(host)) {
      EncryptionPolicy.requireUnencryptedAllowed(
          settings,
          "HTTP tokens on bind.host=" + host,
          "Set the three rpc.tls files and http.tls.enabled=true");
    }
    return null;
  }
}
