package io.tidelog.broker.protocol;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** The brokers that clients are told about. */
public final class ClusterNodes {
  private ClusterNodes() {}

  /**
   * Returns the brokers that serve partitions, in order of id. Clients drop connections to others.
   */
  public static List<Broker> listBrokers(ClusterView view) {
    return view.brokers().values().stream()
        .filter(broker -> broker.isRunning() && !broker.isEvacuated())
        .sorted(Comparator.comparingInt(Broker::brokerId))
        .toList();
  }

  /**
   * Returns the broker to which clients send administrative requests, although any accepts them.
   */
  public static int getControllerId(List<Broker> listedBrokers) {
    return listedBrokers.stream()
        .min(Comparator.comparing(Broker::phase).thenComparingInt(Broker::brokerId))
        .map(Broker::brokerId)
        .orElse(Broker.NO_BROKER);
  }

  /** Writes an array of (id, host, port, rack), the layout that Metadata and leader hints share. */
  public static void writeNodes(WireWriter writer, Collection<Broker> brokers, boolean withRack) {
    writer.writeLength(brokers.size());
    for (Broker broker : brokers) {
      writer.getBuffer().writeInt(broker.brokerId());
      writer.writeString(broker.kafkaAddress().host());
      writer.getBuffer().writeInt(broker.kafkaAddress().port());
      if (withRack) {
        writer.writeString(broker.getRack());
      }
      writer.writeTaggedFieldCount(0);
    }
  }
}
