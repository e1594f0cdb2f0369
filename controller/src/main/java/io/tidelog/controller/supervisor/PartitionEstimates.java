package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.PartitionLoad;
import io.tidelog.metadata.model.Topic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The moving average of each partition's rates, which follows the partition to a new owner. Only
 * partitions with recent traffic have an entry, so idle ones cost a report nothing. Confined to the
 * supervisor's scheduler.
 */
final class PartitionEstimates {
  /** The time constant of the moving average, in reports. */
  private static final int SMOOTHING_SAMPLE_COUNT = 10;

  /** A report covers the last complete window of 2 s, so a new owner's first ones are too low. */
  private static final int PARTIAL_REPORT_COUNT = 4;

  private static final int SETTLED_REPORT_COUNT = PARTIAL_REPORT_COUNT + SMOOTHING_SAMPLE_COUNT;
  private static final long REPORT_INTERVAL_MS = 1_000;

  /** How long an entry outlives its last traffic, for {@link MissingTrafficDetector}. */
  private static final long RETENTION_MS = MissingTrafficDetector.MAX_MOVE_AGE_MS + 30_000;

  /** One partition with recent traffic. */
  static final class Estimate {
    final long partitionId;
    final boolean internal;

    /** From clients, per second and without smoothing, in the previous owner's last report. */
    double batchesBeforeMove;

    /** The time of the current owner's first report. */
    long moveTimeMs;

    /** The time of the last report with clients' appends. */
    long appendTimeMs = Long.MIN_VALUE;

    private Owner owner;
    private int ownerIndex;
    private int ownerReportCount;
    private int sampleCount;
    private long trafficTimeMs;
    private long lastReportNumber;
    private double latestBatches;
    private double bytesIn;
    private double bytesOut;
    private double batches;

    private Estimate(long partitionId, boolean internal, Owner owner) {
      this.partitionId = partitionId;
      this.internal = internal;
      this.owner = owner;
    }

    boolean isReportedByOwner() {
      return ownerReportCount > 0;
    }
  }

  /** The entries of the partitions that one WAL owns. */
  private static final class Owner {
    final List<Estimate> estimates = new ArrayList<>();
    long reportCount;
    Load load = Load.ZERO;
  }

  private final LeaderContext context;
  private final Long2ObjectHashMap<Estimate> estimatesByPartitionId = new Long2ObjectHashMap<>();
  private final Map<Long, Owner> ownersByWalEpoch = new LinkedHashMap<>();
  private final Map<Integer, Long> creationTimeMsByTopicNumber = new HashMap<>();
  private long reportNumber;
  private long lastAppendTimeMs = Long.MIN_VALUE;

  // The sum of the WALs' loads would count a moved partition twice until its source reports.
  private double totalBytesIn;
  private double totalBytesOut;
  private double totalBatches;

  PartitionEstimates(LeaderContext context) {
    this.context = context;
  }

  int getEstimateCount() {
    return estimatesByPartitionId.size();
  }

  Load getPartitionLoad(long partitionId) {
    Estimate estimate = estimatesByPartitionId.get(partitionId);
    return estimate == null
        ? Load.IDLE_PARTITION
        : new Load(estimate.bytesIn, estimate.bytesOut, estimate.batches, 1);
  }

  /** Returns the WAL's rates as of its last report. */
  Load getWalRates(long walEpoch) {
    Owner owner = ownersByWalEpoch.get(walEpoch);
    return owner == null ? Load.ZERO : owner.load;
  }

  Load getTotalRates() {
    return new Load(totalBytesIn, totalBytesOut, totalBatches, 0).raiseTo(Load.ZERO);
  }

  /** Returns the time of the last report with clients' appends to a user partition. */
  long getLastAppendTimeMs() {
    return lastAppendTimeMs;
  }

  /** Returns a live view of the entries of the partitions that the WAL owns. */
  Collection<Estimate> getEstimates(long walEpoch) {
    Owner owner = ownersByWalEpoch.get(walEpoch);
    return owner == null ? List.of() : Collections.unmodifiableList(owner.estimates);
  }

  /** A new topic's average starts with its first reports, and not with the zeros before them. */
  void recordTopicCreation(Topic topic) {
    creationTimeMsByTopicNumber.put(topic.topicNumber(), context.getTimeMs());
  }

  /** Must be called after each command that may have given the partition a new owner. */
  void updateOwner(long partitionId) {
    Estimate estimate = estimatesByPartitionId.get(partitionId);
    Partition partition =
        estimate == null ? null : context.getPartitions().findPartition(partitionId);
    if (estimate != null && partition != null && estimate.owner != getOwner(partition.walEpoch())) {
      detachFromOwner(estimate);
      attachToOwner(estimate, getOwner(partition.walEpoch()));
      estimate.ownerReportCount = 0;
    }
  }

  /** Must be called after the topic's partitions have been removed from the state. */
  void removeDeletedPartitions() {
    for (Owner owner : ownersByWalEpoch.values()) {
      for (int index = owner.estimates.size() - 1; index >= 0; index--) {
        Estimate estimate = owner.estimates.get(index);
        if (context.findTopic(PartitionIds.getTopicNumber(estimate.partitionId)) == null) {
          removeEstimate(estimate);
        }
      }
    }
  }

  void removeObsoleteEntries() {
    ownersByWalEpoch
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().estimates.isEmpty()
                    && context.getFleet().findWal(entry.getKey()) == null);
    long minTimeMs = context.getTimeMs() - SETTLED_REPORT_COUNT * REPORT_INTERVAL_MS;
    creationTimeMsByTopicNumber.values().removeIf(timeMs -> timeMs < minTimeMs);
  }

  /** Adds a report of the WAL's writer. An owned partition without a sample has had no traffic. */
  void addReport(long walEpoch, List<PartitionLoad> samples, long timeMs) {
    Owner owner = getOwner(walEpoch);
    reportNumber++;
    for (PartitionLoad sample : samples) {
      long bytesIn = Math.max(0, sample.bytesInPerSecond());
      long bytesOut = Math.max(0, sample.bytesOutPerSecond());
      long batches = Math.max(0, sample.batchesPerSecond());
      if ((bytesIn | bytesOut | batches) == 0) {
        continue;
      }
      Estimate estimate = estimatesByPartitionId.get(sample.partitionId());
      if (estimate == null) {
        Partition partition = context.getPartitions().findPartition(sample.partitionId());
        if (partition == null || partition.walEpoch() != walEpoch) {
          continue;
        }
        estimate = createEstimate(sample.partitionId(), owner, timeMs);
      }
      if (estimate.owner == owner) {
        estimate.trafficTimeMs = timeMs;
        addSample(estimate, (double) bytesIn, (double) bytesOut, (double) batches, timeMs);
      }
    }
    owner.reportCount++;
    double bytesIn = 0;
    double bytesOut = 0;
    double batches = 0;
    for (int index = owner.estimates.size() - 1; index >= 0; index--) {
      Estimate estimate = owner.estimates.get(index);
      if (estimate.lastReportNumber != reportNumber) {
        addSample(estimate, 0, 0, 0, timeMs);
      }
      if (timeMs - estimate.trafficTimeMs > RETENTION_MS) {
        removeEstimate(estimate);
      } else {
        bytesIn += estimate.bytesIn;
        bytesOut += estimate.bytesOut;
        batches += estimate.batches;
      }
    }
    owner.load = new Load(bytesIn, bytesOut, batches, 0);
  }

  /** Creates the entry that the owner's earlier reports would have left, with samples of zero. */
  private Estimate createEstimate(long partitionId, Owner owner, long timeMs) {
    Long creationTimeMs = creationTimeMsByTopicNumber.get(PartitionIds.getTopicNumber(partitionId));
    long idleReportCount =
        creationTimeMs == null
            ? owner.reportCount
            : Math.min(owner.reportCount, (timeMs - creationTimeMs) / REPORT_INTERVAL_MS);
    var estimate = new Estimate(partitionId, context.isInternalPartition(partitionId), owner);
    estimate.ownerReportCount = Math.clamp(idleReportCount, 0, PARTIAL_REPORT_COUNT);
    estimate.sampleCount =
        Math.clamp(idleReportCount - PARTIAL_REPORT_COUNT, 0, SMOOTHING_SAMPLE_COUNT);
    attachToOwner(estimate, owner);
    estimatesByPartitionId.put(partitionId, estimate);
    return estimate;
  }

  private void addSample(
      Estimate estimate, double bytesIn, double bytesOut, double batches, long timeMs) {
    estimate.lastReportNumber = reportNumber;
    if (!estimate.isReportedByOwner()) {
      estimate.batchesBeforeMove = estimate.latestBatches;
      estimate.moveTimeMs = timeMs;
    }
    estimate.latestBatches = batches > 0 && isWrittenByLink(estimate) ? 0 : batches;
    if (estimate.latestBatches > 0) {
      estimate.appendTimeMs = timeMs;
      lastAppendTimeMs = estimate.internal ? lastAppendTimeMs : timeMs;
    }
    if (estimate.ownerReportCount < PARTIAL_REPORT_COUNT) {
      estimate.ownerReportCount++;
      return;
    }
    estimate.sampleCount = Math.min(estimate.sampleCount + 1, SMOOTHING_SAMPLE_COUNT);
    double weight = 1.0 / estimate.sampleCount;
    addRates(
        estimate,
        (bytesIn - estimate.bytesIn) * weight,
        (bytesOut - estimate.bytesOut) * weight,
        (batches - estimate.batches) * weight);
  }

  /** A link appends without any request of a client. */
  private boolean isWrittenByLink(Estimate estimate) {
    Topic topic = context.findTopic(PartitionIds.getTopicNumber(estimate.partitionId));
    return topic != null && topic.isUnpromoted();
  }

  private void addRates(Estimate estimate, double bytesIn, double bytesOut, double batches) {
    estimate.bytesIn += bytesIn;
    estimate.bytesOut += bytesOut;
    estimate.batches += batches;
    totalBytesIn += bytesIn;
    totalBytesOut += bytesOut;
    totalBatches += batches;
  }

  private void removeEstimate(Estimate estimate) {
    addRates(estimate, -estimate.bytesIn, -estimate.bytesOut, -estimate.batches);
    detachFromOwner(estimate);
    estimatesByPartitionId.remove(estimate.partitionId);
  }

  private static void attachToOwner(Estimate estimate, Owner owner) {
    estimate.owner = owner;
    estimate.ownerIndex = owner.estimates.size();
    owner.estimates.add(estimate);
  }

  /** Moves the owner's last entry to the index of {@code estimate}. */
  private static void detachFromOwner(Estimate estimate) {
    List<Estimate> estimates = estimate.owner.estimates;
    Estimate last = estimates.removeLast();
    if (last != estimate) {
      last.ownerIndex = estimate.ownerIndex;
      estimates.set(last.ownerIndex, last);
    }
  }

  private Owner getOwner(long walEpoch) {
    return ownersByWalEpoch.computeIfAbsent(walEpoch, _ -> new Owner());
  }
}
