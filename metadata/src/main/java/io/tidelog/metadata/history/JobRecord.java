package io.tidelog.metadata.history;

import org.jspecify.annotations.Nullable;

/**
 * A job whose latest attempt is running or did not succeed.
 *
 * @param attemptId the worker's brokerEpoch, and a sequence below those of the attempt's objects.
 *     Null once the worker has reported a failure
 * @param timeMs when the attempt started or failed
 * @param crashCount the earlier attempts whose worker was fenced or restarted without a report
 * @param failureCount the attempts whose worker reported a failure
 */
public record JobRecord(
    JobInputs inputs,
    @Nullable ObjectId attemptId,
    long timeMs,
    int crashCount,
    int failureCount,
    String lastFailure) {}
