package io.tidelog.broker.transaction;

import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Fails the calls to a broker when its registration ends, so that their retries need not wait for
 * the timeout. As after a timeout, the call may still take effect. Thread-safe.
 */
final class PendingPeerCalls implements Log.Listener {
  private record Call(int brokerId, long brokerEpoch, CompletableFuture<?> result) {}

  private final Set<Call> calls = ConcurrentHashMap.newKeySet();

  <R> CompletableFuture<R> trackCall(Broker broker, CompletableFuture<R> response) {
    CompletableFuture<R> result = response.copy();
    var call = new Call(broker.brokerId(), broker.brokerEpoch(), result);
    calls.add(call);
    return result.whenComplete((_, _) -> calls.remove(call));
  }

  @Override
  public void onViewChanged(ClusterView view) {
    for (Call call : calls) {
      Broker broker = view.brokers().get(call.brokerId());
      if (broker == null || !broker.isRunning() || broker.brokerEpoch() > call.brokerEpoch()) {
        call.result()
            .completeExceptionally(
                new IOException("brokerEpoch=" + call.brokerEpoch() + " is no longer registered"));
      }
    }
  }
}
