package io.tidelog.metadata.model;

import java.util.List;

/** What a broker reports in a heartbeat. A partition without traffic may be omitted. */
public record BrokerLoad(
    List<PartitionLoad> partitions,
    long unuploadedBytes,
    long walUsedBytes,
    BrokerHealth health,
    CoordinatorState coordinatorState) {
  public BrokerLoad(
      List<PartitionLoad> partitions,
      long unuploadedBytes,
      long walUsedBytes,
      BrokerHealth health) {
    this(partitions, unuploadedBytes, walUsedBytes, health, CoordinatorState.EMPTY);
  }
}
