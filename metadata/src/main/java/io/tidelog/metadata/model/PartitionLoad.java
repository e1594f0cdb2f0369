package io.tidelog.metadata.model;

/** The traffic of one partition over a recent interval, as its owner measured it. */
public record PartitionLoad(
    long partitionId, long bytesInPerSecond, long bytesOutPerSecond, long batchesPerSecond) {}
