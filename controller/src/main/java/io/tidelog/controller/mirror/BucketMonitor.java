package io.tidelog.controller.mirror;

import io.tidelog.common.Scheduler;
import io.tidelog.controller.backup.BackupStore;
import io.tidelog.controller.backup.BackupWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies and marks the bucket while a leader serves, which must not wait for the object store.
 * Confined to the scheduler.
 */
final class BucketMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(BucketMonitor.class);
  private static final long INTERVAL_MS = 60_000;

  private final TaskScope scope;
  private final Generations generations;
  private String problem = "";
  private long refreshTimeNs;

  BucketMonitor(Scheduler scheduler, BackupStore backups) {
    scope = new TaskScope(scheduler);
    generations = new Generations(scope, backups);
    refreshTimeNs = scope.getTimeNs();
  }

  void monitorBucket(String clusterId) {
    boolean refreshDue = scope.getTimeNs() - refreshTimeNs >= 0;
    scope.onCompletion(
        refreshDue ? generations.refreshMarkers(clusterId) : generations.markBucket(clusterId),
        _ -> {
          if (refreshDue) {
            refreshTimeNs = scope.getTimeNs() + BackupWriter.REFRESH_INTERVAL_NS;
          }
          recordResult(clusterId, "");
        },
        error -> recordResult(clusterId, String.valueOf(error.getMessage())));
  }

  /** Returns why the bucket is not the cluster's, or empty. */
  String getProblem() {
    return problem;
  }

  private void recordResult(String clusterId, String newProblem) {
    problem = newProblem;
    if (!problem.isEmpty()) {
      LOG.error("This controller stores no backup, so nothing is deleted. {}", problem);
    }
    scope.scheduleMs(INTERVAL_MS, () -> monitorBucket(clusterId));
  }
}
