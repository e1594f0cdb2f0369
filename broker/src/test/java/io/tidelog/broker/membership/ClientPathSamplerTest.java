package io.tidelog.broker.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.tidelog.broker.membership.ClientPathSampler.ClientPaths;
import io.tidelog.metadata.model.BrokerHealth;
import io.tidelog.rpc.Transport;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClientPathSamplerTest {
  /** A socket drops the packets whose TTL is below this option. */
  private static final IntegerUnixChannelOption IP_MINTTL =
      new IntegerUnixChannelOption("IP_MINTTL", /* level= */ 0, /* optname= */ 21);

  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
  private static final int HASH = LOOPBACK.hashCode();
  private static final Map<Integer, Integer> UNREACHABLE =
      Map.of(HASH, BrokerHealth.MAX_ROUND_TRIP_MS);

  private final EventLoopGroup loops = Transport.createGroup("test", 1);
  private Channel client;
  private EpollSocketChannel accepted;
  private TcpStatistics statistics;
  private final ClientPathSampler sampler =
      new ClientPathSampler(
          channel -> statistics != null ? statistics : TcpStatistics.readStatistics(channel));

  @BeforeEach
  void connectClient() {
    var connection = new CompletableFuture<EpollSocketChannel>();
    Channel server =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<EpollSocketChannel>() {
                  @Override
                  protected void initChannel(EpollSocketChannel channel) {
                    connection.complete(channel);
                  }
                })
            .bind(LOOPBACK, 0)
            .syncUninterruptibly()
            .channel();
    client =
        new Bootstrap()
            .group(loops)
            .channel(EpollSocketChannel.class)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(server.localAddress())
            .syncUninterruptibly()
            .channel();
    accepted = connection.join();
  }

  @AfterEach
  void closeChannels() {
    Transport.closeGroup(loops);
  }

  @Test
  void distinguishesAnIdleHostFromACutBetweenRequests() throws InterruptedException {
    for (int count = 0; count < 5; count++) {
      accepted.writeAndFlush(Unpooled.wrappedBuffer(new byte[1])).syncUninterruptibly();
      assertEquals(Set.of(HASH), takeSample().contactAgeMsByHash().keySet());
    }
    Predicate<ClientPaths> isIdle =
        paths ->
            paths.roundTripMsByHash().isEmpty() && paths.contactAgeMsByHash().containsKey(HASH);
    waitUntil(isIdle);

    client.config().setOption(IP_MINTTL, 255);
    waitUntil(paths -> paths.roundTripMsByHash().equals(UNREACHABLE));

    client.config().setOption(IP_MINTTL, 0);
    waitUntil(isIdle);
  }

  @Test
  void ignoresAPathThatHasNeverAnsweredAProbe() {
    for (int count = 0; count < 10; count++) {
      statistics = new TcpStatistics(1, 0, 0, 0, 0, 0);
      assertEquals(Map.of(HASH, 1), takeSample().roundTripMsByHash());
      statistics = new TcpStatistics(1, 0, 5_000, 5_000, 0, 4);
      assertEquals(Map.of(), takeSample().roundTripMsByHash());
    }
  }

  @Test
  void omitsTheRoundTripThatABulkTransferCauses() {
    statistics = new TcpStatistics(300, 3_000, 0, 0, 0, 0);
    assertEquals(Map.of(HASH, 300), takeSample().roundTripMsByHash());
    for (long unacknowledgedBytes : List.of(3_000_000L, 0L)) {
      statistics = new TcpStatistics(300, unacknowledgedBytes, 0, 0, 0, 0);
      assertEquals(new ClientPaths(Map.of(), Map.of(HASH, 0)), takeSample());
    }
  }

  private ClientPaths takeSample() {
    return sampler.measureRoundTrips(List.of(accepted));
  }

  private void waitUntil(Predicate<ClientPaths> condition) throws InterruptedException {
    for (int count = 0; !condition.test(takeSample()); count++) {
      assertTrue(count < 200, () -> "Timed out with paths=" + takeSample());
      Thread.sleep(100);
    }
  }
}
