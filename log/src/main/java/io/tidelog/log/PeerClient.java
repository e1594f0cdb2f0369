package io.tidelog.log;

import io.tidelog.metadata.model.Broker;
import java.util.concurrent.CompletableFuture;

/** Delivers a request to another broker's {@link BrokerLog#handlePeerRequest}, or to this one's. */
public interface PeerClient {
  CompletableFuture<PeerResponse> sendRequest(Broker broker, PeerRequest request, long timeoutMs);
}
