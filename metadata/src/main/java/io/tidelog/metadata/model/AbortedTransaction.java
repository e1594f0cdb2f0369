package io.tidelog.metadata.model;

/** A transaction whose records lie in [firstOffset, markerOffset) and that was aborted. */
public record AbortedTransaction(long producerId, long firstOffset, long markerOffset) {}
