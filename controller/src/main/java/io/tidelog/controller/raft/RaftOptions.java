package io.tidelog.controller.raft;

/** The values of controller.election.timeout.ms and controller.snapshot.interval.entries. */
public record RaftOptions(int electionTimeoutMs, int snapshotIntervalEntries) {}
