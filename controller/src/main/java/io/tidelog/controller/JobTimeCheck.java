package io.tidelog.controller;

import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.MaintenancePolicy;
import io.tidelog.metadata.protocol.ClockQuery;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.HistoryCommand.CommitKeyCompaction;
import io.tidelog.metadata.protocol.HistoryCommand.FinishJob;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares the times in a worker's requests with the leader's, because a request may have waited
 * through an outage. Confined to the state's scheduler.
 */
final class JobTimeCheck {
  private final ClockAgreement clocks;
  private final LongSupplier stateVersion;

  JobTimeCheck(ClockAgreement clocks, LongSupplier stateVersion) {
    this.stateVersion = stateVersion;
    this.clocks = clocks;
  }

  /**
   * Returns whether a job that was planned for {@code planTimeMs} may run. The planner takes an
   * outdated time for a clock that has stepped back, and then deletes objects without their delay.
   */
  boolean mayRunJob(@Nullable MaintenanceJob job, long planTimeMs) {
    if (!(job instanceof MaintenanceJob.Deletion)) {
      return true;
    }
    ClockQuery.AgreedTime time = clocks.readTime();
    return time.bounds() != null && time.expiryTimeMs() - planTimeMs <= ClockQuery.MAX_DELAY_MS;
  }

  /** Gives a pass of key compaction the brokers' outages, which its worker may not have seen. */
  @Nullable MaintenanceJob addOutageDuration(
      @Nullable MaintenanceJob job, MaintenancePolicy policy) {
    if (!(job instanceof MaintenanceJob.KeyCompaction pass)) {
      return job;
    }
    // The index that a broker serves during an outage is up to this much older than its start.
    long maxIndexAgeMs = policy.deleteDelayMs() / 2;
    return new MaintenanceJob.KeyCompaction(
        pass.inputs(),
        pass.partition(),
        pass.timeoutMs(),
        // A shorter outage is never observed, so one is always assumed.
        Math.max(
            BrokerOutages.MAX_SILENCE_MS + maxIndexAgeMs,
            clocks.computeOutageDurationMs(
                pass.partition().policy().deleteRetentionMs(), maxIndexAgeMs)));
  }

  /**
   * Passes {@code command} to {@code submit}. A job's report gets the present time, from which the
   * delay of deletions counts, and is refused after its deadline. While this leader has no time,
   * the future fails, so that the client repeats the report.
   */
  CompletableFuture<CommandResult> submitCommand(
      Command command, Function<Command, CompletableFuture<CommandResult>> submit) {
    if (!(command instanceof FinishJob report)) {
      return submit.apply(command);
    }
    ClockQuery.AgreedTime time = clocks.readTime();
    ClockQuery.TimeBounds bounds = time.bounds();
    if (bounds == null) {
      return CompletableFuture.failedFuture(
          new IOException("Too few clocks have reported to this leader"));
    }
    if (report.result() instanceof CommitKeyCompaction result
        && result.deadlineMs() > 0
        && bounds.upperMs() > result.deadlineMs()) {
      return CompletableFuture.completedFuture(
          new CommandResult(
              CommandResult.Status.UNAVAILABLE,
              "The pass missed its deadline by %d ms, so its tombstones would not stay for delete.retention.ms"
                  .formatted(bounds.upperMs() - result.deadlineMs()),
              stateVersion.getAsLong(),
              0,
              List.of()));
    }
    return submit.apply(
        new FinishJob(
            report.attemptId(),
            report.nextSequence(),
            Math.max(report.timeMs(), time.expiryTimeMs()),
            report.result(),
            report.failure(),
            report.policiesByTopicNumber()));
  }
}
