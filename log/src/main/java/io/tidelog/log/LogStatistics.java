package io.tidelog.log;

import io.tidelog.metadata.model.UploadState;
import java.util.List;

/**
 * The size of a broker's log at one moment.
 *
 * @param unuploadedBytes of every WAL that the broker holds
 * @param walUsedBytes the part of its own WAL's data ring that cannot be overwritten
 * @param walCapacityBytes the size of that ring, or 0 if it writes no WAL
 * @param chargedBytes the memory that readers, flushes and recoveries of WALs hold
 * @param unloadedHolderEpochs of the recovered WALs whose offline tails it keeps encoded
 * @param recoveredBytes what the recoveries of its WALs have read, without repetitions
 */
public record LogStatistics(
    int partitionCount,
    int heldWalCount,
    long unuploadedBytes,
    long walUsedBytes,
    long walCapacityBytes,
    long stateBytes,
    long chargedBytes,
    List<Long> unloadedHolderEpochs,
    long recoveredBytes,
    UploadState uploadState) {}
