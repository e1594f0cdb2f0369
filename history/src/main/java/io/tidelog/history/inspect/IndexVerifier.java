package io.tidelog.history.inspect;

import io.tidelog.common.Completions;
import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.io.BlockReader;
import io.tidelog.history.io.ReadFailures;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.IndexRoot;
import io.tidelog.metadata.history.PageReference;
import io.tidelog.metadata.history.PartitionHistory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Follows the index of each partition to its extents, and adds what it sees to {@link Findings}.
 */
final class IndexVerifier {
  private static final int PARALLEL_PARTITION_COUNT = 16;
  private static final int EXTENT_BATCH_SIZE = 8;

  private final HistoryContext context;
  private final BlockReader reader;
  private final Findings findings;
  private final boolean readsData;
  private final Map<BlockLocation, byte[]> rootPages = new ConcurrentHashMap<>();

  IndexVerifier(HistoryContext context, BlockReader reader, Findings findings, boolean readsData) {
    this.context = context;
    this.reader = reader;
    this.findings = findings;
    this.readsData = readsData;
  }

  CompletableFuture<Void> verifyPartitions(List<PartitionHistory> partitions) {
    return prefetchRootPages(partitions)
        .thenCompose(
            _ ->
                AsyncLoops.runForEach(
                    context.executor(),
                    AsyncLoops.splitIntoBatches(partitions, PARALLEL_PARTITION_COUNT),
                    batch ->
                        Completions.awaitAll(batch.stream().map(this::verifyPartition).toList())));
  }

  /** Reads the root pages first, because a running cluster replaces them within minutes. */
  private CompletableFuture<Void> prefetchRootPages(List<PartitionHistory> partitions) {
    return Completions.awaitAll(
        partitions.stream()
            .map(PartitionHistory::root)
            .filter(Objects::nonNull)
            .map(IndexRoot::location)
            .collect(Collectors.groupingBy(BlockLocation::objectId))
            .values()
            .stream()
            .map(this::prefetchPages)
            .toList());
  }

  /**
   * Ignores damage: verifyPartition then reads the pages one by one, and reports the damaged ones.
   */
  private CompletableFuture<Void> prefetchPages(List<BlockLocation> locations) {
    return ReadFailures.handleDamage(
        reader
            .readPages(locations)
            .thenAccept(
                pages ->
                    IntStream.range(0, pages.size())
                        .forEach(index -> rootPages.put(locations.get(index), pages.get(index)))),
        _ -> {});
  }

  private CompletableFuture<Void> verifyPartition(PartitionHistory history) {
    String subject = "partitionId=" + history.partitionId();
    IndexRoot root = history.root();
    if (root != null) {
      findings.addReference(root.location());
    }
    CompletableFuture<Void> indexed =
        root == null
            ? CompletableFuture.completedFuture(null)
            : verifyPage(subject, root.location(), _ -> {});
    return indexed.thenCompose(_ -> verifyEntries(subject, history.decodeRecentExtents()));
  }

  private CompletableFuture<Void> verifyPage(
      String subject, BlockLocation location, Consumer<List<IndexEntry>> validator) {
    byte[] prefetched = rootPages.remove(location);
    CompletableFuture<byte[]> page =
        prefetched != null
            ? CompletableFuture.completedFuture(prefetched)
            : reader.readPages(List.of(location)).thenApply(List::getFirst);
    return ReadFailures.handleDamage(
        page.thenApply(IndexCodec::decodeEntries)
            .thenCompose(
                entries -> {
                  validator.accept(entries);
                  verifyContiguity(subject, entries);
                  return verifyEntries(subject, entries);
                }),
        failure -> {
          findings.markPageSkipped();
          findings.addDamage(subject, location.objectId(), failure);
        });
  }

  private CompletableFuture<Void> verifyEntries(
      String subject, List<? extends IndexEntry> entries) {
    return AsyncLoops.runForEach(
        context.executor(),
        AsyncLoops.splitIntoBatches(entries, EXTENT_BATCH_SIZE),
        batch ->
            Completions.awaitAll(
                batch.stream().map(entry -> verifyEntry(subject, entry)).toList()));
  }

  private CompletableFuture<Void> verifyEntry(String subject, IndexEntry entry) {
    findings.addReference(entry);
    return switch (entry) {
      case Extent extent -> verifyExtent(subject, extent);
      case PageReference page -> verifyPage(subject, page.location(), page::validateEntries);
    };
  }

  private CompletableFuture<Void> verifyExtent(String subject, Extent extent) {

    if (!readsData) {
      return CompletableFuture.completedFuture(null);
    }
    return ReadFailures.handleDamage(
        reader
            .readBlocks(List.of(extent.location()))
            .thenAccept(
                payloads -> {
                  try {
                    ExtentValidator.validateBatches(extent, payloads.getFirst());
                  } finally {
                    payloads.getFirst().release();
                  }
                }),
        failure ->
            findings.addDamage(
                "%s, offsets=[%d, %d)".formatted(subject, extent.startOffset(), extent.endOffset()),
                extent.location().objectId(),
                failure));
  }

  private void verifyContiguity(String subject, List<IndexEntry> entries) {
    for (int index = 1; index < entries.size(); index++) {
      if (entries.get(index).startOffset() != entries.get(index - 1).endOffset()) {
        findings.addProblem(
            subject + ": no extent has offset=" + entries.get(index - 1).endOffset());
      }
    }
  }
}
