package io.tidelog.history.maintenance;

import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.common.ClusterClock;
import io.tidelog.common.Scheduler;
import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.context.HistorySettings;
import io.tidelog.history.io.BlockReader;
import io.tidelog.history.io.ObjectWriter;
import io.tidelog.metadata.history.JobKey;
import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.MaintenancePolicy;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.HistoryQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs this broker's maintenance jobs: one in each {@link JobKey.Slot}. In each cycle every job
 * gets one turn, so one that is always due blocks no other. An idle broker makes one query per poll
 * interval. Confined to the scheduler, except for {@link #startPolling} and {@link #close}.
 */
public final class MaintenanceRunner {
  /** The metric label of this runner's requests. */
  public static final String PURPOSE = "maintenance";

  private static final Logger LOG = LoggerFactory.getLogger(MaintenanceRunner.class);
  private static final long WARNING_INTERVAL_NS = TimeUnit.SECONDS.toNanos(30);

  /** A broker that cannot write then fails its job, which releases the inputs for another. */
  private static final int MAX_PUT_ATTEMPT_COUNT = 10;

  /** A group with less time is urgent, since concurrency within it cannot make it shorter. */
  private static final long MIN_ERASURE_DURATION_MS = 10_000;

  private static final int MAX_URGENT_JOB_COUNT = 8;

  private final HistoryContext context;
  private final Scheduler scheduler;
  private final ObjectStore store;
  private final BlockReader reader;
  private final ExtentLoader extentLoader;
  private final RewriteLimiter rewriteLimiter;
  private final LongSupplier brokerEpoch;
  private final ClusterClock clock;
  private final MaintenancePolicy policy;
  private final List<JobKey> servedKeys = new ArrayList<>();
  private final Map<JobKey, Boolean> urgencyByRunningKey = new HashMap<>();
  private Scheduler.Timer pollTimer = () -> {};
  private long warningTimeNs;

  /** Whether a FindJob or StartJob is in flight. */
  private boolean requesting;

  private boolean cycleSucceeded;
  private volatile boolean closed;

  public MaintenanceRunner(
      HistoryContext context,
      ObjectStore store,
      BlockReader reader,
      ExtentLoader extentLoader,
      LongConsumer cacheReservation,
      LongSupplier brokerEpoch,
      ClusterClock clock) {
    this.context = context;
    scheduler = context.scheduler();
    this.store = store;
    this.reader = reader;
    this.extentLoader = extentLoader;
    rewriteLimiter = new RewriteLimiter(context, cacheReservation);
    this.brokerEpoch = brokerEpoch;
    this.clock = clock;
    policy = HistorySettings.readMaintenancePolicy(context.settings());
    warningTimeNs = scheduler.getTimeNs() - WARNING_INTERVAL_NS;
  }

  public void startPolling() {
    scheduler.execute(this::finishCycle);
  }

  public void close() {
    closed = true;
  }

  private void requestJob() {
    List<JobKey.Kind> kinds =
        Arrays.stream(JobKey.Kind.values()).filter(kind -> hasCapacity(kind.getSlot())).toList();
    if (closed || requesting || kinds.isEmpty()) {
      return;
    }
    pollTimer.cancelTask();
    long epoch = brokerEpoch.getAsLong();
    long timeMs = clock.getAgreedTimeMs();
    if (epoch <= 0 || timeMs <= 0 || context.view().get().clusterId().isEmpty()) {
      finishCycle();
      return;
    }
    requesting = true;
    scheduler.onCompletion(
        context
            .controller()
            .runQuery(
                new HistoryQuery.FindJob(epoch, timeMs, policy, List.copyOf(servedKeys), kinds)),
        found -> {
          if (found.job() == null || closed) {
            finishCycle();
          } else {
            reserveJob(found.job(), epoch, timeMs);
          }
        },
        _ -> finishCycle());
  }

  /** Urgent jobs share a slot. */
  private boolean hasCapacity(JobKey.Slot slot) {
    List<Boolean> urgencies =
        urgencyByRunningKey.entrySet().stream()
            .filter(running -> running.getKey().kind().getSlot() == slot)
            .map(Map.Entry::getValue)
            .toList();
    return urgencies.size() < MAX_URGENT_JOB_COUNT && !urgencies.contains(false);
  }

  private void finishCycle() {
    requesting = false;
    pollTimer =
        scheduler.scheduleMs(cycleSucceeded ? 0 : policy.pollIntervalMs(), this::requestJob);
    servedKeys.clear();
    cycleSucceeded = false;
  }

  private void reserveJob(MaintenanceJob job, long epoch, long timeMs) {
    var writer =
        new ObjectWriter(
            context,
            store,
            PURPOSE,
            attemptCount ->
                attemptCount < MAX_PUT_ATTEMPT_COUNT
                    && !closed
                    && brokerEpoch.getAsLong() == epoch);
    ObjectId attemptId = context.allocateObjectId(epoch);
    servedKeys.add(job.inputs().key());
    scheduler.onCompletion(
        context
            .controller()
            .submitCommand(new HistoryCommand.StartJob(attemptId, timeMs, job.inputs())),
        result -> {
          requesting = false;
          if (result.status() == CommandResult.Status.OK) {
            startAttempt(
                job,
                attemptId,
                new JobContext(
                    context, store, reader, extentLoader, writer, rewriteLimiter, epoch, timeMs));
          }
          requestJob();
        },
        _ -> finishCycle());
  }

  private void startAttempt(MaintenanceJob job, ObjectId attemptId, JobContext jobContext) {
    JobKey key = job.inputs().key();
    urgencyByRunningKey.put(
        key,
        job instanceof MaintenanceJob.Erasure erasure
            && erasure.availableMs() < MIN_ERASURE_DURATION_MS);
    scheduler.onCompletion(
        AsyncLoops.startOnExecutor(context.executor(), () -> runJob(job, jobContext))
            .thenCompose(
                result ->
                    jobContext.writer().commitCommand(createReport(attemptId, job, result, ""))),
        _ -> {
          cycleSucceeded = true;
          endAttempt(key, "succeeded");
        },
        failure -> {
          if (scheduler.getTimeNs() - warningTimeNs >= WARNING_INTERVAL_NS) {
            warningTimeNs = scheduler.getTimeNs();
            LOG.warn("The job {} failed and will be planned again: {}", key, failure.toString());
          }
          scheduler.onCompletion(
              context
                  .controller()
                  .submitCommand(createReport(attemptId, job, null, failure.toString())),
              _ -> endAttempt(key, "failed"),
              _ -> endAttempt(key, "failed"));
        });
  }

  private HistoryCommand createReport(
      ObjectId attemptId,
      MaintenanceJob job,
      HistoryCommand.@Nullable JobResult result,
      String failure) {
    return new HistoryCommand.FinishJob(
        attemptId,
        context.sequences().get(),
        clock.getAgreedTimeMs(),
        result,
        failure,
        AppliedPolicies.listPolicies(job, result));
  }

  private void endAttempt(JobKey key, String outcome) {
    context.metrics().jobs().labelValues(key.kind().getMetricLabel(), outcome).inc();
    urgencyByRunningKey.remove(key);
    requestJob();
  }

  private CompletableFuture<HistoryCommand.JobResult> runJob(
      MaintenanceJob job, JobContext context) {
    return switch (job) {
      case MaintenanceJob.ObjectMerge merge -> new ObjectMergeJob(context, merge).runJob();
      case MaintenanceJob.IndexUpdate update -> new IndexUpdateJob(context, update).runJob();
      case MaintenanceJob.KeyCompaction compaction ->
          new KeyCompactionJob(context, compaction, clock).runJob();
      case MaintenanceJob.Erasure erasure -> new ErasureJob(context, erasure).runJob();
      case MaintenanceJob.OrphanScan scan -> new OrphanScanJob(context, scan).runJob();
      case MaintenanceJob.Deletion(List<ObjectId> objectIds) ->
          context
              .deleteObjects(objectIds, "dead")
              .thenApply(_ -> new HistoryCommand.RemoveDeletedObjects(objectIds));
    };
  }
}
