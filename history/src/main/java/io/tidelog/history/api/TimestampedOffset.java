package io.tidelog.history.api;

/** A record's offset and timestamp, and the leader epoch of its batch. */
public record TimestampedOffset(long offset, long timestamp, int leaderEpoch) {}
