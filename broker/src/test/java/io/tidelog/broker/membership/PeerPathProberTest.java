package io.tidelog.broker.membership;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.EventLoopGroup;
import io.tidelog.common.Address;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.rpc.RpcServer;
import io.tidelog.rpc.Transport;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PeerPathProberTest {
  @Test
  @Timeout(60)
  void findsAConnectionHalfOpenOnlyIfThePeerNeitherAnswersNorClosesIt()
      throws InterruptedException {
    var settings = new Settings(Map.of("node.id", "0"));
    EventLoopGroup localLoop = Transport.createGroup("local", 1);
    EventLoopGroup peerLoop = Transport.createGroup("peer", 1);
    var resumption = new CompletableFuture<Void>();
    try (var localServer = new RpcServer(localLoop, settings)) {
      PeerPathProber prober;
      Broker peer;
      try (var peerServer = new RpcServer(peerLoop, settings)) {
        var _ = new PeerPathProber(settings, peerLoop.next(), peerServer, () -> ClusterView.EMPTY);
        Address address = peerServer.startListening(0);
        peer = new Broker(1, 1, "host", address, address, Broker.Phase.ACTIVE);
        var view =
            new ClusterView(
                1, "cluster", Map.of(1, peer), Map.of(), Map.of(), Map.of(), Map.of(), Map.of());
        prober = new PeerPathProber(settings, localLoop.next(), localServer, () -> view);
        assertFalse(prober.checkHalfOpenConnection(peer).join(), "Without a connection");
        prober.startProbes();
        while (prober.getRoundTripMsByPeerId().getOrDefault(1, Integer.MAX_VALUE) > 100) {
          Thread.sleep(20);
        }

        peerLoop.execute(resumption::join);
        boolean halfOpen = prober.checkHalfOpenConnection(peer).join();
        resumption.complete(null);
        assertTrue(halfOpen, "While the peer is silent");
      }
      while (!prober.getUnreachablePeerIds().contains(1)) {
        Thread.sleep(20);
      }

      assertFalse(prober.checkHalfOpenConnection(peer).join(), "After the peer has closed it");
    } finally {
      Transport.closeGroup(localLoop);
      Transport.closeGroup(peerLoop);
    }
  }
}
