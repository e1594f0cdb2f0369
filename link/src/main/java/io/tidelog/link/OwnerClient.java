package io.tidelog.link;

import io.tidelog.metadata.model.Broker;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Calls the {@link ProgressReader} of any broker. Thread-safe. */
@FunctionalInterface
public interface OwnerClient {
  /** Fails if {@code owner} does not answer within {@code timeoutMs}. */
  CompletableFuture<List<PartitionProgress>> readProgress(
      Broker owner, String linkName, long timeoutMs);
}
