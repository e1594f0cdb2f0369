package io.tidelog.history.maintenance;

import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.history.AsyncLoops;
import io.tidelog.history.HistoryContext;
import io.tidelog.history.HistorySettings;
import io.tidelog.history.io.BlockReader;
import io.tidelog.history.io.ObjectWriter;
import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.MaintenancePolicy;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.HistoryQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs this broker's maintenance jobs, one at a time, which keeps its commits in sequence order. In
 * each cycle every queue gets one turn, so a job that keeps failing blocks no other. An idle broker
 * makes one query per poll interval. Confined to the scheduler, except for {@link #startPolling}
 * and {@link #close}.
 */
public final class MaintenanceRunner {
  /** The metric label of this runner's requests. */
  public static final String PURPOSE = "maintenance";

  private static final Logger LOG = LoggerFactory.getLogger(MaintenanceRunner.class);

  private final HistoryContext context;
  private final ObjectStore store;
  private final BlockReader reader;
  private final ExtentLoader extentLoader;
  private final LongSupplier brokerEpoch;
  private final MaintenancePolicy policy;
  private final long pollIntervalMs;
  private final long startWallTimeMs;
  private final long startTimeNs;
  private final List<Integer> servedQueues = new ArrayList<>();
  private boolean cycleSucceeded;
  private volatile boolean closed;

  public MaintenanceRunner(
      HistoryContext context,
      ObjectStore store,
      BlockReader reader,
      ExtentLoader extentLoader,
      LongSupplier brokerEpoch) {
    this.context = context;
    this.store = store;
    this.reader = reader;
    this.extentLoader = extentLoader;
    this.brokerEpoch = brokerEpoch;
    policy = HistorySettings.readMaintenancePolicy(context.settings());
    pollIntervalMs = context.settings().getValue(HistorySettings.POLL_INTERVAL_MS);
    startWallTimeMs = context.scheduler().getWallTimeMs();
    startTimeNs = context.scheduler().getTimeNs();
  }

  public void startPolling() {
    context.scheduler().execute(this::finishCycle);
  }

  public void close() {
    closed = true;
  }

  /**
   * Returns the wall time, but at most 0.1% ahead of the monotonic clock, so that a clock that
   * jumps forward does not make retention delete data early.
   */
  private long getTimeMs() {
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(context.scheduler().getTimeNs() - startTimeNs);
    return Math.min(
        context.scheduler().getWallTimeMs(), startWallTimeMs + elapsedMs + elapsedMs / 1000);
  }

  private void requestJob() {
    if (closed) {
      return;
    }
    long epoch = brokerEpoch.getAsLong();
    if (epoch <= 0 || context.view().get().clusterId().isEmpty()) {
      finishCycle();
      return;
    }
    long timeMs = getTimeMs();
    context
        .scheduler()
        .onCompletion(
            context
                .controller()
                .runQuery(
                    new HistoryQuery.FindJob(epoch, timeMs, policy, List.copyOf(servedQueues))),
            found -> {
              if (found.job() == null) {
                finishCycle();
              } else {
                var writer =
                    new ObjectWriter(
                        context, store, PURPOSE, () -> !closed && brokerEpoch.getAsLong() == epoch);
                startJob(
                    found.job(),
                    new JobContext(context, store, reader, extentLoader, writer, epoch, timeMs));
              }
            },
            _ -> finishCycle());
  }

  private void finishCycle() {
    context.scheduler().scheduleMs(cycleSucceeded ? 0 : pollIntervalMs, this::requestJob);
    servedQueues.clear();
    cycleSucceeded = false;
  }

  private void startJob(MaintenanceJob job, JobContext jobContext) {
    String name = job.getClass().getSimpleName();
    servedQueues.add(job.getQueue());
    context
        .scheduler()
        .onCompletion(
            AsyncLoops.startOnExecutor(context.executor(), () -> runJob(job, jobContext)),
            _ -> {
              context.metrics().jobs().labelValues(name, "succeeded").inc();
              cycleSucceeded = true;
              requestJob();
            },
            failure -> {
              context.metrics().jobs().labelValues(name, "failed").inc();
              LOG.warn(
                  "Maintenance job failed and will be planned again: job={}, queue={}: {}",
                  name,
                  job.getQueue(),
                  failure.toString());
              requestJob();
            });
  }

  private static CompletableFuture<Long> runJob(MaintenanceJob job, JobContext context) {
    return switch (job) {
      case MaintenanceJob.Compaction compaction -> new CompactionJob(context, compaction).runJob();
      case MaintenanceJob.IndexUpdate update -> new IndexUpdateJob(context, update).runJob();
      case MaintenanceJob.OrphanScan scan -> new OrphanScanJob(context, scan).runJob();
      case MaintenanceJob.Deletion(List<ObjectId> objectIds) ->
          context
              .deleteObjects(objectIds, "dead")
              .thenCompose(
                  _ -> context.writer().commitCommand(new HistoryCommand.ForgetObjects(objectIds)));
    };
  }
}
