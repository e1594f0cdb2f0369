package io.tidelog.link;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Describes the linked partitions that this broker owns. Thread-safe. */
@FunctionalInterface
public interface ProgressReader {
  /**
   * Returns the ACTIVE partitions of the link's unpromoted topics, also if the link is paused or
   * deleted. The result reflects every view that the log had applied before the call.
   */
  CompletableFuture<List<PartitionProgress>> readProgress(String linkName);
}
