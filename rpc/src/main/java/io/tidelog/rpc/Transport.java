package io.tidelog.rpc;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.SocketProtocolFamily;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidelog.common.settings.ConfigurationException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Creates the event loops and listening sockets of Netty's epoll transport. */
public final class Transport {
  private static final int SHUTDOWN_TIMEOUT_MS = 2000;

  private Transport() {}

  /** Returns a group of daemon threads whose names start with {@code name}. */
  public static EventLoopGroup createGroup(String name, int threadCount) {
    return createGroup(new DefaultThreadFactory(name, true), threadCount);
  }

  public static EventLoopGroup createGroup(ThreadFactory threadFactory, int threadCount) {
    return new MultiThreadIoEventLoopGroup(threadCount, threadFactory, EpollIoHandler.newFactory());
  }

  /** Closes the group's channels and waits for its threads. Must not be called from one of them. */
  public static void closeGroup(EventLoopGroup group) {
    group
        .shutdownGracefully(0, SHUTDOWN_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .awaitUninterruptibly(SHUTDOWN_TIMEOUT_MS);
  }

  /** Returns whether a listener bound to {@code host} is reachable from other machines. */
  public static boolean isBeyondLoopback(String host) {
    var address = new InetSocketAddress(host, 0);
    return !address.isUnresolved() && !address.getAddress().isLoopbackAddress();
  }

  /** Binds a listener, or throws a ConfigurationException that names {@code portKey}. */
  public static Channel bindListener(
      ServerBootstrap bootstrap, String host, int port, String portKey) {
    return bindListener(bootstrap, null, host, port, portKey);
  }

  /** Without a {@code family}, the socket is dual-stack where the system has IPv6. */
  public static Channel bindListener(
      ServerBootstrap bootstrap,
      @Nullable SocketProtocolFamily family,
      String host,
      int port,
      String portKey) {
    ChannelFactory<EpollServerSocketChannel> factory = () -> new EpollServerSocketChannel(family);
    ChannelFuture result =
        bootstrap
            .channelFactory(factory)
            .option(ChannelOption.SO_REUSEADDR, true)
            .bind(new InetSocketAddress(host, port))
            .awaitUninterruptibly();
    if (!result.isSuccess()) {
      throw new ConfigurationException(
          "Cannot listen on bind.host=%s with %s=%d: %s"
              .formatted(
                  host,
                  portKey,
                  port,
                  Objects.toString(result.cause().getMessage(), "unknown host")));
    }
    return result.channel();
  }

  /** Returns the IP address of the channel's peer, or an empty string if it has none. */
  public static String getRemoteHost(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? NetUtil.toAddressString(address.getAddress())
        : "";
  }
}
