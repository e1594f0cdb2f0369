package io.tidelog.controller.backup;

import io.tidelog.common.Scheduler;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.history.JobKey;
import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.model.LostRange;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.HistoryQuery.DescribeIndexes;
import io.tidelog.metadata.protocol.HistoryQuery.FindJob;
import io.tidelog.metadata.protocol.HistoryQuery.FoundJob;
import io.tidelog.metadata.protocol.HistoryQuery.Indexes;
import io.tidelog.metadata.state.ClusterState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Backs up the state during one term as the leader, and keeps the latest backup restorable: an
 * object may be deleted, or a block erased, only once it is dead in a stored backup. Confined to
 * the state's scheduler.
 */
public final class BackupWriter implements AutoCloseable {
  /** Rewriting an object this often keeps it from a lifecycle rule, whose lowest age is a day. */
  public static final long REFRESH_INTERVAL_NS = TimeUnit.HOURS.toNanos(6);

  private static final Logger LOG = LoggerFactory.getLogger(BackupWriter.class);
  private static final long CHECK_INTERVAL_MS = 1_000;
  private static final long RETRY_DELAY_MS = 10_000;
  private static final int MIN_REPORTED_FAILURE_COUNT = 2;

  private final Scheduler scheduler;
  private final ClusterState state;
  private final BackupSource source;
  private final BackupStore store;
  private final long intervalMs;
  private final LongConsumer onBackupCurrent;

  /** The lost WALs whose partitions may have reopened in this term, after its last backup. */
  private final Set<Long> unstoredLostWalEpochs = new HashSet<>();

  private Set<ObjectId> deletableObjectIds = Set.of();
  private List<Long> storedLostWalEpochs = List.of();
  private long storedVersion;
  private long storedTimeNs;
  private long storedIndex;
  private long requiredVersion;
  private int failureCount;
  private String lastFailure = "";
  private long dueTimeNs;
  private boolean deletionWithheld;
  private boolean closed;

  /** {@code onBackupCurrent} receives each wall time at which the backup equalled the state. */
  public BackupWriter(
      Scheduler scheduler,
      ClusterState state,
      BackupSource source,
      BackupStore store,
      long intervalMs,
      LongConsumer onBackupCurrent) {
    this.scheduler = scheduler;
    this.state = state;
    this.source = source;
    this.store = store;
    this.intervalMs = intervalMs;
    this.onBackupCurrent = onBackupCurrent;
    dueTimeNs = scheduler.getTimeNs();
    storedTimeNs = dueTimeNs;
    scheduler.scheduleTick(CHECK_INTERVAL_MS, this::storeIndexIfChanged);
    scheduler.scheduleTick(CHECK_INTERVAL_MS, this::writeBackupIfDue);
  }

  /** Answers the query, and adds the versions by which an erasure waits for a backup. */
  public Indexes describeIndexes(DescribeIndexes request) {
    long version = source.getAppliedIndex();
    requiredVersion = Math.max(requiredVersion, Math.min(version, request.requiredBackupVersion()));
    return new Indexes(state.runQuery(request).indexes(), version, storedVersion);
  }

  /**
   * Returns whether a backup of this term has the WAL as lost, or the last backup has failed.
   * Partitions must reopen during an outage of the bucket too, as long as a lossy restore of the
   * last backup would still skip their offsets.
   */
  public boolean mayRecoverLostWal(long walEpoch) {
    if (storedLostWalEpochs.contains(walEpoch)) {
      return true;
    }
    unstoredLostWalEpochs.add(walEpoch);
    return failureCount > 0
        && ((storedVersion > 0 && unstoredLostWalEpochs.size() < LostRange.RESTORE_RANGE_COUNT)
            || state.getPartitions().getOwnedIds(walEpoch).stream()
                .map(state.getPartitions()::getPartition)
                .allMatch(
                    partition -> computeMaxSkipCount(partition) < LostRange.RESTORE_RANGE_COUNT));
  }

  /** Bounds how often offsets were ever skipped. Retention removes the ranges that it passes. */
  private static long computeMaxSkipCount(Partition partition) {
    return partition.lostRanges().stream().filter(LostRange::wasOpen).count()
        + partition.logStartOffset() / Wal.LOST_OFFSET_COUNT;
  }

  public List<String> listProblems() {
    return failureCount < MIN_REPORTED_FAILURE_COUNT
        ? List.of()
        : List.of(
            "The controller's backup has failed %d times, so deleted records stay in the bucket: %s"
                .formatted(failureCount, lastFailure));
  }

  /**
   * Answers the query, without the deletion of any object that the latest backup may need, and
   * without any erasure while backups fail. {@code planner} completes on the scheduler.
   */
  public CompletableFuture<FoundJob> findJob(
      FindJob request, Function<FindJob, CompletableFuture<FoundJob>> planner) {
    return planner
        .apply(request)
        .thenCompose(
            found -> {
              if (found.job() instanceof MaintenanceJob.Erasure && failureCount > 0) {
                return findJob(excludeKind(request, JobKey.Kind.ERASURE), planner);
              }
              if (!(found.job() instanceof MaintenanceJob.Deletion deletion)) {
                return CompletableFuture.completedFuture(found);
              }
              List<ObjectId> objectIds =
                  deletion.objectIds().stream().filter(deletableObjectIds::contains).toList();
              if (!objectIds.isEmpty()) {
                return CompletableFuture.completedFuture(
                    new FoundJob(new MaintenanceJob.Deletion(objectIds)));
              }
              deletionWithheld = true;
              return findJob(excludeKind(request, JobKey.Kind.DELETION), planner);
            });
  }

  private static FindJob excludeKind(FindJob request, JobKey.Kind excludedKind) {
    return new FindJob(
        request.brokerEpoch(),
        request.timeMs(),
        request.policy(),
        request.excludedKeys(),
        request.kinds().stream().filter(kind -> kind != excludedKind).toList());
  }

  @Override
  public void close() {
    closed = true;
  }

  /**
   * Lets a restore recognize old volumes. A stored backup shows that the bucket is the right one.
   */
  private void storeIndexIfChanged() {
    if (closed) {
      return;
    }
    long index = source.getAppliedIndex();
    if (storedVersion == 0
        || failureCount > 0
        || index <= Math.max(storedIndex, storedVersion)
        || state.getFeatureLevel() < FeatureLevel.PROTECTED_BACKUPS) {
      scheduler.scheduleTick(CHECK_INTERVAL_MS, this::storeIndexIfChanged);
      return;
    }
    scheduler.onCompletion(
        store.storeLastIndex(state.getFleet().getClusterId(), index),
        _ -> {
          storedIndex = index;
          scheduler.scheduleTick(CHECK_INTERVAL_MS, this::storeIndexIfChanged);
        },
        error -> {
          LOG.debug("Cannot store index={}: {}", index, error.toString());
          scheduler.scheduleTick(CHECK_INTERVAL_MS, this::storeIndexIfChanged);
        });
  }

  private void writeBackupIfDue() {
    if (closed) {
      return;
    }
    long version = source.getAppliedIndex();
    long timeMs = scheduler.getWallTimeMs();
    String clusterId = state.getFleet().getClusterId();
    boolean current = version == storedVersion;
    if (current) {
      onBackupCurrent.accept(timeMs);
    }
    List<Long> lostWalEpochs =
        state.getFleet().getWals().stream().filter(Wal::isLost).map(Wal::walEpoch).toList();
    boolean intervalElapsed = intervalMs > 0 && scheduler.getTimeNs() - dueTimeNs >= 0;
    boolean refreshDue = scheduler.getTimeNs() - storedTimeNs >= REFRESH_INTERVAL_NS;
    if ((current && !refreshDue)
        || !(intervalElapsed
            || refreshDue
            || deletionWithheld
            || !storedLostWalEpochs.containsAll(lostWalEpochs)
            || storedVersion < requiredVersion
            || source.isBackupRequired())) {
      scheduler.scheduleTick(CHECK_INTERVAL_MS, this::writeBackupIfDue);
      return;
    }
    Set<ObjectId> unlinkedObjectIds = state.getUnlinkedObjectIds();
    Set<Long> capturedLostWalEpochs = Set.copyOf(unstoredLostWalEpochs);
    scheduler.onCompletion(
        store.replaceBackup(clusterId, version, timeMs, source.captureBackup()),
        _ -> {
          deletableObjectIds = unlinkedObjectIds;
          deletionWithheld = false;
          storedLostWalEpochs = lostWalEpochs;
          unstoredLostWalEpochs.removeAll(capturedLostWalEpochs);
          storedVersion = version;
          storedTimeNs = scheduler.getTimeNs();
          failureCount = 0;
          source.onBackupStored(version);
          dueTimeNs = scheduler.getTimeNs() + TimeUnit.MILLISECONDS.toNanos(intervalMs);
          onBackupCurrent.accept(timeMs);
          scheduler.scheduleTick(CHECK_INTERVAL_MS, this::writeBackupIfDue);
        },
        error -> {
          failureCount++;
          lastFailure = error.toString();
          LOG.warn(
              "Cannot back up version={}, so no object is deleted: {}", version, error.toString());
          scheduler.scheduleMs(RETRY_DELAY_MS, this::writeBackupIfDue);
        });
  }
}
