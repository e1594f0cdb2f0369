package io.tidelog.metadata.history.state;

import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.ErasureGroups;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.HistoryHost;
import io.tidelog.metadata.history.HistorySnapshot.UnlinkedObject;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.JobInputs;
import io.tidelog.metadata.history.JobKey;
import io.tidelog.metadata.history.JobRecord;
import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.MaintenanceJob.Deletion;
import io.tidelog.metadata.history.MaintenanceJob.ObjectMerge;
import io.tidelog.metadata.history.MaintenanceJob.OrphanScan;
import io.tidelog.metadata.history.MaintenanceJob.PartitionExtents;
import io.tidelog.metadata.history.MaintenancePolicy;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.PartitionIndex;
import io.tidelog.metadata.history.ShardHeader;
import io.tidelog.metadata.history.Shards;
import io.tidelog.metadata.history.SmallExtentObject;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.protocol.HistoryQuery.FindJob;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns maintenance jobs to active brokers without changing any state. Shards are distributed
 * round-robin, a broker merges its own staged objects, and the first broker deletes. Each failure
 * passes a job to the next broker, in case the cause is local.
 */
final class JobPlanner {

  private static final int MAX_MERGE_EXTENT_COUNT = 200_000;

  /** Below the 4 MiB of a command that the leader accepts. */
  private static final int MAX_RESULT_BYTES = 3840 << 10;

  // Upper estimates for an extent or aborted transaction, and a partition, in a merge's result.
  private static final int RESULT_ENTRY_BYTES = 20;
  private static final int RESULT_PARTITION_BYTES = 32;

  private final HistoryHost host;
  private final IndexTable indexes;
  private final ObjectRegistry objects;
  private final JobTable jobs;
  private final KeyCompactionPlanner keyCompactionPlanner;
  private final IndexJobPlanner indexJobPlanner;

  JobPlanner(HistoryHost host, IndexTable indexes, ObjectRegistry objects, JobTable jobs) {
    this.host = host;
    this.indexes = indexes;
    this.objects = objects;
    this.jobs = jobs;
    keyCompactionPlanner = new KeyCompactionPlanner(host, indexes, objects, jobs);
    indexJobPlanner = new IndexJobPlanner(host, indexes, objects, jobs);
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
    BiPredicate<JobKey, Long> isAssigned =
        (key, firstIndex) ->
            (firstIndex + jobs.getFailureCount(key)) % brokerIds.size() == brokerIndex
                && jobs.isEligible(key, request);
    MaintenanceJob job =
        isAssigned.test(new JobKey(JobKey.Kind.DELETION, 0), 0L) ? planDeletion(request) : null;
    if (job == null && request.kinds().contains(JobKey.Kind.OBJECT_MERGE)) {
      job =
          planMerge(
              request,
              key -> {
                int writerIndex = Collections.binarySearch(brokerIds, (int) key.subject());
                return isAssigned.test(key, writerIndex >= 0 ? writerIndex : key.subject());
              });
    }
    int shardCount = indexes.getShardCount();
    // In a fixed order, the shards that are always due would starve the later ones.
    List<Integer> shards = new ArrayList<>(IntStream.range(0, shardCount).boxed().toList());
    Collections.shuffle(shards, new SplittableRandom(request.timeMs()));
    for (int index = 0; job == null && index < shardCount; index++) {
      job = planShardJob(request, shards.get(index), key -> isAssigned.test(key, key.subject()));
    }
    if (job == null) {
      // With more brokers than shards, several compact the partitions of one shard.
      job =
          keyCompactionPlanner.planJob(
              IntStream.iterate(
                      brokerIndex % shardCount,
                      shard -> shard < shardCount,
                      shard -> shard + brokerIds.size())
                  .boxed()
                  .toList(),
              request);
    }
    return job == null ? planErasure(request, brokerIds.size()) : job;
  }

  /** Any broker takes any group. The choice is pseudorandom, so that the groups progress evenly. */
  private @Nullable MaintenanceJob planErasure(FindJob request, int brokerCount) {
    long maxReleaseTimeMs = request.timeMs() - request.policy().eraseDelayMs();
    long oldestReleaseTimeMs = Long.MAX_VALUE;
    int dueCount = 0;
    List<Integer> eligibleGroups = new ArrayList<>();
    for (int shard = 0; shard < indexes.getShardCount(); shard++) {
      int group = shard * ErasureGroups.COUNT_PER_SHARD;
      for (long releaseTimeMs : indexes.getHeader(shard).releaseTimesMs()) {
        if (releaseTimeMs <= maxReleaseTimeMs) {
          oldestReleaseTimeMs = Math.min(oldestReleaseTimeMs, releaseTimeMs);
          dueCount++;
          if (jobs.isEligible(new JobKey(JobKey.Kind.ERASURE, group), request)) {
            eligibleGroups.add(group);
          }
        }
        group++;
      }
    }
    if (eligibleGroups.isEmpty()) {
      return null;
    }
    int group =
        eligibleGroups.get(
            Shards.getShard(request.timeMs() + request.brokerEpoch(), eligibleGroups.size()));
    int shard = ErasureGroups.getShard(group);
    long remainingMs = oldestReleaseTimeMs + request.policy().getEraseTargetMs() - request.timeMs();
    return new MaintenanceJob.Erasure(
        group,
        indexes.getShardCount(),
        indexes.getHeader(shard),
        List.copyOf(objects.getUsageChanges(shard)),
        maxReleaseTimeMs,
        remainingMs / Math.ceilDiv(dueCount, brokerCount),
        /* late= */ request.timeMs() - oldestReleaseTimeMs > 3 * request.policy().eraseDelayMs());
  }

  private @Nullable Deletion planDeletion(FindJob request) {
    long delayMs = request.policy().deleteDelayMs();
    // The longer wait of one object collects the others into one request.
    long maxDelayMs = delayMs + request.policy().getReleaseIntervalMs();
    if (objects.getUnlinkedObjects().stream()
        .noneMatch(dead -> hasElapsed(maxDelayMs, dead.unlinkTimeMs(), request.timeMs()))) {
      return null;
    }
    return new Deletion(
        objects.getUnlinkedObjects().stream()
            .filter(dead -> hasElapsed(delayMs, dead.unlinkTimeMs(), request.timeMs()))
            .limit(Deletion.MAX_OBJECT_COUNT)
            .map(UnlinkedObject::objectId)
            .toList());
  }

  private @Nullable ObjectMerge planMerge(FindJob request, Predicate<JobKey> isAssigned) {
    Map<Integer, Boolean> assignmentsByWriterId = new HashMap<>();
    Set<ObjectId> reservedIds = jobs.listReservedObjects(JobKey.Kind.INDEX_UPDATE);
    List<SmallExtentObject> assigned =
        objects.getSmallExtentObjects().stream()
            .filter(
                staged ->
                    assignmentsByWriterId.computeIfAbsent(
                            staged.brokerId(), _ -> isAssigned.test(createMergeKey(staged)))
                        && !reservedIds.contains(staged.getObjectId()))
            .toList();
    List<SmallExtentObject> inputs = selectInputs(assigned, request);
    if (inputs.isEmpty()) {
      return null;
    }
    Map<Long, List<Extent>> extentsByPartitionId = listLiveExtents(inputs);
    Set<ObjectId> inputIds = collectIds(limitResultSize(inputs, extentsByPartitionId.values()));
    List<PartitionExtents> partitions = new ArrayList<>();
    extentsByPartitionId.forEach(
        (partitionId, extents) -> {
          extents.removeIf(extent -> !inputIds.contains(extent.location().objectId()));
          if (!extents.isEmpty()) {
            partitions.add(new PartitionExtents(partitionId, IndexCodec.encodeEntries(extents)));
          }
        });
    return new ObjectMerge(
        new JobInputs(createMergeKey(inputs.getFirst()), 0, List.copyOf(inputIds), 0), partitions);
  }

  private Map<Long, List<Extent>> listLiveExtents(List<SmallExtentObject> inputs) {
    Set<ObjectId> inputIds = collectIds(inputs);
    Map<Long, List<Extent>> extentsByPartitionId = new TreeMap<>();
    inputs.stream()
        .flatMapToLong(input -> Arrays.stream(input.partitionIds()))
        .distinct()
        .forEach(
            partitionId -> {
              PartitionIndex index = indexes.describePartition(partitionId);
              List<Extent> extents = index.history().decodeRecentExtents();
              extents.removeIf(
                  extent ->
                      extent.endOffset() <= index.logStartOffset()
                          || !inputIds.contains(extent.location().objectId()));
              extentsByPartitionId.put(partitionId, extents);
            });
    return extentsByPartitionId;
  }

  private static Set<ObjectId> collectIds(List<SmallExtentObject> inputs) {
    return inputs.stream()
        .map(SmallExtentObject::getObjectId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the longest prefix of {@code inputs} whose result fits a command, or the first one. */
  private static List<SmallExtentObject> limitResultSize(
      List<SmallExtentObject> inputs, Collection<List<Extent>> extents) {
    Map<ObjectId, Long> entryCounts =
        extents.stream()
            .flatMap(List::stream)
            .collect(
                Collectors.groupingBy(
                    extent -> extent.location().objectId(),
                    Collectors.summingLong(extent -> 1L + extent.abortedTransactions().size())));
    Set<Long> partitionIds = new HashSet<>();
    long sizeBytes = 0;
    for (int index = 0; index < inputs.size(); index++) {
      sizeBytes +=
          RESULT_ENTRY_BYTES * entryCounts.getOrDefault(inputs.get(index).getObjectId(), 0L);
      for (long partitionId : inputs.get(index).partitionIds()) {
        sizeBytes += partitionIds.add(partitionId) ? RESULT_PARTITION_BYTES : 0;
      }
      if (sizeBytes > MAX_RESULT_BYTES) {
        return inputs.subList(0, Math.max(1, index));
      }
    }
    return inputs;
  }

  private static JobKey createMergeKey(SmallExtentObject staged) {
    return new JobKey(JobKey.Kind.OBJECT_MERGE, staged.brokerId());
  }

  /**
   * Selects the flushes' objects once they are due, and each earlier output that is at most twice
   * their size or mostly dead. Outputs thus grow geometrically, and a byte is rewritten few times.
   */
  private List<SmallExtentObject> selectInputs(List<SmallExtentObject> assigned, FindJob request) {
    MaintenancePolicy policy = request.policy();
    List<SmallExtentObject> inputs = new ArrayList<>();
    int extentCount = 0;
    for (SmallExtentObject staged : assigned) {
      if ((!staged.merged() || needsRewrite(staged, request))
          && extentCount < MAX_MERGE_EXTENT_COUNT) {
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
    for (SmallExtentObject staged : assigned.reversed()) {
      if (staged.merged() && !needsRewrite(staged, request)) {
        if (staged.usage().liveBytes() > 2 * sizeBytes) {
          break;
        }
        inputs.add(staged);
        sizeBytes += staged.usage().liveBytes();
      }
    }
    return inputs.size() > 1 || needsRewrite(inputs.getFirst(), request) ? inputs : List.of();
  }

  /**
   * Returns whether the object is mostly dead, or may have a released block whose erasure is due. A
   * former writer may have run release 0.1.0, which did not count releasedBytes.
   */
  private boolean needsRewrite(SmallExtentObject staged, FindJob request) {
    // The constant exceeds the overhead of a footer, so that an output is never due by itself.
    return staged.usage().sizeBytes() > 2 * staged.usage().liveBytes() + 1024
        || (hasElapsed(request.policy().eraseDelayMs(), staged.createdTimeMs(), request.timeMs())
            && (staged.usage().releasedBytes() > 0
                || !host.getWriterEpochs().contains(staged.getObjectId().writerEpoch())));
  }

  private @Nullable MaintenanceJob planShardJob(
      FindJob request, int shard, Predicate<JobKey> isAssigned) {
    MaintenancePolicy policy = request.policy();
    ShardHeader header = indexes.getHeader(shard);

    if (hasElapsed(policy.orphanScanIntervalMs(), header.orphanScanTimeMs(), request.timeMs())
        && isAssigned.test(new JobKey(JobKey.Kind.ORPHAN_SCAN, shard))) {
      // Otherwise a short interval would keep the lowest shards due, and starve the others.
      return planOrphanScan(
          IntStream.range(0, indexes.getShardCount())
              .boxed()
              .filter(other -> isAssigned.test(new JobKey(JobKey.Kind.ORPHAN_SCAN, other)))
              .min(Comparator.comparingLong(other -> indexes.getHeader(other).orphanScanTimeMs()))
              .orElse(shard));
    }
    return isAssigned.test(new JobKey(JobKey.Kind.INDEX_UPDATE, shard))
        ? indexJobPlanner.planJob(shard, policy, request.timeMs())
        : null;
  }

  private OrphanScan planOrphanScan(int shard) {
    List<ObjectId> knownIds = new ArrayList<>();
    objects.getUsageChanges(shard).forEach(change -> knownIds.add(change.objectId()));
    objects.getSmallExtentObjects().forEach(staged -> knownIds.add(staged.getObjectId()));
    objects.getUnlinkedObjects().forEach(dead -> knownIds.add(dead.objectId()));
    for (int rootShard = 0; rootShard < indexes.getShardCount(); rootShard++) {
      BlockLocation usageTable = indexes.getHeader(rootShard).usageTable();
      if (usageTable != null) {
        knownIds.add(usageTable.objectId());
      }
    }
    knownIds.removeIf(objectId -> objectId.getShard(indexes.getShardCount()) != shard);
    Map<Long, Long> boundaries = new TreeMap<>();
    host.getWriterEpochs()
        .forEach(epoch -> boundaries.put(epoch, objects.getCommitBoundary(epoch)));
    for (JobRecord job : jobs.createSnapshot()) {
      ObjectId attemptId = job.attemptId();
      if (attemptId != null) {
        boundaries.computeIfPresent(
            attemptId.writerEpoch(), (_, boundary) -> Math.min(boundary, attemptId.sequence()));
      }
    }
    return new OrphanScan(
        shard,
        indexes.getHeader(shard).usageTable(),
        knownIds,
        boundaries,
        host.getLastEpoch(),
        indexes.getShardCount());
  }
}
