package io.tidelog.broker.forwarding;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.network.ClientState;
import io.tidelog.common.Completions;
import io.tidelog.metadata.model.Broker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The tunnels of one client connection, each opened by its first request. Confined to its loop. */
final class ClientTunnels implements PeerTransport {
  private static final long OPEN_TIMEOUT_MS = 5000;

  private final RequestForwarder forwarder;
  private final ForwardingLoop loop;
  private final ClientState client;
  private final Map<Integer, Tunnel> tunnelsByBrokerId = new HashMap<>();

  private boolean clientClosed;

  ClientTunnels(RequestForwarder forwarder, ForwardingLoop loop, ClientState client) {
    this.forwarder = forwarder;
    this.loop = loop;
    this.client = client;
  }

  /** Thread-safe. */
  ForwardingLoop getLoop() {
    return loop;
  }

  @Override
  public CompletableFuture<ByteBuf> sendRequest(
      int brokerId, ByteBuf request, long timeoutMs, boolean outlivesClient) {
    Tunnel tunnel = tunnelsByBrokerId.get(brokerId);
    if (tunnel == null || tunnel.isClosed()) {
      tunnel = openTunnel(brokerId);
    }
    return tunnel.sendRequest(request, timeoutMs, outlivesClient);
  }

  @Override
  public void endWait(int brokerId) {
    Tunnel tunnel = tunnelsByBrokerId.get(brokerId);
    if (tunnel != null) {
      tunnel.endWait();
    }
  }

  void closeTunnelsToFailedBrokers() {
    List.copyOf(tunnelsByBrokerId.values())
        .forEach(tunnel -> tunnel.closeIfPeerFailed(forwarder.getView()));
    tunnelsByBrokerId.values().removeIf(Tunnel::isClosed);
  }

  void onClientClosed() {
    clientClosed = true;
    tunnelsByBrokerId.values().forEach(Tunnel::onClientClosed);
  }

  private Tunnel openTunnel(int brokerId) {
    Broker peer = forwarder.getView().brokers().get(brokerId);
    var tunnel =
        new Tunnel(
            brokerId,
            peer == null ? 0 : peer.brokerEpoch(),
            loop.eventLoop(),
            this::tryAllocateResponse);
    tunnelsByBrokerId.put(brokerId, tunnel);
    if (peer == null || !peer.isRunning()) {
      loop.eventLoop().execute(() -> tunnel.closeTunnel("it is not running"));
      return tunnel;
    }
    if (clientClosed) {
      tunnel.onClientClosed();
    }
    var _ =
        loop.rpcClient()
            .openUpgradedChannel(
                peer.rpcAddress(), Tunnel.OPEN_METHOD, client.getOrigin(), OPEN_TIMEOUT_MS)
            .whenComplete(
                (channel, error) -> {
                  if (error != null) {
                    tunnel.closeTunnel(
                        String.valueOf(Completions.unwrapFailure(error).getMessage()));
                  } else {
                    forwarder.admitTunnel(channel, client);
                    tunnel.attachChannel(channel);
                  }
                });
    return tunnel;
  }

  private @Nullable ByteBuf tryAllocateResponse(int sizeBytes) {
    return forwarder.getResponseMemory().tryAllocateBuffer(client, loop.allocator(), sizeBytes);
  }
}
