package io.tidelog.broker.protocol;

import static java.util.Objects.requireNonNull;

import io.tidelog.common.Address;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The brokers that clients are told about. */
public final class ClusterNodes {
  /** The name of the listener of kafka.port. */
  public static final String DEFAULT_LISTENER = "DEFAULT";

  private ClusterNodes() {}

  /** Returns the advertised address of a listener, or null if the broker does not have it. */
  public static @Nullable Address findAddress(Broker broker, String listenerName) {
    return listenerName.equals(DEFAULT_LISTENER)
        ? broker.kafkaAddress()
        : broker.configuration().addressesByListener().get(listenerName);
  }

  /**
   * Returns the brokers that serve partitions, in order of id. Clients drop connections to others.
   */
  public static List<Broker> listBrokers(ClusterView view) {
    return view.brokers().values().stream()
        .filter(ClusterNodes::isListed)
        .sorted(Comparator.comparingInt(Broker::brokerId))
        .toList();
  }

  static boolean isListed(Broker broker) {
    return broker.isRunning() && !broker.isEvacuated();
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

  /**
   * Writes an array of (id, host, port, rack), the layout that Metadata and leader hints share.
   * Without {@code getRack}, the last field is absent.
   */
  public static void writeNodes(
      WireWriter writer,
      Collection<Broker> brokers,
      String listenerName,
      BiFunction<Broker, String, String> formatHost,
      @Nullable Function<Broker, @Nullable String> getRack) {
    List<Broker> reachable =
        brokers.stream().filter(broker -> findAddress(broker, listenerName) != null).toList();
    writer.writeLength(reachable.size());
    for (Broker broker : reachable) {
      Address address = requireNonNull(findAddress(broker, listenerName));
      writer.getBuffer().writeInt(broker.brokerId());
      writer.writeString(formatHost.apply(broker, address.host()));
      writer.getBuffer().writeInt(address.port());
      if (getRack != null) {
        writer.writeString(getRack.apply(broker));
      }
      writer.writeTaggedFieldCount(0);
    }
  }
}
