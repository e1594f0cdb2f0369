package io.tidelog.log;

/** Names one leader epoch of one partition. */
public record TailKey(long partitionId, int leaderEpoch) {}
