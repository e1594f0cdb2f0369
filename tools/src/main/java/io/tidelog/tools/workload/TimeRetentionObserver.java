package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Anomaly;
import io.tidelog.tools.checker.Event;
import io.tidelog.tools.checker.Event.OffsetQuery;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/**
 * Bounds what retention.ms deletes from a partition with current timestamps, by the clients' clock.
 * The bounds hold as long as at most one node's clock is wrong.
 */
final class TimeRetentionObserver implements Actor {
  static final Duration RETENTION = Duration.ofSeconds(30);
  private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(1);

  private final WorkloadContext context;
  private final AdminOperations admin;
  private final TopicPartition partition;
  private long previousStepNs;
  private long earliestOffset;
  private long latestOffset;

  TimeRetentionObserver(WorkloadContext context, AdminOperations admin, TopicPartition partition) {
    this.context = context;
    this.admin = admin;
    this.partition = partition;
  }

  @Override
  public void runStep() throws InterruptedException {
    Thread.sleep(2000);
    // Each record that the previous expiration does not cover was created after previousStepNs.
    long expiryNs = previousStepNs + RETENTION.minus(CLOCK_TOLERANCE).toNanos();
    previousStepNs = context.getTimeNs();
    context
        .getTrace()
        .addEvent(new Event.Expiration(partition, context.allocateValueId(), expiryNs));
    for (OffsetQuery query : admin.queryOffsets(List.of(partition))) {
      if (query.earliestOffset() > earliestOffset) {
        context.reportLimit(AgedWorkload.Limit.TIME_RETENTION);
      }
      earliestOffset = query.earliestOffset();
      latestOffset = query.latestOffset();
    }
  }

  /** A clock that was wrong earlier must not have stopped retention. */
  @Override
  public void close() throws InterruptedException {
    long expectedOffset = latestOffset;
    boolean expired =
        context.pollUntil(
            () -> {
              runStep();
              return earliestOffset >= expectedOffset;
            });
    if (!expired) {
      context
          .getTrace()
          .addFailure(
              Anomaly.NO_PROGRESS,
              "retention of %s stopped at earliestOffset=%d, expected %d"
                  .formatted(partition, earliestOffset, expectedOffset));
    }
  }
}
