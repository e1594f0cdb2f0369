package io.tidelog.controller.raft;

import io.tidelog.common.Address;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.ratis.protocol.RaftPeerId;

/** The fixed members of the quorum, and the connections to the other ones. Thread-safe. */
record Peers(int localId, List<Address> addresses, RpcClient client) {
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

  <Q, R> CompletableFuture<R> call(int nodeId, RpcMethod<Q, R> method, Q request, long timeoutMs) {
    return client.call(addresses.get(nodeId), method, request, timeoutMs);
  }
}
