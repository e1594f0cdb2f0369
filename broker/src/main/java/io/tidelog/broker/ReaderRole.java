package io.tidelog.broker;

import io.tidelog.broker.network.ApiHandler;
import io.tidelog.log.api.ReadableLog;
import io.tidelog.metadata.model.ClusterView;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * What distinguishes the {@link KafkaListener} of a reader.
 *
 * @param partitions what Fetch serves, instead of the owned partitions
 * @param clientView has the readers in the place of the brokers, for Metadata
 * @param hotPartitionIds those whose clients Metadata spreads over all readers
 * @param wrapOffsetLookups wraps the handler that forwards ListOffsets
 */
public record ReaderRole(
    ReadableLog partitions,
    Supplier<ClusterView> clientView,
    Supplier<Set<Long>> hotPartitionIds,
    UnaryOperator<ApiHandler> wrapOffsetLookups) {}
