package io.tidelog.broker.membership;

import io.tidelog.broker.admin.TopicDefaultSettings;
import io.tidelog.broker.limits.HeapShare;
import io.tidelog.broker.network.ListenerDefinition;
import io.tidelog.common.Address;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.ControllerSession;
import io.tidelog.metadata.model.BrokerConfiguration;

/** Computes what a broker registers with the controllers. */
public final class BrokerIdentities {
  /** The heap for connections, coordinators and the view of the other brokers' partitions. */
  private static final long RESERVED_HEAP_BYTES = 192L << 20;

  /** One partition each that is owned, followed and in recovery, with the collector's headroom. */
  private static final long HEAP_BYTES_PER_PARTITION = 8 << 10;

  private static final int MIN_PARTITION_CAPACITY = 1_000;

  private BrokerIdentities() {}

  public static ControllerSession.Identity createIdentity(
      Settings settings, String hostId, int kafkaPort, int rpcPort) {
    String host = settings.getValue(NodeSettings.ADVERTISED_HOST);
    return new ControllerSession.Identity(
        settings.getValue(NodeSettings.NODE_ID),
        hostId,
        new Address(host, kafkaPort),
        new Address(host, rpcPort),
        settings.getValue(NodeSettings.ZONE),
        computePartitionCapacity(HeapShare.getHeapBytes()),
        new BrokerConfiguration(
            ListenerDefinition.getAdvertisedAddresses(settings),
            TopicDefaultSettings.getTopicDefaults(settings)));
  }

  /** Returns the heap of {@code partitionCount} owned partitions outside a takeover. */
  public static long estimateHeapBytes(int partitionCount) {
    return partitionCount * HEAP_BYTES_PER_PARTITION / 2;
  }

  /** Returns how many partitions a broker with {@code maxHeapBytes} may own. */
  static int computePartitionCapacity(long maxHeapBytes) {
    return Math.clamp(
        (maxHeapBytes - RESERVED_HEAP_BYTES) / HEAP_BYTES_PER_PARTITION,
        MIN_PARTITION_CAPACITY,
        Integer.MAX_VALUE);
  }
}
