package io.tidelog.broker.group;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.coordinator.group.GroupBudget;
import org.apache.kafka.coordinator.group.GroupCoordinator;

/** Where Kafka's group coordinator runs. The simulation replaces the threads with its scheduler. */
interface CoordinatorThreads extends AutoCloseable {
  /** Returns a serial executor whose tasks may block, for the start and for metadata updates. */
  Executor getMetadataExecutor();

  /** Builds and starts the coordinator, in a task of {@link #getMetadataExecutor}. */
  GroupCoordinator startCoordinator(
      GroupSettings settings, OffsetsLog offsetsLog, Time time, GroupBudget budget);

  /** Runs {@code operation} on the log's thread for a coordinator event, and returns its result. */
  <T> T awaitLogOperation(Supplier<CompletableFuture<T>> operation);

  /** Returns whether a thread does not return from an event. */
  boolean isStalled(long nowNs);

  /** Waits for the queued metadata tasks, and discards later ones. */
  @Override
  void close();
}
