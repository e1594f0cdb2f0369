package io.tidelog.controller.raft;

import io.netty.channel.EventLoop;
import io.tidelog.common.Address;
import io.tidelog.common.Completions;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.ControllerClientSettings;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcMethod;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.ratis.protocol.RaftPeerId;

/** The fixed members of the quorum, and the connections to the other ones. Thread-safe. */
record Peers(int localId, List<Address> addresses, RpcClient client) {
  private static final long CONFIRMATION_TIMEOUT_MS = 2000;

  static Peers fromSettings(Settings settings, EventLoop eventLoop) {
    List<Address> addresses = settings.getValue(ControllerClientSettings.CONTROLLER_ADDRESSES);
    int nodeId = settings.getValue(NodeSettings.NODE_ID);
    if ((addresses.size() != 1 && addresses.size() != 3)
        || Set.copyOf(addresses).size() != addresses.size()) {
      throw new ConfigurationException(
          "Invalid setting controller.addresses="
              + addresses
              + ": expected 1 or 3 different addresses");
    }
    if (nodeId >= addresses.size()) {
      throw new ConfigurationException(
          "Invalid setting node.id=%d: expected this controller's index in controller.addresses, from 0 to %d"
              .formatted(nodeId, addresses.size() - 1));
    }
    return new Peers(nodeId, addresses, new RpcClient(eventLoop, settings));
  }

  static RaftPeerId toRaftPeerId(int nodeId) {
    return RaftPeerId.valueOf(Integer.toString(nodeId));
  }

  static int toNodeId(RaftPeerId peerId) {
    return Integer.parseInt(peerId.toString());
  }

  List<Integer> getMemberIds() {
    return IntStream.range(0, addresses.size()).boxed().toList();
  }

  List<Integer> getRemoteIds() {
    return getMemberIds().stream().filter(id -> id != localId).toList();
  }

  <Q, R> CompletableFuture<R> callPeer(
      int nodeId, RpcMethod<Q, R> method, Q request, long timeoutMs) {
    return client.callMethod(addresses.get(nodeId), method, request, timeoutMs);
  }

  /** Completes once a majority, this member included, has seen no term above {@code leaderTerm}. */
  CompletableFuture<Void> confirmTerm(long leaderTerm) {
    if (getRemoteIds().isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    var confirmation = new CompletableFuture<Void>();
    List<CompletableFuture<Void>> answers =
        getRemoteIds().stream()
            .map(
                id ->
                    callPeer(id, RaftProtocol.CONFIRM_TERM, leaderTerm, CONFIRMATION_TIMEOUT_MS)
                        .thenAccept(
                            confirmed -> {
                              if (confirmed) {
                                confirmation.complete(null);
                              }
                            }))
            .toList();
    var _ =
        Completions.awaitAll(answers)
            .whenComplete(
                (_, _) ->
                    confirmation.completeExceptionally(
                        new IOException("No peer confirmed leaderTerm=" + leaderTerm)));
    return confirmation;
  }
}
