package io.tidelog.emulator.object;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpServerCodec;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cloud.s3.ObjectServiceSettings;
import io.tidelog.cloud.s3.S3Clients;
import io.tidelog.common.Node;
import io.tidelog.common.ResourceStack;
import io.tidelog.common.node.ServiceNode;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.ReloadingTlsContext;
import io.tidelog.rpc.TlsContexts;
import io.tidelog.rpc.Transport;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A stand-in for S3 that serves one bucket from a directory, with one thread per connection. */
public final class ObjectServiceNode {
  private static final int MAX_CONNECTION_COUNT = 8192;
  private static final int MAX_RECEIVE_BYTES = 512 << 10;
  private static final int MAX_HEAD_BYTES = 16 << 10;

  private ObjectServiceNode() {}

  public static Node startNode(Settings settings, PrometheusRegistry registry) {
    verifyListenerIsProtected(settings);
    return ServiceNode.startNode(
        settings,
        (directory, resources) -> {
          var bucket = new Bucket(directory);
          var meter = new CostMeter(directory.resolve("meter"));
          var endpoint = new S3Endpoint(settings, bucket, meter);
          EventLoopGroup eventLoops =
              Transport.createGroup(
                  "object-io", Math.min(4, Runtime.getRuntime().availableProcessors()));
          resources.addResource(() -> Transport.closeGroup(eventLoops));
          bindListener(settings, eventLoops, createConnectionThreads(resources), endpoint);
          var _ =
              eventLoops.scheduleAtFixedRate(
                  () ->
                      meter.addCount(
                          CostMeter.Counter.STORED_MIB_SECONDS, bucket.getStoredBytes() >> 20),
                  1,
                  1,
                  TimeUnit.SECONDS);
          ObjectServiceMetrics.registerMetrics(endpoint, registry);
        });
  }

  private static Executor createConnectionThreads(ResourceStack resources) {
    var threads =
        new ThreadPoolExecutor(
            0,
            MAX_CONNECTION_COUNT,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name("object-connection-", 0).factory());
    resources.addResource(
        () -> {
          threads.shutdownNow();
          threads.close();
        });
    return threads;
  }

  private static void bindListener(
      Settings settings,
      EventLoopGroup eventLoops,
      Executor connectionThreads,
      S3Endpoint endpoint) {
    ReloadingTlsContext tlsContext =
        TlsContexts.loadServerContext(
            settings,
            ObjectServiceSettings.TLS_CERTIFICATE_FILE,
            ObjectServiceSettings.TLS_KEY_FILE);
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
                      channel
                          .pipeline()
                          .addLast(tlsContext.getContext().newHandler(channel.alloc()));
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
        settings.getValue(NodeSettings.BIND_HOST),
        settings.getValue(ObjectServiceSettings.PORT),
        ObjectServiceSettings.PORT.key());
  }

  private static void verifyListenerIsProtected(Settings settings) {
    String host = settings.getValue(NodeSettings.BIND_HOST);
    if (Transport.isBeyondLoopback(host)
        && S3Clients.readAccessKeys(settings) == null
        && !settings.getValue(ObjectServiceSettings.ALLOW_UNAUTHENTICATED)) {
      throw new ConfigurationException(
          "bind.host="
              + host
              + " exposes the object service beyond the loopback interface. Set object.access.key and object.secret.key, or object.service.allow.unauthenticated=true on a trusted network");
    }
  }
}
