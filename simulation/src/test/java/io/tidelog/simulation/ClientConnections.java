package io.tidelog.simulation;

import io.tidelog.broker.control.TopicLookup;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/** One client's connections, and the newest metadata that a broker has given it. */
final class ClientConnections {
  private final SimulatedCluster cluster;
  private final String softwareName;
  private final Map<Integer, SimulatedConnection> connectionsByBrokerId = new TreeMap<>();
  private ClusterView view = ClusterView.EMPTY;

  ClientConnections(SimulatedCluster cluster) {
    this(cluster, RetryingProducer.Library.JAVA);
  }

  ClientConnections(SimulatedCluster cluster, RetryingProducer.Library library) {
    softwareName = library == RetryingProducer.Library.JAVA ? "apache-kafka-java" : "librdkafka";
    this.cluster = cluster;
  }

  /** Asks any broker, whose view may be stale. */
  ClusterView refreshView() {
    ClusterView offered = cluster.drawElement(cluster.getBrokers()).getView();
    view = offered.version() > view.version() ? offered : view;
    return view;
  }

  /** Returns the leader, or NO_BROKER. */
  int findLeaderId(TopicPartition name) {
    Partition partition =
        refreshView()
            .findPartition(TopicLookup.findPartitionId(view, name.topic(), name.partition()));
    return partition == null ? Broker.NO_BROKER : view.getLeaderId(partition);
  }

  SimulatedConnection getConnection(int brokerId) {
    return connectionsByBrokerId.compute(
        brokerId,
        (_, connection) ->
            connection == null || connection.isClosed()
                ? new SimulatedConnection(cluster, brokerId, softwareName)
                : connection);
  }

  void close() {
    connectionsByBrokerId.values().forEach(SimulatedConnection::close);
  }
}
