package io.tidelog.log;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Wal;
import java.util.concurrent.CompletableFuture;

/** Delivers a request to another broker's {@link BrokerLog#handlePeerRequest}, or to this one's. */
public interface PeerClient {
  CompletableFuture<PeerResponse> sendRequest(Broker broker, PeerRequest request, long timeoutMs);

  /** Sends {@code request} to the holder of its WAL. */
  default CompletableFuture<PeerResponse> callHolder(
      ClusterView view, PeerRequest request, long timeoutMs) {
    Wal wal = view.wals().get(request.walEpoch());
    Broker holder = wal == null ? null : view.brokers().get(wal.holderBrokerId());
    return holder == null
        ? PeerResponse.refuseRequest("walEpoch=%d has no holder", request.walEpoch())
        : sendRequest(holder, request, timeoutMs);
  }
}
