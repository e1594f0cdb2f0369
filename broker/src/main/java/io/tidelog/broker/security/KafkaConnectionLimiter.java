package io.tidelog.broker.security;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.broker.limits.HeapShare;
import io.tidelog.broker.limits.RateLimitedLogger;
import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.network.ConnectionAdmission;
import io.tidelog.broker.network.ListenerSettings;
import io.tidelog.metadata.model.DynamicSettings;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Applies the limits on the number and the rate of connections, and then authenticates.
 * Thread-safe.
 */
final class KafkaConnectionLimiter implements ConnectionAdmission {
  private static final RateLimitedLogger LOG =
      new RateLimitedLogger(LoggerFactory.getLogger(KafkaConnectionLimiter.class));
  private static final int HEAP_BYTES_PER_CONNECTION = 16 << 10;
  private static final int HEAP_BYTES_PER_LARGE_HANDSHAKE = 256 << 10;
  private static final long MAX_ADDRESS_DELAY_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_BROKER_DELAY_NS = TimeUnit.SECONDS.toNanos(8);

  private final DynamicSettings settings;
  private final Quotas quotas;
  private final Map<String, ChannelAuthenticator> authenticatorsByListener;
  private final ChannelAuthenticator.SharedResources authenticationResources;
  private final ConnectionTable<Channel> table = new ConnectionTable<>();
  private final ConnectionTable<Channel> tunnels = new ConnectionTable<>();
  private final ConnectionTable<Channel> largeHandshakes = new ConnectionTable<>();
  private final ConnectionRateLimit addressRates = new ConnectionRateLimit(MAX_ADDRESS_DELAY_NS);
  private final ConnectionRateLimit brokerRate = new ConnectionRateLimit(MAX_BROKER_DELAY_NS);
  private final int heapMaxCount = (int) (HeapShare.getHeapBytes() / HEAP_BYTES_PER_CONNECTION);
  private final DescriptorBudget descriptors = DescriptorBudget.createForProcess();

  KafkaConnectionLimiter(
      DynamicSettings settings,
      Quotas quotas,
      Map<String, ChannelAuthenticator> authenticatorsByListener,
      ChannelAuthenticator.SharedResources authenticationResources,
      PrometheusRegistry metrics) {
    this.settings = settings;
    this.quotas = quotas;
    this.authenticatorsByListener = authenticatorsByListener;
    this.authenticationResources = authenticationResources;
    GaugeWithCallback.builder()
        .name("tidelog_kafka_connections")
        .help("Open client connections")
        .callback(callback -> callback.call(table.getConnectionCount()))
        .register(metrics);
  }

  @Override
  public boolean requiresHandshake(String listenerName) {
    return authenticatorsByListener.containsKey(listenerName);
  }

  @Override
  public void admitChannel(Channel channel, ClientState client, Runnable onAdmitted) {
    InetAddress address = ((InetSocketAddress) channel.remoteAddress()).getAddress();
    long delayNs = reserveCreation(address);
    if (delayNs == ConnectionRateLimit.REFUSED) {
      closeChannel(channel, address, "the rate of new connections exceeds its quota");
      return;
    }
    int configuredCount = settings.getValue(ListenerSettings.MAX_CONNECTIONS);
    int maxCount =
        Math.min(
            configuredCount == 0 ? heapMaxCount : configuredCount,
            descriptors.getMaxClientCount(tunnels.getConnectionCount()));
    int maxCountPerAddress = getMaxCount(settings, address);
    Channel excess = table.addConnection(address, channel, maxCount, maxCountPerAddress);
    if (excess != null) {
      closeChannel(
          excess,
          address,
          "kafka.max.connections=%d, within the limit of open files, or kafka.max.connections.per.ip=%d is reached"
              .formatted(maxCount, maxCountPerAddress));
      if (excess.equals(channel)) {
        return;
      }
    }
    channel.closeFuture().addListener(_ -> table.removeConnection(address, channel));
    if (delayNs == 0) {
      authenticateChannel(channel, address, client, onAdmitted);
      return;
    }
    channel.config().setAutoRead(false);
    var _ =
        channel
            .eventLoop()
            .schedule(
                () -> {
                  if (channel.isActive()) {
                    authenticateChannel(channel, address, client, onAdmitted);
                    channel.config().setAutoRead(true);
                  }
                },
                delayNs,
                TimeUnit.NANOSECONDS);
  }

  @Override
  public void admitTunnel(Channel channel, ClientState client) {
    InetAddress address = client.getAddress();
    int maxCount =
        Math.min(heapMaxCount, descriptors.getMaxTunnelCount(table.getConnectionCount()));
    Channel excess = tunnels.addConnection(address, channel, maxCount, Integer.MAX_VALUE);
    tunnels.markEstablished(address, channel);
    channel.closeFuture().addListener(_ -> tunnels.removeConnection(address, channel));
    if (excess != null) {
      closeChannel(excess, address, "this broker already has tunnelCount=" + maxCount);
    }
  }

  /** Ignores a dynamic limit of 0 without overrides, since no client could connect to undo it. */
  static int getMaxCount(DynamicSettings settings, InetAddress address) {
    Map<InetAddress, Integer> overrides =
        settings.getValue(ListenerSettings.MAX_CONNECTIONS_PER_ADDRESS_OVERRIDES);
    int maxCount = settings.getValue(ListenerSettings.MAX_CONNECTIONS_PER_ADDRESS);
    return maxCount == 0 && overrides.isEmpty()
        ? settings.getStaticValue(ListenerSettings.MAX_CONNECTIONS_PER_ADDRESS)
        : overrides.getOrDefault(address, maxCount);
  }

  private long reserveCreation(InetAddress address) {
    long nowNs = System.nanoTime();
    long addressDelayNs =
        addressRates.reserveConnection(address, quotas.getConnectionRate(address), nowNs);
    if (addressDelayNs == ConnectionRateLimit.REFUSED) {
      return addressDelayNs;
    }
    return Math.max(
        addressDelayNs,
        brokerRate.reserveConnection(
            this, settings.getValue(ListenerSettings.MAX_CONNECTION_RATE), nowNs));
  }

  private void authenticateChannel(
      Channel channel, InetAddress address, ClientState client, Runnable onAdmitted) {
    ChannelAuthenticator authenticator = authenticatorsByListener.get(client.getListenerName());
    if (authenticator != null) {
      var inputLimiter = new HandshakeInputLimiter(() -> addLargeHandshake(channel, address));
      channel.pipeline().addFirst(inputLimiter);
      authenticator.authenticateChannel(
          authenticationResources,
          channel,
          client,
          () -> {
            table.markEstablished(address, channel);
            largeHandshakes.removeConnection(address, channel);
            channel.pipeline().remove(inputLimiter);
            onAdmitted.run();
          });
      return;
    }
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object message) {
                table.markEstablished(address, channel);
                context.pipeline().remove(this);
                context.fireChannelRead(message);
              }
            });
    onAdmitted.run();
  }

  /** At the limit, closes the oldest large handshake of the address that has the most. */
  private void addLargeHandshake(Channel channel, InetAddress address) {
    int maxCount = (int) (HeapShare.getHeapBytes() / HEAP_BYTES_PER_LARGE_HANDSHAKE);
    Channel excess = largeHandshakes.addConnection(address, channel, maxCount, Integer.MAX_VALUE);
    channel.closeFuture().addListener(_ -> largeHandshakes.removeConnection(address, channel));
    if (excess != null) {
      closeChannel(
          excess,
          address,
          "%d connections have sent more than %d bytes without authenticating"
              .formatted(maxCount, HandshakeInputLimiter.SMALL_HANDSHAKE_BYTES));
    }
  }

  private static void closeChannel(Channel channel, InetAddress cause, String reason) {
    LOG.logEvent(
        cause, () -> "Closing the connection from " + channel.remoteAddress() + ": " + reason);
    var _ = channel.close();
  }
}
