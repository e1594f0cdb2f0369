package io.tidelog.storage.log;

/** Names one leader epoch of one partition. */
public record TailKey(long partitionId, int leaderEpoch) {}
