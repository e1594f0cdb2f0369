package io.tidelog.link.control;

/** A group's committed offset in one partition. Leader epochs differ between clusters. */
public record Position(long offset, String metadata) {}
