package io.tidelog.history.upload;

import static java.util.Objects.requireNonNull;

import io.tidelog.history.api.TailSlice;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.context.HistorySettings;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.format.PendingExtent;
import io.tidelog.history.upload.ObjectPacker.Item;
import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.history.RetentionPolicy;
import io.tidelog.metadata.model.OpenTransaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Lays out one flush as objects and commits. Reads the batches' descriptors, not their data. */
final class FlushPlanner {
  /** The content of one object. */
  record PlannedObject(ObjectFooter.Kind kind, List<PendingExtent> extents) {}

  /** Objects that one command commits, and their extents by tail. */
  record Commit(List<PlannedObject> objects, List<Run> runs) {
    long computeSizeBytes() {
      return runs.stream().mapToLong(Run::sizeBytes).sum();
    }
  }

  /** The extents of one slice, or of a part of it. */
  record Run(
      TailSlice slice,
      List<PendingExtent> extents,
      long sizeBytes,
      RetentionPolicy policy,
      List<OpenTransaction> openAtEnd) {}

  private static final int MAX_CLASS_COUNT = 4;

  /** Bounds a command to about 1 MiB. It counts extents and transactions. */
  private static final int MAX_COMMIT_ENTRY_COUNT = 20_000;

  /** A merge rewrites what is staged, so this bounds the bytes written per byte ingested. */
  private static final double MAX_STAGED_FRACTION = 0.2;

  private final HistoryContext context;

  private final long durationMs;
  private final int objectBytes;
  private final long timeMs;

  /**
   * Creates the planner of one flush.
   *
   * @param durationMs the approximate time over which the flush's data was produced
   */
  FlushPlanner(HistoryContext context, long timeMs, long durationMs, int objectBytes) {
    this.context = context;

    this.durationMs = durationMs;
    this.objectBytes = objectBytes;
    this.timeMs = timeMs;
  }

  /**
   * Returns the commits, to be made in order. There is one unless the flush has very many entries.
   */
  List<Commit> planFlush(List<TailSlice> slices, Consumer<CorruptDataException> onViolation) {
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
      List<PendingExtent> extents =
          SlicePayload.splitSlice(slice, extentBytes, timeMs, onViolation);
      var scanner = new OpenTransactionScanner(slice, context.view().get());
      int startIndex = 0;
      for (int index = 0; index < extents.size(); index++) {
        entryCount += 1 + extents.get(index).abortedTransactions().size();
        if (entryCount >= MAX_COMMIT_ENTRY_COUNT || index == extents.size() - 1) {
          List<PendingExtent> part = extents.subList(startIndex, index + 1);
          List<OpenTransaction> open = scanner.advanceTo(part.getLast().endOffset());
          entryCount += open.size();
          runs.add(
              new Run(
                  slice,
                  part,
                  part.stream().mapToLong(extent -> extent.payload().getSizeBytes()).sum(),
                  context.getRetentionPolicy(slice.getPartitionId()),
                  open));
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
    List<PlannedObject> objects = new ArrayList<>();
    for (List<Item<PendingExtent>> retentionClass :
        ObjectPacker.groupByLifetime(large, MAX_CLASS_COUNT)) {
      long sizeBytes = ObjectPacker.sumSizeBytes(retentionClass);
      if (sizeBytes < minObjectBytes && sizeBytes <= stagedBudgetBytes) {
        stagedBudgetBytes -= sizeBytes;
        staged.addAll(retentionClass);
      } else {
        retentionClass.sort(Comparator.comparing(Item::value, compareByPartitionAndOffset()));
        ObjectPacker.sortForReplay(retentionClass, PendingExtent::partitionId);
        for (List<PendingExtent> object :
            ObjectPacker.splitEvenly(
                retentionClass, Math.round((double) sizeBytes / objectBytes))) {
          objects.add(new PlannedObject(ObjectFooter.Kind.DATA, object));
        }
      }
    }
    if (!staged.isEmpty()) {
      objects.add(new PlannedObject(ObjectFooter.Kind.STAGED_DATA, sortForMerge(staged)));
    }
    return new Commit(objects, runs);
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

  /** Uses the order of a merge's outputs, so that each output reads one range of this object. */
  private static List<PendingExtent> sortForMerge(List<Item<PendingExtent>> items) {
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
}
