package io.tidelog.history.upload;

import static java.util.Objects.requireNonNull;

import io.tidelog.history.HistoryContext;
import io.tidelog.history.HistorySettings;
import io.tidelog.history.api.TailSlice;
import io.tidelog.history.format.ObjectBuilder;
import io.tidelog.history.format.ObjectContent;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.format.PendingExtent;
import io.tidelog.history.upload.ObjectPacker.Item;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.RetentionPolicy;
import io.tidelog.metadata.protocol.HistoryCommand.CommitFlush;
import io.tidelog.metadata.protocol.HistoryCommand.TailExtents;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Lays out one flush as objects and commit commands. Reads the batches' descriptors, not their
 * data.
 */
final class FlushPlanner {
  /** Objects to write, and the command to submit once they are written. */
  record Commit(List<ObjectContent> objects, CommitFlush command) {}

  /** The extents of one slice, or of a part of it. */
  private record Run(
      TailSlice slice, List<PendingExtent> extents, long sizeBytes, RetentionPolicy policy) {}

  private static final int MAX_CLASS_COUNT = 4;

  /** Bounds a command to about 1 MiB. It counts extents and aborted transactions. */
  private static final int MAX_COMMIT_ENTRY_COUNT = 20_000;

  /** Compaction rewrites what is staged, so this bounds the bytes written per byte ingested. */
  private static final double MAX_STAGED_FRACTION = 0.2;

  private final HistoryContext context;
  private final long walEpoch;
  private final long holderEpoch;
  private final long durationMs;
  private final int objectBytes;
  private final long timeMs;

  /**
   * Creates the planner of one flush.
   *
   * @param durationMs the approximate time over which the flush's data was produced
   */
  FlushPlanner(
      HistoryContext context, long walEpoch, long holderEpoch, long durationMs, int objectBytes) {
    this.context = context;
    this.walEpoch = walEpoch;
    this.holderEpoch = holderEpoch;
    this.durationMs = durationMs;
    this.objectBytes = objectBytes;
    timeMs = context.scheduler().getWallTimeMs();
  }

  /**
   * Returns the commits, to be made in order. There is one unless the flush has very many entries.
   */
  List<Commit> planFlush(List<TailSlice> slices) {
    int extentBytes = context.settings().getValue(HistorySettings.EXTENT_BYTES);
    List<Commit> commits = new ArrayList<>();
    List<Run> runs = new ArrayList<>();
    int entryCount = 0;
    for (TailSlice slice :
        slices.stream()
            .sorted(
                Comparator.comparingLong(TailSlice::getPartitionId)
                    .thenComparingLong(TailSlice::getStartOffset))
            .toList()) {
      List<PendingExtent> extents = SlicePayload.splitSlice(slice, extentBytes, timeMs);
      int startIndex = 0;
      for (int index = 0; index < extents.size(); index++) {
        entryCount += 1 + extents.get(index).abortedTransactions().size();
        if (entryCount >= MAX_COMMIT_ENTRY_COUNT || index == extents.size() - 1) {
          List<PendingExtent> part = extents.subList(startIndex, index + 1);
          runs.add(
              new Run(
                  slice,
                  part,
                  part.stream().mapToLong(extent -> extent.payload().getSizeBytes()).sum(),
                  context.getRetentionPolicy(slice.getPartitionId())));
          startIndex = index + 1;
        }
        if (entryCount >= MAX_COMMIT_ENTRY_COUNT) {
          commits.add(planCommit(runs));
          runs = new ArrayList<>();
          entryCount = 0;
        }
      }
    }
    if (!runs.isEmpty()) {
      commits.add(planCommit(runs));
    }
    return commits;
  }

  private Commit planCommit(List<Run> runs) {
    int minObjectBytes =
        context.settings().getValue(HistorySettings.OBJECT_BYTES)
            / ObjectPacker.MIN_OBJECT_SIZE_DIVISOR;
    int smallExtentBytes = context.settings().getValue(HistorySettings.SMALL_EXTENT_BYTES);
    long stagedBudgetBytes =
        Math.max(
            2L * minObjectBytes,
            (long) (MAX_STAGED_FRACTION * (double) runs.stream().mapToLong(Run::sizeBytes).sum()));
    List<Item<PendingExtent>> staged = new ArrayList<>();
    List<Item<PendingExtent>> large = new ArrayList<>();
    for (Run run : runs.stream().sorted(Comparator.comparingLong(Run::sizeBytes)).toList()) {
      boolean small = run.sizeBytes() < smallExtentBytes && run.sizeBytes() <= stagedBudgetBytes;
      stagedBudgetBytes -= small ? run.sizeBytes() : 0;
      long lifetimeMs =
          small ? ObjectPacker.estimateLifetimeMs(run.policy()) : estimateLifetimeMs(run);
      run.extents()
          .forEach(
              extent ->
                  (small ? staged : large)
                      .add(new Item<>(extent, extent.payload().getSizeBytes(), lifetimeMs)));
    }
    IdentityHashMap<PendingExtent, Extent> extents = new IdentityHashMap<>();
    List<ObjectContent> objects = new ArrayList<>();
    for (List<Item<PendingExtent>> retentionClass :
        ObjectPacker.groupByLifetime(large, MAX_CLASS_COUNT)) {
      long sizeBytes = ObjectPacker.sumSizeBytes(retentionClass);
      if (sizeBytes < minObjectBytes && sizeBytes <= stagedBudgetBytes) {
        stagedBudgetBytes -= sizeBytes;
        staged.addAll(retentionClass);
      } else {
        retentionClass.sort(Comparator.comparing(Item::value, compareByPartitionAndOffset()));
        for (List<PendingExtent> object :
            ObjectPacker.splitEvenly(
                retentionClass, Math.round((double) sizeBytes / objectBytes))) {
          objects.add(buildObject(ObjectFooter.Kind.DATA, object, extents));
        }
      }
    }
    if (!staged.isEmpty()) {
      objects.add(buildObject(ObjectFooter.Kind.STAGED_DATA, sortForCompaction(staged), extents));
    }
    List<TailExtents> tails =
        runs.stream()
            .map(
                run ->
                    new TailExtents(
                        run.slice().getPartitionId(),
                        run.slice().getLeaderEpoch(),
                        IndexCodec.encodeEntries(
                            run.extents().stream()
                                .map(extent -> requireNonNull(extents.get(extent)))
                                .toList())))
            .toList();
    return new Commit(
        objects,
        new CommitFlush(
            walEpoch,
            holderEpoch,
            timeMs,
            objects.stream().map(ObjectContent::describeObject).toList(),
            tails));
  }

  /** Includes retention by size, rounded down to a power of two so that few classes result. */
  private long estimateLifetimeMs(Run run) {
    double sizeLimitedMs =
        (double) run.policy().retentionBytes() / (double) run.sizeBytes() * (double) durationMs;
    long lifetimeMs = ObjectPacker.estimateLifetimeMs(run.policy());
    return sizeLimitedMs < (double) lifetimeMs
        ? Long.highestOneBit((long) sizeLimitedMs)
        : lifetimeMs;
  }

  /** Uses the order of compaction's outputs, so that each output reads one range of this object. */
  private static List<PendingExtent> sortForCompaction(List<Item<PendingExtent>> items) {
    Map<Long, Long> lifetimes = new HashMap<>();
    items.forEach(item -> lifetimes.putIfAbsent(item.value().partitionId(), item.lifetimeMs()));
    return items.stream()
        .map(Item::value)
        .sorted(
            Comparator.<PendingExtent>comparingLong(
                    extent -> requireNonNull(lifetimes.get(extent.partitionId())))
                .thenComparing(compareByPartitionAndOffset()))
        .toList();
  }

  private static Comparator<PendingExtent> compareByPartitionAndOffset() {
    return Comparator.comparingLong(PendingExtent::partitionId)
        .thenComparingLong(PendingExtent::startOffset);
  }

  private ObjectContent buildObject(
      ObjectFooter.Kind kind,
      List<PendingExtent> pendingExtents,
      IdentityHashMap<PendingExtent, Extent> extents) {
    var builder = new ObjectBuilder(context.allocateObjectId(holderEpoch), kind);
    pendingExtents.forEach(pending -> extents.put(pending, builder.addExtent(pending)));
    return builder.finishObject();
  }
}
