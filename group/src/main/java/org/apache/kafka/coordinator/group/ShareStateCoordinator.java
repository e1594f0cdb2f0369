package org.apache.kafka.coordinator.group;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRuntime;
import org.apache.kafka.server.share.persister.NoOpStatePersister;
import org.apache.kafka.server.util.PartitionMetadataClient;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's group coordinator with operations on {@link ShareStates}, which replace its share
 * coordinator and its persister. Each result waits for the shard's earlier writes. Thread-safe.
 */
public class ShareStateCoordinator extends GroupCoordinatorService {
  /** A write of {@code state} or, if that has no claim, a claim for its leader epoch. */
  public record Update(UUID topicId, int partitionIndex, ShareState state) {}

  /** {@code claimedState} is set for a successful claim. */
  public record Outcome(short errorCode, @Nullable ShareState claimedState) {
    public static Outcome fromError(Errors error) {
      return new Outcome(error.code(), null);
    }
  }

  private final CoordinatorRuntime<GroupCoordinatorShard, CoordinatorRecord> runtime;
  private final SessionTimeouts sessionTimeouts;

  ShareStateCoordinator(
      CoordinatorFactory parts,
      CoordinatorRuntime<GroupCoordinatorShard, CoordinatorRecord> runtime) {
    super(
        new OwnershipAwareLogContext(parts.logContext()),
        parts.config(),
        runtime,
        parts.metrics(),
        parts.groupConfigs(),
        new NoOpStatePersister(),
        parts.timer(),
        new UnusedPartitionMetadataClient(),
        Optional.empty(),
        parts.time());
    this.runtime = runtime;
    sessionTimeouts = new SessionTimeouts(parts.config(), parts.groupConfigs());
  }

  /** Returns nothing for an unknown member or a share group. Waits for no write. */
  public CompletableFuture<Optional<Integer>> findSessionTimeoutMs(
      String groupId, String memberId) {
    return runtime.scheduleReadOperation(
        "find-session-timeout",
        new TopicPartition(Topic.GROUP_METADATA_TOPIC_NAME, partitionFor(groupId)),
        (shard, _) ->
            sessionTimeouts.findTimeoutMs(((CorrectedShard) shard).findGroup(groupId), memberId));
  }

  /** Returns the outcomes in the order of {@code updates}, which name distinct partitions. */
  public CompletableFuture<List<Outcome>> applyUpdates(String groupId, List<Update> updates) {
    return scheduleOperation(
        "update-share-states", groupId, states -> states.applyUpdates(groupId, updates));
  }

  /** Returns nothing for a group that does not exist or is of another type. */
  public CompletableFuture<Map<ShareStateKey, ShareState>> listStates(String groupId) {
    return scheduleOperation(
        "list-share-states",
        groupId,
        states -> new CoordinatorResult<>(List.of(), states.listStates(groupId)));
  }

  private <T> CompletableFuture<T> scheduleOperation(
      String name,
      String groupId,
      Function<ShareStates, CoordinatorResult<T, CoordinatorRecord>> operation) {
    return runtime.scheduleWriteOperation(
        name,
        new TopicPartition(Topic.GROUP_METADATA_TOPIC_NAME, partitionFor(groupId)),
        shard -> operation.apply(((CorrectedShard) shard).getShareStates()));
  }

  /** Only Kafka's description of share offsets, which {@link #listStates} replaces, calls it. */
  private static final class UnusedPartitionMetadataClient implements PartitionMetadataClient {
    @Override
    public Map<TopicPartition, CompletableFuture<OffsetResponse>> listLatestOffsets(
        Set<TopicPartition> partitions) {
      throw new UnsupportedOperationException("Use ShareStateCoordinator.listStates");
    }

    @Override
    public void close() {}
  }
}
