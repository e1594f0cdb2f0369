package io.tidelog.metadata.model;

/** A transaction that has records, but no marker, below some offset of a partition. */
public record OpenTransaction(long producerId, short producerEpoch, long firstOffset) {}
