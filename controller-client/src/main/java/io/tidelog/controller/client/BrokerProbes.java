package io.tidelog.controller.client;

import io.tidelog.metadata.model.Broker;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcServer;
import java.util.concurrent.CompletableFuture;

/**
 * The broker's side of a probe: before it fences a silent broker, the controller asks a standby
 * whether it can reach that broker.
 */
public final class BrokerProbes {
  /** The time that a standby waits for the suspect's answer. */
  public static final long PING_TIMEOUT_MS = 300;

  private BrokerProbes() {}

  public static void addHandlers(RpcServer server, RpcClient client, ControllerSession session) {
    server.addHandler(
        ControllerProtocol.PING, _ -> CompletableFuture.completedFuture(session.getLiveEpoch()));
    server.addHandler(ControllerProtocol.PROBE, suspect -> pingBroker(client, suspect));
  }

  @SuppressWarnings("NullAway") // The only value of Void is null.
  private static CompletableFuture<Boolean> pingBroker(RpcClient client, Broker suspect) {
    return client
        .callMethod(suspect.rpcAddress(), ControllerProtocol.PING, null, PING_TIMEOUT_MS)
        .handle((epoch, error) -> error == null && epoch == suspect.brokerEpoch());
  }
}
