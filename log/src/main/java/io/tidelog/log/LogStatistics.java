package io.tidelog.log;

/**
 * The size of a broker's log at one moment.
 *
 * @param unuploadedBytes of every WAL that the broker holds
 * @param walUsedBytes the part of its own WAL's data ring that cannot be overwritten
 * @param walCapacityBytes the size of that ring, or 0 if it writes no WAL
 */
public record LogStatistics(
    int partitionCount,
    int heldWalCount,
    long unuploadedBytes,
    long walUsedBytes,
    long walCapacityBytes,
    long stateBytes) {}
