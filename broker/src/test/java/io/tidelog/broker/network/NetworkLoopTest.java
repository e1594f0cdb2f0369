package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.netty.channel.embedded.EmbeddedChannel;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.EventLoopScheduler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NetworkLoopTest {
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
