package io.tidelog.broker.share;

import io.tidelog.broker.network.MemoryBudget;
import io.tidelog.common.Scheduler;
import io.tidelog.log.api.HotReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongToIntFunction;
import org.apache.kafka.coordinator.group.ShareStateCoordinator.Outcome;
import org.apache.kafka.coordinator.group.ShareStateCoordinator.Update;

/**
 * What the classes under the share lock use.
 *
 * @param scheduler runs its tasks under that lock
 * @param maxBatchBytesByPartitionId the size of the largest batch that a partition accepts
 * @param stateStore see {@link io.tidelog.broker.group.ShareStateClient#applyUpdates}
 */
record ShareContext(
    Scheduler scheduler,
    HotReader hotReader,
    MemoryBudget coldReadMemory,
    LongToIntFunction maxBatchBytesByPartitionId,
    BiFunction<String, List<Update>, CompletableFuture<List<Outcome>>> stateStore) {}
