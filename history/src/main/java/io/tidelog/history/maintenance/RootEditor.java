package io.tidelog.history.maintenance;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.tidelog.history.cleaner.CleanedOutput;
import io.tidelog.history.cleaner.ExtentTrimmer;
import io.tidelog.history.cleaner.PartitionCleaner;
import io.tidelog.history.cleaner.PassTimes;
import io.tidelog.history.format.ObjectBuilder;
import io.tidelog.history.io.ReadFailures;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.IndexEntries;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.IndexRoot;
import io.tidelog.metadata.history.IndexRoot.CleanerState;
import io.tidelog.metadata.history.IndexRoot.FirstExtent;
import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.PageReference;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the next root page of one partition. A root lists its oldest extents, then references to
 * leaf pages, then its newest extents. Folding and retention thus change only the root, and a leaf
 * is written once and read once more, when its first extent is the next to expire.
 */
final class RootEditor {
  private static final Logger LOG = LoggerFactory.getLogger(RootEditor.class);

  private final MaintenanceJob.IndexedPartition partition;
  private final UsageChanges usageChanges;
  private final List<Extent> foldedExtents;
  private final List<Extent> unfoldedExtents;
  private final List<IndexEntry> entries;
  private long totalSizeBytes;
  private long logStartOffset;
  private long erasedOffset;
  private boolean horizonAssigned;
  private HistoryCommand.@Nullable ExpiredRange expiredRange;
  private @Nullable CleanerState cleanerState;

  /**
   * Folds the recent extents into {@code rootPage}, which is empty if the partition has no root.
   */
  RootEditor(
      MaintenanceJob.IndexedPartition partition, byte[] rootPage, UsageChanges usageChanges) {
    this.partition = partition;
    this.usageChanges = usageChanges;
    List<Extent> recent = partition.index().history().decodeRecentExtents();
    foldedExtents = recent.subList(0, partition.foldCount());
    unfoldedExtents = recent.subList(partition.foldCount(), recent.size());
    entries = IndexCodec.decodeEntries(rootPage);
    entries.addAll(foldedExtents);
    totalSizeBytes =
        IndexEntries.sumDataSizeBytes(entries) + IndexEntries.sumDataSizeBytes(unfoldedExtents);
    logStartOffset = partition.index().logStartOffset();
    IndexRoot root = partition.index().history().root();
    erasedOffset = root == null ? 0 : root.erasedOffset();
    cleanerState = partition.policy().compacted() ? CleanerState.of(root, foldedExtents) : null;
  }

  long getPartitionId() {
    return partition.index().history().partitionId();
  }

  /**
   * Drops the expired extents. Returns the leaf page that must be passed to {@link #inlinePage}
   * before the next call, or null when done.
   */
  @Nullable PageReference applyRetention(long timeMs) {
    int expiredCount = 0;
    while (expiredCount < entries.size()
        && entries.get(expiredCount) instanceof Extent extent
        && !usageChanges.isFull()
        && expireExtent(extent, timeMs)) {
      // The grace period replaces most of the delay that lets releases share one rewrite.
      usageChanges.releaseBlock(
          extent.location(),
          extent.endOffset() <= partition.index().logStartOffset()
              ? partition.graceMs() - partition.graceMs() / 8
              : 0);
      expiredCount++;
    }
    entries.subList(0, expiredCount).clear();
    if (!entries.isEmpty()) {
      return entries.getFirst() instanceof PageReference page ? page : null;
    }
    // The controller releases the recent extents that fall below the new logStartOffset.
    for (Extent extent : unfoldedExtents) {
      if (extent.endOffset() > partition.index().getUploadedOffset()
          || !expireExtent(extent, timeMs)) {
        break;
      }
    }
    return null;
  }

  /**
   * Finds the visible records that have expired but stay in the index. Follows {@link
   * #applyRetention}.
   */
  CompletableFuture<Void> findExpiredRange(JobContext context) {
    MaintenanceJob.VisibleLog visible = partition.visible();
    if (visible == null) {
      return CompletableFuture.completedFuture(null);
    }
    long startOffset = Math.max(visible.startOffset(), logStartOffset);
    List<IndexEntry> allEntries = new ArrayList<>(entries);
    allEntries.addAll(unfoldedExtents);
    return new ExpirySearch(context, visible.policy(), partition.index().getUploadedOffset())
        .findFirstLiveOffset(allEntries, IndexEntries.sumDataSizeBytes(allEntries), startOffset)
        .thenAccept(
            endOffset ->
                expiredRange =
                    endOffset > startOffset
                        ? new HistoryCommand.ExpiredRange(startOffset, endOffset)
                        : null);
  }

  /** Replaces a reference by the extents of its page, and releases that page. */
  void inlinePage(PageReference page, byte[] payload) {
    int index = IndexEntries.findFirstEndingAfter(entries, page.startOffset());
    entries.remove(index);
    entries.addAll(index, IndexCodec.decodeExtents(payload));
    usageChanges.releaseBlock(page.location());
  }

  /** Inlines every leaf page, applies retention and runs one pass of key compaction. */
  CompletableFuture<Void> cleanKeys(JobContext context, CleanedOutput output, PassTimes times) {
    List<PageReference> pages =
        entries.stream()
            .filter(PageReference.class::isInstance)
            .map(PageReference.class::cast)
            .toList();
    return context
        .reader()
        .readPages(pages.stream().map(PageReference::location).toList())
        .thenCompose(
            payloads -> {
              IntStream.range(0, pages.size())
                  .forEach(index -> inlinePage(pages.get(index), payloads.get(index)));
              var _ = applyRetention(context.timeMs());
              if (entries.isEmpty() || usageChanges.isFull()) {
                return CompletableFuture.completedFuture(null);
              }
              // The rewritten extents would cover a gap, and hide it.
              IndexEntries.validateContiguity(entries, 0);
              return new PartitionCleaner(
                      context.history(),
                      context.reader(),
                      output,
                      getPartitionId(),
                      entries.stream().map(Extent.class::cast).toList())
                  .cleanPartition(partition.policy(), requireNonNull(cleanerState), times)
                  .thenAccept(this::replaceExtents);
            });
  }

  /** Returns whether {@link #cleanKeys} has given a batch its delete horizon. */
  boolean hasAssignedHorizon() {
    return horizonAssigned;
  }

  /** Returns the first extent if it may have records below the logStartOffset, or else null. */
  @Nullable Extent findExtentToTrim() {
    return erasedOffset < logStartOffset
            && !entries.isEmpty()
            && entries.getFirst() instanceof Extent first
            && first.endOffset() > logStartOffset
        ? first
        : null;
  }

  /**
   * Adds the replacement of {@link #findExtentToTrim} to {@code output}, which the caller writes.
   * An extent that cannot be read or rewritten stays until the next trim, and the root's
   * erasedOffset shows that.
   */
  CompletableFuture<Void> trimFirstExtent(JobContext context, CleanedOutput output) {
    Extent first = findExtentToTrim();
    if (first == null) {
      return CompletableFuture.completedFuture(null);
    }
    return ReadFailures.handleDamage(
        context
            .reader()
            .readPages(List.of(first.location()))
            .thenAccept(payloads -> replaceFirstExtent(first, payloads.getFirst(), output)),
        this::logTrimFailure);
  }

  private void replaceFirstExtent(Extent first, byte[] payload, CleanedOutput output) {
    // The editors of one job trim in parallel, and share output and usageChanges.
    synchronized (usageChanges) {
      Extent trimmed;
      try {
        trimmed =
            ExtentTrimmer.trimExtent(
                getPartitionId(), first, Unpooled.wrappedBuffer(payload), logStartOffset, output);
      } catch (UncheckedIOException e) {
        logTrimFailure(e);
        return;
      }
      if (!trimmed.equals(first)) {
        entries.set(0, trimmed);
        usageChanges.releaseBlock(first.location(), partition.graceMs());
      }
      erasedOffset = logStartOffset;
    }
  }

  private void logTrimFailure(Throwable failure) {
    LOG.warn(
        "Cannot erase the records of partitionId={} below logStartOffset={}: {}",
        getPartitionId(),
        logStartOffset,
        failure.getMessage());
  }

  /** Returns whether the extent to trim was not folded, because a merge has reserved its object. */
  boolean hasUnfoldedDeletedRecords() {
    return erasedOffset < partition.index().logStartOffset()
        && unfoldedExtents.stream()
            .anyMatch(
                extent ->
                    extent.startOffset() <= logStartOffset && logStartOffset < extent.endOffset());
  }

  private void replaceExtents(PartitionCleaner.Result result) {
    horizonAssigned = result.horizonAssigned();
    result.releasedExtents().forEach(extent -> usageChanges.releaseBlock(extent.location()));
    entries.clear();
    entries.addAll(result.extents());
    cleanerState = result.state();
  }

  /**
   * Moves the newest extents to leaf pages, if they fill any. A leaf has at least as many extents
   * as the root has references, so both grow with the square root of the partition's size.
   */
  void sealPages(int minPageExtentCount, Supplier<ObjectBuilder> leafObject) {
    int startIndex = entries.size();
    while (startIndex > 0 && entries.get(startIndex - 1) instanceof Extent) {
      startIndex--;
    }
    int pageCount = (int) entries.stream().filter(PageReference.class::isInstance).count();
    for (int index = startIndex == 0 ? minPageExtentCount : startIndex;
        index + Math.max(minPageExtentCount, pageCount) <= entries.size();
        index++) {
      List<IndexEntry> extents =
          entries.subList(index, index + Math.max(minPageExtentCount, pageCount++));
      PageReference page = leafObject.get().addPage(getPartitionId(), extents);
      extents.clear();
      extents.add(page);
    }
  }

  /** Adds the root page, if it has an entry, and returns the change to commit. */
  HistoryCommand.IndexChange writeRoot(ObjectBuilder rootObject) {
    IndexRoot root = null;
    if (!entries.isEmpty()) {
      IndexEntries.validateContiguity(entries, logStartOffset);
      PageReference page = rootObject.addPage(getPartitionId(), entries);
      root =
          new IndexRoot(
              page.location(),
              page.dataSizeBytes(),
              FirstExtent.of(entries.getFirst()),
              cleanerState,
              page.startOffset(),
              page.endOffset(),
              erasedOffset);
    }
    return new HistoryCommand.IndexChange(
        getPartitionId(),
        root,
        foldedExtents.isEmpty() ? 0 : foldedExtents.getLast().endOffset(),
        logStartOffset,
        expiredRange);
  }

  private boolean expireExtent(Extent extent, long timeMs) {
    if (extent.endOffset() > logStartOffset
        && !partition.policy().isExpired(FirstExtent.of(extent), totalSizeBytes, timeMs)) {
      return false;
    }
    logStartOffset = Math.max(logStartOffset, extent.endOffset());
    totalSizeBytes -= extent.dataSizeBytes();
    return true;
  }
}
