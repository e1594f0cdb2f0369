package io.tidelog.metadata.history;

import io.tidelog.metadata.history.HistorySnapshot.DeadObject;
import io.tidelog.metadata.history.MaintenanceJob.Compaction;
import io.tidelog.metadata.history.MaintenanceJob.Deletion;
import io.tidelog.metadata.history.MaintenanceJob.OrphanScan;
import io.tidelog.metadata.history.MaintenanceJob.PartitionExtents;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.protocol.HistoryQuery.FindJob;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns maintenance jobs to active brokers without changing any state. Shards are distributed
 * round-robin, a broker compacts its own staged objects, and the first broker deletes.
 */
final class JobPlanner {

  private static final int MAX_COMPACTION_EXTENT_COUNT = 200_000;

  private final HistoryHost host;
  private final IndexTable indexes;
  private final ObjectRegistry objects;
  private final IndexJobPlanner indexJobPlanner;

  JobPlanner(HistoryHost host, IndexTable indexes, ObjectRegistry objects) {
    this.host = host;
    this.indexes = indexes;
    this.objects = objects;
    indexJobPlanner = new IndexJobPlanner(host, indexes, objects);
  }

  /** Returns whether an interval has elapsed. A clock that jumped backwards also makes it so. */
  static boolean hasElapsed(long intervalMs, long startTimeMs, long timeMs) {
    return Math.abs(timeMs - startTimeMs) >= intervalMs;
  }

  /** Returns the first job that is due, or null. */
  @Nullable MaintenanceJob findJob(FindJob request) {
    List<Integer> brokerIds =
        host.getBrokers().stream()
            .filter(broker -> broker.phase() == Broker.Phase.ACTIVE)
            .map(Broker::brokerId)
            .sorted()
            .toList();
    Broker broker = host.findRegistration(request.brokerEpoch());
    int brokerIndex = broker == null ? -1 : brokerIds.indexOf(broker.brokerId());
    if (brokerIndex < 0) {
      return null;
    }
    List<Integer> shards =
        IntStream.iterate(
                brokerIndex, shard -> shard < Shards.COUNT, shard -> shard + brokerIds.size())
            .boxed()
            .toList();
    MaintenanceJob job =
        brokerIndex == 0 && !request.skippedQueues().contains(Deletion.QUEUE)
            ? planDeletion(request)
            : null;
    if (job == null && !request.skippedQueues().contains(Compaction.QUEUE)) {
      job = planCompaction(request, brokerIds, brokerIndex);
    }
    if (job == null) {
      job = planShardJob(request, shards);
    }
    return job;
  }

  private @Nullable Deletion planDeletion(FindJob request) {
    long delayMs = request.policy().deleteDelayMs();
    // Waiting for one object to reach twice the delay collects the others into one request.
    if (objects.getDeadObjects().stream()
        .noneMatch(dead -> hasElapsed(2 * delayMs, dead.unlinkTimeMs(), request.timeMs()))) {
      return null;
    }
    return new Deletion(
        objects.getDeadObjects().stream()
            .filter(dead -> hasElapsed(delayMs, dead.unlinkTimeMs(), request.timeMs()))
            .limit(Deletion.MAX_OBJECT_COUNT)
            .map(DeadObject::objectId)
            .toList());
  }

  private @Nullable Compaction planCompaction(
      FindJob request, List<Integer> brokerIds, int brokerIndex) {
    List<StagedObject> assigned =
        objects.getStagedObjects().stream()
            .filter(
                staged -> {
                  int writerIndex = Collections.binarySearch(brokerIds, staged.brokerId());
                  return brokerIndex
                      == (writerIndex >= 0 ? writerIndex : staged.brokerId() % brokerIds.size());
                })
            .toList();
    List<StagedObject> inputs = selectInputs(assigned, request);
    if (inputs.isEmpty()) {
      return null;
    }
    Set<ObjectId> inputIds =
        inputs.stream()
            .map(StagedObject::getObjectId)
            .collect(Collectors.toCollection(TreeSet::new));
    List<PartitionExtents> partitions = new ArrayList<>();
    inputs.stream()
        .flatMapToLong(input -> Arrays.stream(input.partitionIds()))
        .sorted()
        .distinct()
        .forEach(
            partitionId -> {
              PartitionIndex index = indexes.describePartition(partitionId);
              List<Extent> extents = index.history().decodeRecentExtents();
              extents.removeIf(
                  extent ->
                      extent.endOffset() <= index.logStartOffset()
                          || !inputIds.contains(extent.location().objectId()));
              if (!extents.isEmpty()) {
                partitions.add(
                    new PartitionExtents(partitionId, IndexCodec.encodeEntries(extents)));
              }
            });
    return new Compaction(List.copyOf(inputIds), partitions);
  }

  /**
   * Selects the flushes' objects once they are due, and each earlier output that is at most twice
   * their size or mostly dead. Outputs thus grow geometrically, and a byte is rewritten few times.
   */
  private static List<StagedObject> selectInputs(List<StagedObject> assigned, FindJob request) {
    MaintenancePolicy policy = request.policy();
    List<StagedObject> inputs = new ArrayList<>();
    int extentCount = 0;
    for (StagedObject staged : assigned) {
      if ((!staged.compacted() || isMostlyDead(staged))
          && extentCount < MAX_COMPACTION_EXTENT_COUNT) {
        inputs.add(staged);
        extentCount += staged.partitionIds().length;
      }
    }
    if (inputs.isEmpty()
        || (inputs.size() < policy.compactionObjectCount()
            && !hasElapsed(
                policy.compactionIntervalMs(),
                inputs.getFirst().createdTimeMs(),
                request.timeMs()))) {
      return List.of();
    }
    long sizeBytes = inputs.stream().mapToLong(input -> input.usage().liveBytes()).sum();
    for (StagedObject staged : assigned.reversed()) {
      if (staged.compacted() && !isMostlyDead(staged)) {
        if (staged.usage().liveBytes() > 2 * sizeBytes) {
          break;
        }
        inputs.add(staged);
        sizeBytes += staged.usage().liveBytes();
      }
    }
    return inputs.size() > 1 || isMostlyDead(inputs.getFirst()) ? inputs : List.of();
  }

  private static boolean isMostlyDead(StagedObject staged) {
    // The constant exceeds the overhead of a footer, so that an output is never due by itself.
    return staged.usage().sizeBytes() > 2 * staged.usage().liveBytes() + 1024;
  }

  private @Nullable MaintenanceJob planShardJob(FindJob request, List<Integer> shards) {
    for (int shard : shards) {
      if (!request.skippedQueues().contains(Shards.COUNT + shard)
          && hasElapsed(
              request.policy().orphanScanIntervalMs(),
              indexes.getHeader(shard).orphanScanTimeMs(),
              request.timeMs())) {
        return planOrphanScan(shard);
      }
      MaintenanceJob job =
          request.skippedQueues().contains(shard)
              ? null
              : indexJobPlanner.planJob(shard, request.policy(), request.timeMs());
      if (job != null) {
        return job;
      }
    }
    return null;
  }

  private OrphanScan planOrphanScan(int shard) {
    List<ObjectId> knownIds = new ArrayList<>();
    objects.getLedgerChanges(shard).forEach(change -> knownIds.add(change.objectId()));
    objects.getStagedObjects().forEach(staged -> knownIds.add(staged.getObjectId()));
    objects.getDeadObjects().forEach(dead -> knownIds.add(dead.objectId()));
    for (int rootShard = 0; rootShard < Shards.COUNT; rootShard++) {
      BlockLocation ledger = indexes.getHeader(rootShard).ledger();
      if (ledger != null) {
        knownIds.add(ledger.objectId());
      }
    }
    knownIds.removeIf(objectId -> objectId.getShard() != shard);
    Map<Long, Long> boundaries = new TreeMap<>();
    host.getWriterEpochs()
        .forEach(epoch -> boundaries.put(epoch, objects.getCommitBoundary(epoch)));
    return new OrphanScan(
        shard, indexes.getHeader(shard).ledger(), knownIds, boundaries, host.getLastEpoch());
  }
}
