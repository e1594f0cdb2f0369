package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.EventLoopScheduler;
import io.tidelog.rpc.Transport;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NetworkLoopTest {
  @Test
  void releasesItsSharedBuffersAtShutdown() {
    var settings = new Settings(Map.of());
    var loops = new NetworkLoops(settings, new Pacer(settings, System.nanoTime()));
    SharedBuffers shared = loops.getLoops().getFirst().getSharedBuffers();
    ByteBuf buffer =
        CompletableFuture.supplyAsync(
                () -> shared.retainReadBuffer(UnpooledByteBufAllocator.DEFAULT), loops.getLogLoop())
            .join();

    Transport.closeGroup(loops);
    loops.terminationFuture().syncUninterruptibly();

    assertTrue(buffer.release());
  }

  @Test
  void leavesAnIdleConnectionOnALoopThatGivesUpAllItsWork() {
    var channel = new EmbeddedChannel();
    var scheduler = new EventLoopScheduler(channel.eventLoop(), new Object());
    var source = new NetworkLoop(0, channel.eventLoop(), scheduler);
    var connection =
        new Connection(
            channel,
            new ClientState(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 1), "PLAINTEXT"),
            Map.of(),
            ListenerResources.createFromSettings(new Settings(Map.of()), new PrometheusRegistry()),
            source);
    channel.pipeline().addLast(connection);

    source.moveConnections(1, new NetworkLoop(1, channel.eventLoop(), scheduler));

    assertEquals(1, source.getConnectionCount());
    assertFalse(connection.isMoving());
  }
}
