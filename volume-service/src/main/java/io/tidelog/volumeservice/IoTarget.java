package io.tidelog.volumeservice;

/** The volume and the host of a request. */
public record IoTarget(String volumeId, String hostId) {}
