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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.ratis.protocol.RaftPeerId;

/** The fixed members of the quorum, and the connections to the other ones. Thread-safe. */
record Peers(int localId, List<Address> addresses, RpcClient client) {
  private static final long CONFIRMATION_TIMEOUT_MS = 2000;

  static Peers fromSettings(Settings settings, EventLoop eventLoop) {
    List<Address> addresses = settings.getValue(ControllerClientSettings.CONTROLLER_ADDRESSES);
    int nodeId = settings.getValue(NodeSettings.NODE_ID);
    if (!ControllerClientSettings.CONTROLLER_COUNTS.contains(addresses.size())
        || Set.copyOf(addresses).size() != addresses.size()) {
      throw new ConfigurationException(
          "Invalid setting controller.addresses="
              + addresses
              + ": expected 1, 3 or 5 different addresses");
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

  int getMajorityCount() {
    return addresses.size() / 2 + 1;
  }

  List<Integer> getRemoteIds() {
    return getMemberIds().stream().filter(id -> id != localId).toList();
  }

  <Q, R> CompletableFuture<R> callPeer(
      int nodeId, RpcMethod<Q, R> method, Q request, long timeoutMs) {
    return client.callMethod(addresses.get(nodeId), method, request, timeoutMs);
  }

  /** Completes once enough peers have answered true to form a majority with {@code localAnswer}. */
  CompletableFuture<Void> askMajority(
      RpcMethod<Long, Boolean> method, long leaderTerm, boolean localAnswer) {
    var missingCount = new AtomicInteger(getMajorityCount());
    var confirmation = new CompletableFuture<Void>();
    Consumer<Boolean> countAnswer =
        confirmed -> {
          if (confirmed && missingCount.decrementAndGet() == 0) {
            confirmation.complete(null);
          }
        };
    countAnswer.accept(localAnswer);
    List<CompletableFuture<Void>> answers =
        getRemoteIds().stream()
            .map(
                id ->
                    callPeer(id, method, leaderTerm, CONFIRMATION_TIMEOUT_MS)
                        .thenAccept(countAnswer))
            .toList();
    var _ =
        Completions.awaitAll(answers)
            .whenComplete(
                (_, _) ->
                    confirmation.completeExceptionally(
                        new IOException(
                            "No majority confirmed %s for leaderTerm=%d"
                                .formatted(method.name(), leaderTerm))));
    return confirmation;
  }
}
