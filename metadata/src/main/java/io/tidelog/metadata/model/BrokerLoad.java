package io.tidelog.metadata.model;

import java.util.List;

/**
 * What a broker reports in a heartbeat. A partition without traffic may be omitted.
 *
 * @param meanStateBytes the state that a handoff transfers, for each partition of its WAL
 * @param unloadedHolderEpochs of the recovered WALs whose partitions have no target, and take
 *     little memory
 * @param statePartitionCount the partitions over which {@code meanStateBytes} was measured
 * @param recoveredBytes rises while one of its recoveries makes progress
 * @param fullWalEpoch the last WAL whose limit on state has refused a handoff, or 0
 */
public record BrokerLoad(
    List<PartitionLoad> partitions,
    long unuploadedBytes,
    long walUsedBytes,
    BrokerHealth health,
    CoordinatorState coordinatorState,
    long meanStateBytes,
    List<Long> unloadedHolderEpochs,
    int statePartitionCount,
    HomeLoad homeLoad,
    long recoveredBytes,
    long fullWalEpoch,
    UploadState uploadState) {
  public BrokerLoad(
      List<PartitionLoad> partitions,
      long unuploadedBytes,
      long walUsedBytes,
      BrokerHealth health,
      CoordinatorState coordinatorState,
      long meanStateBytes,
      List<Long> unloadedHolderEpochs,
      int statePartitionCount) {
    this(
        partitions,
        unuploadedBytes,
        walUsedBytes,
        health,
        coordinatorState,
        meanStateBytes,
        unloadedHolderEpochs,
        statePartitionCount,
        HomeLoad.EMPTY,
        0,
        0,
        UploadState.CURRENT);
  }

  public BrokerLoad(
      List<PartitionLoad> partitions,
      long unuploadedBytes,
      long walUsedBytes,
      BrokerHealth health,
      CoordinatorState coordinatorState) {
    this(partitions, unuploadedBytes, walUsedBytes, health, coordinatorState, 0, List.of(), 0);
  }

  public BrokerLoad(
      List<PartitionLoad> partitions,
      long unuploadedBytes,
      long walUsedBytes,
      BrokerHealth health) {
    this(partitions, unuploadedBytes, walUsedBytes, health, CoordinatorState.EMPTY);
  }
}
