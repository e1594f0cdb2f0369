package io.tidelog.metadata.model;

import io.tidelog.common.Address;
import java.util.List;
import java.util.Map;

/**
 * A broker without a WAL, as it reports itself to the controller leader. It is in no stored state
 * and in no view, so its start or failure changes nothing for the other brokers.
 *
 * @param readerId its node.id
 * @param addressesByListener the advertised addresses of the listeners besides the default one
 * @param loadPercent the highest of its uses of CPU and of its capacity for responses
 * @param tailBytesPerSecondByPartitionId what it serves from the tails of its busiest partitions
 * @param unreachableTargets describes the brokers and object store endpoints that do not answer it
 */
public record Reader(
    int readerId,
    Address kafkaAddress,
    Address rpcAddress,
    String zone,
    Map<String, Address> addressesByListener,
    int loadPercent,
    Map<Long, Long> tailBytesPerSecondByPartitionId,
    List<String> unreachableTargets) {
  /** The Kafka node id of reader 0, so that readers and brokers have different ones. */
  public static final int FIRST_NODE_ID = 1_000_000_000;

  public static final int MAX_READER_ID = 999_999;

  /** Creates a reader that reaches all that it needs. */
  public Reader(
      int readerId,
      Address kafkaAddress,
      Address rpcAddress,
      String zone,
      Map<String, Address> addressesByListener,
      int loadPercent,
      Map<Long, Long> tailBytesPerSecondByPartitionId) {
    this(
        readerId,
        kafkaAddress,
        rpcAddress,
        zone,
        addressesByListener,
        loadPercent,
        tailBytesPerSecondByPartitionId,
        List.of());
  }

  /** Returns the broker that the clients of readers are told about. */
  public Broker toBroker() {
    return new Broker(
        FIRST_NODE_ID + readerId,
        0,
        "",
        kafkaAddress,
        rpcAddress,
        Broker.Phase.ACTIVE,
        zone,
        0,
        null,
        new BrokerConfiguration(addressesByListener, Map.of()));
  }
}
