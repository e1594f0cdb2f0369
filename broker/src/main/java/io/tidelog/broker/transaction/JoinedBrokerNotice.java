package io.tidelog.broker.transaction;

import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.network.ClientState;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import java.util.function.Supplier;

/**
 * Makes a Java Admin client of 4.4 that lists transactions refresh its cached brokers when one
 * joins. Its next listing would otherwise fail on a broker that is not in that cache.
 */
final class JoinedBrokerNotice {
  private JoinedBrokerNotice() {}

  /** Follows ListTransactions. The client refreshes the cache after any disconnect. */
  static void watchBrokers(ClientState client, Supplier<ClusterView> views) {
    if (client.hasTrait(ClientTrait.LISTS_TRANSACTIONS_FROM_CACHED_BROKERS)) {
      long knownEpoch = getMaxBrokerEpoch(views.get());
      client.setIdleCloseCondition(() -> getMaxBrokerEpoch(views.get()) > knownEpoch);
    }
  }

  private static long getMaxBrokerEpoch(ClusterView view) {
    return view.brokers().values().stream().mapToLong(Broker::brokerEpoch).max().orElse(0);
  }
}
