package io.tidelog.history.read;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.common.Scheduler;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.context.HistoryMetrics;
import io.tidelog.history.io.BlockReader;
import io.tidelog.history.io.ReadFailures;
import io.tidelog.metadata.history.BlockLocation;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Reads neighboring blocks with up to three attempts: another starts when one fails or is slow.
 * Hedges are limited to a twentieth of the reads, and stop while the store throttles. Confined to
 * the scheduler.
 */
final class HedgedReader {
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final long HEDGE_DELAY_MS = 250;
  private static final long MIN_BYTES_PER_MS = 25_000;
  private static final long RETRY_DELAY_MS = 50;
  private static final long LONG_RETRY_DELAY_MS = 500;
  private static final long HEDGE_SUSPENSION_NS = TimeUnit.SECONDS.toNanos(5);
  private static final int READS_PER_HEDGE = 20;
  private static final int MAX_CREDIT = 32 * READS_PER_HEDGE;

  /** Kept for reads that are still running after a second delay, when many were merely slow. */
  private static final int RESERVED_CREDIT = MAX_CREDIT / 2;

  private final Scheduler scheduler;
  private final HistoryMetrics metrics;
  private final BlockReader reader;
  private int credit = MAX_CREDIT;
  private long hedgingResumeTimeNs;

  HedgedReader(HistoryContext context, BlockReader reader) {
    scheduler = context.scheduler();
    metrics = context.metrics();
    this.reader = reader;
    hedgingResumeTimeNs = scheduler.getTimeNs();
  }

  /** Calls one of the callbacks, in a later task. The first one owns the payloads. */
  void readRange(
      List<BlockLocation> range, Consumer<List<ByteBuf>> onSuccess, Consumer<Throwable> onFailure) {

    credit = Math.min(MAX_CREDIT, credit + 1);
    new Read(range, onSuccess, onFailure).startAttempt();
  }

  private final class Read {
    private final List<BlockLocation> range;

    private final Consumer<List<ByteBuf>> onSuccess;
    private final Consumer<Throwable> onFailure;
    private Scheduler.Timer timer = () -> {};
    private int startedCount;
    private int failedCount;
    private boolean finished;

    Read(
        List<BlockLocation> range,
        Consumer<List<ByteBuf>> onSuccess,
        Consumer<Throwable> onFailure) {
      this.range = range;

      this.onSuccess = onSuccess;
      this.onFailure = onFailure;
    }

    void startAttempt() {
      if (++startedCount < MAX_ATTEMPT_COUNT) {
        timer =
            scheduler.scheduleMs(
                startedCount
                    * (HEDGE_DELAY_MS
                        + range.stream().mapToLong(BlockLocation::sizeBytes).sum()
                            / MIN_BYTES_PER_MS),
                () -> startHedge(RESERVED_CREDIT));
      }
      scheduler.onCompletion(reader.readRange(range), this::handleSuccess, this::handleFailure);
    }

    private void startHedge(int reservedCredit) {
      if (credit >= reservedCredit + READS_PER_HEDGE
          && scheduler.getTimeNs() - hedgingResumeTimeNs >= 0) {
        credit -= READS_PER_HEDGE;
        metrics.hedgedReads().inc();
        startAttempt();
      } else {
        timer = scheduler.scheduleMs(HEDGE_DELAY_MS, () -> startHedge(0));
      }
    }

    private void handleSuccess(List<ByteBuf> payloads) {
      if (finished) {
        payloads.forEach(ByteBuf::release);
        return;
      }
      finished = true;
      timer.cancelTask();
      onSuccess.accept(payloads);
    }

    private void handleFailure(Throwable failure) {
      boolean throttled =
          failure instanceof ObjectStoreException refusal
              && refusal.getKind() == ObjectStoreException.Kind.THROTTLED;
      if (throttled) {
        hedgingResumeTimeNs = scheduler.getTimeNs() + HEDGE_SUSPENSION_NS;
      }
      if (finished) {
        return;
      }
      timer.cancelTask();
      if (++failedCount == MAX_ATTEMPT_COUNT || ReadFailures.isMissing(failure)) {
        finished = true;
        onFailure.accept(failure);
      } else if (startedCount < MAX_ATTEMPT_COUNT) {
        timer =
            scheduler.scheduleMs(
                failedCount
                    * (throttled || ReadFailures.isMissingOrCorrupt(failure)
                        ? LONG_RETRY_DELAY_MS
                        : RETRY_DELAY_MS),
                this::startAttempt);
      }
    }
  }
}
