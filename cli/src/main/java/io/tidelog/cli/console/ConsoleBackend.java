package io.tidelog.cli.console;

import io.tidelog.broker.inspection.BrokerInspection;
import io.tidelog.cli.http.MetricSamples;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterView;
import java.util.Collection;
import java.util.Map;

/**
 * What the console reads from and does to a cluster. Calls block, and throw OperationException on
 * failure.
 */
public interface ConsoleBackend {
  ClusterStatus describeCluster();

  ClusterView fetchView();

  /** Returns the metrics of those {@code brokers} that answer in time, by broker id. */
  Map<Integer, MetricSamples> fetchMetrics(Collection<Broker> brokers);

  /** Returns the offsets of those {@code brokers} that answer in time. */
  Collection<BrokerInspection.Offsets> fetchOffsets(Collection<Broker> brokers);

  void requestDrain(int brokerId);

  void requestMove(String topicName, int partitionIndex, int brokerId);
}
