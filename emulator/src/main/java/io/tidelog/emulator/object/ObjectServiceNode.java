package io.tidelog.emulator.object;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cloud.object.S3Clients;
import io.tidelog.common.Node;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.Transport;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** A stand-in for S3 that serves one bucket from a directory, with one thread per connection. */
public final class ObjectServiceNode implements Node {
  private static final int MAX_CONNECTION_COUNT = 8192;
  private static final int MAX_RECEIVE_BYTES = 512 << 10;
  private static final int MAX_HEAD_BYTES = 16 << 10;

  private final Bucket bucket;
  private final EventLoopGroup eventLoops =
      Transport.createGroup("object-io", Math.min(4, Runtime.getRuntime().availableProcessors()));
  private final ExecutorService connectionThreads =
      new ThreadPoolExecutor(
          0,
          MAX_CONNECTION_COUNT,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().name("object-connection-", 0).factory());

  private ObjectServiceNode(Bucket bucket) {
    this.bucket = bucket;
  }

  public static ObjectServiceNode start(Settings settings, PrometheusRegistry registry) {
    verifyListenerIsProtected(settings);
    SslContext tlsContext = createTlsContext(settings);
    Path directory = Path.of(settings.get(NodeSettings.DATA_DIRECTORY));
    ObjectServiceNode node = null;
    try {
      node = new ObjectServiceNode(new Bucket(directory));
      node.startServing(settings, new CostMeter(directory.resolve("meter")), tlsContext, registry);
      return node;
    } catch (IOException | ConfigurationException e) {
      if (node != null) {
        node.close();
      }
      throw e instanceof ConfigurationException invalid
          ? invalid
          : new ConfigurationException("Cannot use data.directory=" + directory + ": " + e);
    }
  }

  private void startServing(
      Settings settings,
      CostMeter meter,
      @Nullable SslContext tlsContext,
      PrometheusRegistry registry) {
    var endpoint = new S3Endpoint(settings, bucket, meter);
    var bootstrap =
        new ServerBootstrap()
            .group(eventLoops)
            .childOption(ChannelOption.AUTO_READ, false)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(1024, 4096, MAX_RECEIVE_BYTES))
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (tlsContext != null) {
                      channel.pipeline().addLast(tlsContext.newHandler(channel.alloc()));
                    }
                    var connection = new HttpConnection(channel);
                    channel
                        .pipeline()
                        .addLast(
                            new HttpServerCodec(MAX_HEAD_BYTES, MAX_HEAD_BYTES, MAX_RECEIVE_BYTES),
                            connection);
                    try {
                      connectionThreads.execute(() -> endpoint.serveConnection(connection));
                    } catch (RejectedExecutionException e) {
                      var _ = channel.close();
                    }
                  }
                });
    Transport.bindListener(
        bootstrap,
        settings.get(NodeSettings.BIND_HOST),
        settings.get(ObjectServiceSettings.PORT),
        ObjectServiceSettings.PORT.key());
    var _ =
        eventLoops.scheduleAtFixedRate(
            () ->
                meter.addCount(CostMeter.Counter.STORED_MIB_SECONDS, bucket.getStoredBytes() >> 20),
            1,
            1,
            TimeUnit.SECONDS);
    registerMetrics(endpoint, registry);
  }

  @Override
  public boolean isReady() {
    return !eventLoops.isShuttingDown();
  }

  @Override
  public void close() {
    connectionThreads.shutdownNow();
    connectionThreads.close();
    Transport.closeGroup(eventLoops);
    try {
      bucket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void registerMetrics(S3Endpoint endpoint, PrometheusRegistry registry) {
    CounterWithCallback.builder()
        .name("tidelog_object_service_requests_total")
        .help("Billed S3 requests")
        .labelNames("operation")
        .callback(
            callback -> {
              ObjectUsage usage = endpoint.getUsage();
              callback.call((double) usage.putCount(), "put");
              callback.call((double) usage.getCount(), "get");
              callback.call((double) usage.listCount(), "list");
              callback.call((double) usage.deleteCount(), "delete");
            })
        .register(registry);
    CounterWithCallback.builder()
        .name("tidelog_object_service_transferred_bytes_total")
        .help("Object content written and read")
        .labelNames("operation")
        .callback(
            callback -> {
              ObjectUsage usage = endpoint.getUsage();
              callback.call((double) usage.writtenBytes(), "put");
              callback.call((double) usage.readBytes(), "get");
            })
        .register(registry);
    CounterWithCallback.builder()
        .name("tidelog_object_service_cost_usd_total")
        .help("Cost of requests and storage at S3 list prices")
        .callback(callback -> callback.call(endpoint.getUsage().costUsd()))
        .register(registry);
    GaugeWithCallback.builder()
        .name("tidelog_object_service_objects")
        .help("Stored objects")
        .callback(callback -> callback.call((double) endpoint.getUsage().objectCount()))
        .register(registry);
    GaugeWithCallback.builder()
        .name("tidelog_object_service_stored_bytes")
        .help("Stored object content")
        .callback(callback -> callback.call((double) endpoint.getUsage().storedBytes()))
        .register(registry);
  }

  private static void verifyListenerIsProtected(Settings settings) {
    String host = settings.get(NodeSettings.BIND_HOST);
    if (Transport.isBeyondLoopback(host)
        && S3Clients.readAccessKeys(settings) == null
        && !settings.get(ObjectServiceSettings.ALLOW_UNAUTHENTICATED)) {
      throw new ConfigurationException(
          "bind.host="
              + host
              + " exposes the object service beyond the loopback interface. Set object.access.key and object.secret.key, or object.service.allow.unauthenticated=true on a trusted network");
    }
  }

  private static @Nullable SslContext createTlsContext(Settings settings) {
    String certificateFile = settings.get(ObjectServiceSettings.TLS_CERTIFICATE_FILE);
    String keyFile = settings.get(ObjectServiceSettings.TLS_KEY_FILE);
    try {
      return certificateFile.isEmpty() && keyFile.isEmpty()
          ? null
          : SslContextBuilder.forServer(new File(certificateFile), new File(keyFile)).build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new ConfigurationException(
          "Cannot load object.service.tls.certificate.file and object.service.tls.key.file: "
              + e.getMessage());
    }
  }
}
