package io.tidelog.history.maintenance;

import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.IndexRoot;
import io.tidelog.metadata.history.PageReference;
import io.tidelog.metadata.history.RetentionPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds where a policy would start a partition, without changing its index. It reads only the leaf
 * pages that may have both expired and live extents.
 *
 * @param uploadedOffset no extent that ends above it expires
 */
record ExpirySearch(JobContext context, RetentionPolicy policy, long uploadedOffset) {
  /**
   * Returns the end of the expired extents that follow {@code startOffset}, or that offset.
   *
   * @param totalSizeBytes of {@code entries}
   */
  CompletableFuture<Long> findFirstLiveOffset(
      List<IndexEntry> entries, long totalSizeBytes, long startOffset) {
    long offset = startOffset;
    long sizeBytes = totalSizeBytes;
    for (int index = 0; index < entries.size(); index++) {
      IndexEntry entry = entries.get(index);
      if (entry.endOffset() <= offset
          || (entry.endOffset() <= uploadedOffset
              && policy.isExpired(IndexRoot.FirstExtent.of(entry), sizeBytes, context.timeMs()))) {
        offset = Math.max(offset, entry.endOffset());
        sizeBytes -= entry.dataSizeBytes();
      } else if (entry instanceof PageReference page) {
        return searchPage(page, entries.subList(index + 1, entries.size()), sizeBytes, offset);
      } else {
        break;
      }
    }
    return CompletableFuture.completedFuture(offset);
  }

  private CompletableFuture<Long> searchPage(
      PageReference page, List<IndexEntry> laterEntries, long totalSizeBytes, long startOffset) {
    return context
        .reader()
        .readPages(List.of(page.location()))
        .thenComposeAsync(
            payloads -> {
              List<IndexEntry> entries =
                  new ArrayList<>(IndexCodec.decodeExtents(payloads.getFirst()));
              entries.addAll(laterEntries);
              return findFirstLiveOffset(entries, totalSizeBytes, startOffset);
            },
            context.getExecutor());
  }
}
