package io.tidelog.metadata.model;

/** A handoff in progress. Its {@code leaderEpoch} is never reused for the partition. */
public record Attempt(int leaderEpoch, long targetWalEpoch) {}
