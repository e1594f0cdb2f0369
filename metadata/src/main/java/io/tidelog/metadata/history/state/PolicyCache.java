package io.tidelog.metadata.history.state;

import io.tidelog.metadata.history.HistoryHost;
import io.tidelog.metadata.history.PartitionHistory;
import io.tidelog.metadata.history.RetentionPolicy;
import io.tidelog.metadata.model.PartitionIds;
import java.util.HashMap;
import java.util.Map;

/** Parses each topic's retention settings once while one job is planned. */
final class PolicyCache {
  private final HistoryHost host;
  private final Map<Integer, RetentionPolicy> policiesByTopicNumber = new HashMap<>();

  PolicyCache(HistoryHost host) {
    this.host = host;
  }

  RetentionPolicy getPolicy(PartitionHistory history) {
    return policiesByTopicNumber.computeIfAbsent(
        PartitionIds.getTopicNumber(history.partitionId()), host::getRetentionPolicy);
  }
}
