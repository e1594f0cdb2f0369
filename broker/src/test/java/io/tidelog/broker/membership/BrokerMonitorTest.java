package io.tidelog.broker.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.common.ManualScheduler;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.rpc.RpcServer;
import io.tidelog.rpc.Transport;
import java.util.AbstractList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BrokerMonitorTest {
  @Test
  void submitsNoTaskOnceItIsClosed() {
    var scheduler = new ManualScheduler();
    var useCount = new AtomicInteger();
    var channels =
        new AbstractList<Channel>() {
          @Override
          public Channel get(int index) {
            throw new IndexOutOfBoundsException(index);
          }

          @Override
          public int size() {
            useCount.incrementAndGet();
            return 0;
          }
        };
    var settings = new Settings(Map.of("node.id", "0"));
    EventLoopGroup rpcLoop = Transport.createGroup("rpc", 1);
    try (var server = new RpcServer(rpcLoop, settings)) {
      var monitor =
          new BrokerMonitor(
              settings,
              scheduler,
              _ -> useCount.incrementAndGet(),
              () -> CompletableFuture.completedFuture(true),
              rpcLoop.next(),
              server,
              () -> ClusterView.EMPTY,
              channels,
              new PrometheusRegistry());
      monitor.startMonitoring();
      scheduler.runFor(1000);
      assertTrue(useCount.getAndSet(0) > 0);

      monitor.close();
      scheduler.runFor(5000);

      assertEquals(0, useCount.get());
    } finally {
      Transport.closeGroup(rpcLoop);
    }
  }
}
