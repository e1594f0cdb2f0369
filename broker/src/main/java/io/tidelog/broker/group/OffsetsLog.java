package io.tidelog.broker.group;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.Marker;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.KeyedRecord;
import io.tidelog.log.api.LeaderPartition;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.DescribeQuorumResponseData.Listener;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.coordinator.common.runtime.CoordinatorLoader;
import org.apache.kafka.coordinator.common.runtime.CoordinatorPlayback;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.Deserializer;
import org.apache.kafka.coordinator.common.runtime.PartitionWriter;
import org.apache.kafka.coordinator.group.LoadedTimersMessage;
import org.apache.kafka.coordinator.group.OffsetNames;
import org.apache.kafka.coordinator.group.TopicIdRecordSerde;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.coordinator.group.generated.ShareGroupStatePartitionMetadataValue;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.VerificationGuard;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets Kafka's coordinator runtime load and append to {@code __consumer_offsets}. The runtime calls
 * it from its event threads, serially for each partition. They wait for the log's thread, to which
 * this class's collections are confined.
 */
final class OffsetsLog implements PartitionWriter, CoordinatorLoader<CoordinatorRecord> {
  private static final Logger LOG = LoggerFactory.getLogger(OffsetsLog.class);

  /** A classic group is one record, with 44 MB for 1,000 members that subscribe to 1,500 topics. */
  private static final int MAX_BATCH_SIZE_BYTES = 64 << 20;

  private final LogAccess logAccess;
  private final CoordinatorThreads threads;

  private final IntFunction<@Nullable GroupShard> shardLookup;
  private final OffsetCommitVerifier verifier;
  private final GroupMetadataPublisher publisher;

  // The runtime learns of a new leader epoch asynchronously, so its appends go to the partition
  // from which it loaded, and fail once that one is closed.

  private final Map<Integer, GroupShard> loadedShards = new HashMap<>();

  private final Map<Integer, Listener> listeners = new HashMap<>();

  /** The topics of each partition's offsets, from its load until it becomes active. */
  private final Map<Integer, Map<Uuid, String>> loadedTopicNames = new ConcurrentHashMap<>();

  private final Map<VerificationGuard, Verification> verifications = new WeakHashMap<>();

  private volatile LogConfig config = new LogConfig(Map.of());

  private boolean walFull;

  private long walFullDeadlineMs;

  /** The offset after an unconfirmed batch or, if the WAL is full, the wait for its capacity. */
  private record Attempt(long endOffset, @Nullable CompletableFuture<Void> capacity) {}

  private record StoredShard(
      GroupShard shard, Supplier<List<KeyedRecord>> records, long endOffset) {}

  /** The producer's latest marker on a leader epoch when a verification began. */
  private record Verification(int leaderEpoch, int markerSequence) {
    static Verification captureState(LeaderPartition partition, long producerId) {
      return new Verification(
          partition.getLeaderEpoch(), partition.getCoordinatorEpoch(producerId));
    }
  }

  OffsetsLog(
      LogAccess logAccess,
      CoordinatorThreads threads,
      IntFunction<@Nullable GroupShard> shardLookup,
      OffsetCommitVerifier verifier,
      GroupMetadataPublisher publisher) {
    this.publisher = publisher;
    this.logAccess = logAccess;
    this.threads = threads;

    this.shardLookup = shardLookup;
    this.verifier = verifier;
  }

  @Override
  public CompletableFuture<LoadSummary> load(
      TopicPartition topicPartition, CoordinatorPlayback<CoordinatorRecord> playback) {
    Optional<StoredShard> found = awaitLogThread(() -> readShard(topicPartition.partition()));
    if (found.isEmpty()) {
      // A resignation follows. A failure could be attributed to the load of a later election.
      return new CompletableFuture<>();
    }
    StoredShard stored = found.get();
    try {
      loadedTopicNames.put(
          topicPartition.partition(),
          replayRecords(topicPartition, stored.records().get(), playback));
    } catch (RuntimeException e) {
      stored.shard().getLoading().complete(null);
      return CompletableFuture.failedFuture(e);
    }
    if (stored.endOffset() > 0) {
      playback.updateLastWrittenOffset(stored.endOffset());
      playback.updateLastCommittedOffset(stored.endOffset());
    }
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Returns the names of the topics that have offsets. Like Kafka's loader, skips the records of a
   * later version, which stay stored.
   */
  static Map<Uuid, String> replayRecords(
      TopicPartition topicPartition,
      Iterable<KeyedRecord> records,
      CoordinatorPlayback<CoordinatorRecord> playback) {
    var serde = new TopicIdRecordSerde();
    Map<Uuid, String> topicNamesById = new HashMap<>();
    Map<Uuid, Uuid> sharedTopicIds = new HashMap<>();
    var groupReplay = new GroupRecordReplay(topicPartition, playback);
    int skippedCount = 0;
    for (KeyedRecord stored : records) {
      byte[] bytes = stored.value();
      CoordinatorRecord record;
      try {
        ByteBuffer keyBuffer = ByteBuffer.wrap(stored.key());
        ByteBuffer valueBuffer = bytes == null ? null : ByteBuffer.wrap(bytes);
        record =
            LoadedTimersMessage.decodeRecord(keyBuffer, valueBuffer)
                .orElseGet(() -> serde.deserialize(keyBuffer, valueBuffer));
      } catch (Deserializer.UnknownRecordTypeException
          | Deserializer.UnknownRecordVersionException e) {
        skippedCount++;
        continue;
      }
      if (record.key() instanceof OffsetCommitKey key
          && record.value() != null
          && record.value().message() instanceof OffsetCommitValue value) {
        topicNamesById.merge(
            value.topicId(),
            key.topic(),
            (first, next) -> OffsetNames.isArchiveName(next) ? next : first);
        // Separate copies of these would be a third of an offset's heap memory.
        value.setTopicId(sharedTopicIds.computeIfAbsent(value.topicId(), topicId -> topicId));
        value.setMetadata(value.metadata().isEmpty() ? "" : value.metadata());
      }
      if (record.value() != null
          && record.value().message() instanceof ShareGroupStatePartitionMetadataValue value) {
        value
            .initializedTopics()
            .forEach(topic -> topicNamesById.putIfAbsent(topic.topicId(), topic.topicName()));
      }
      CoordinatorTime.clearIntervalTimestamp(record);
      groupReplay.replayRecord(stored, record);
    }
    if (skippedCount > 0) {
      LOG.warn(
          "Skipped {} records of an unknown type or version in {}", skippedCount, topicPartition);
    }
    return topicNamesById;
  }

  /** The runtime calls this when a loaded shard becomes active. */
  @Override
  public void registerListener(TopicPartition topicPartition, Listener listener) {
    int index = topicPartition.partition();
    Optional<GroupShard> shard =
        awaitLogThread(
            () -> {
              listeners.put(index, listener);
              return Optional.ofNullable(loadedShards.get(index));
            });
    publisher.verifyLoadedTopics(requireNonNullElse(loadedTopicNames.remove(index), Map.of()));
    shard.ifPresent(loaded -> loaded.getLoading().complete(null));
  }

  @Override
  public void deregisterListener(TopicPartition topicPartition, Listener listener) {
    var _ =
        awaitLogThread(
            () -> {
              listeners.remove(topicPartition.partition());
              return Optional.ofNullable(loadedShards.remove(topicPartition.partition()));
            });
  }

  int getMaxBatchSizeBytes() {
    return Math.min(MAX_BATCH_SIZE_BYTES, logAccess.getLog().getMaxBatchSizeBytes());
  }

  @Override
  public LogConfig config(TopicPartition topicPartition) {
    int limitBytes = getMaxBatchSizeBytes();
    if (config.maxMessageSize() != limitBytes) {
      config = new LogConfig(Map.of(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, limitBytes));
    }
    return config;
  }

  /**
   * Blocks through brief backpressure, because clients take the error for a change of coordinator.
   * Once the WAL has been full for {@link LogAccess#MAX_WAIT_MS}, fails at once instead, so that
   * heartbeats are not delayed.
   */
  @Override
  public long append(
      TopicPartition topicPartition,
      VerificationGuard guard,
      MemoryRecords records,
      short transactionVersion) {
    try {
      while (true) {
        Attempt attempt =
            awaitLogThread(() -> appendBatch(topicPartition, guard, records, transactionVersion));
        CompletableFuture<Void> capacity = attempt.capacity();
        if (capacity == null) {
          return attempt.endOffset();
        }
        var _ = threads.awaitLogOperation(() -> capacity);
      }
    } catch (RuntimeException e) {
      publisher.recordWriteFailure();
      throw e;
    }
  }

  @Override
  public CompletableFuture<VerificationGuard> maybeStartTransactionVerification(
      TopicPartition topicPartition,
      String transactionalId,
      long producerId,
      short producerEpoch,
      int apiVersion) {
    var guard = new VerificationGuard();
    return logAccess.callOnLogThread(
        () -> {
          LeaderPartition partition = getActivePartition(topicPartition);
          verifications.put(guard, Verification.captureState(partition, producerId));
          if (partition.hasOpenTransaction(producerId, producerEpoch)) {
            return CompletableFuture.completedFuture(guard);
          }
          return verifier
              .verifyOffsetsPartition(
                  transactionalId,
                  producerId,
                  producerEpoch,
                  partition.getPartitionId(),
                  apiVersion)
              .thenApply(
                  error -> {
                    error.maybeThrow();
                    return guard;
                  });
        });
  }

  @Override
  public CompletableFuture<Void> deleteRecords(
      TopicPartition topicPartition, long deleteBeforeOffset) {
    throw new UnsupportedOperationException("Only Kafka's share coordinator deletes records");
  }

  @Override
  public void close() {}

  private <T> T awaitLogThread(Supplier<T> operation) {
    return threads.awaitLogOperation(() -> CompletableFuture.completedFuture(operation.get()));
  }

  private Optional<StoredShard> readShard(int partitionIndex) {
    GroupShard shard = shardLookup.apply(partitionIndex);
    if (shard == null || shard.getPartition().getStatus() == LeaderPartition.Status.CLOSED) {
      return Optional.empty();
    }
    loadedShards.put(partitionIndex, shard);
    return Optional.of(
        new StoredShard(
            shard,
            shard.getPartition().copyKeyedRecords(),
            shard.getPartition().getHighWatermark()));
  }

  private Attempt appendBatch(
      TopicPartition topicPartition,
      VerificationGuard guard,
      MemoryRecords records,
      short transactionVersion) {
    RecordBatch batch = records.firstBatch();
    LeaderPartition partition = getActivePartition(topicPartition);
    checkTransaction(partition, batch, guard, transactionVersion);
    AppendResult result = logAccess.tryAppendBatch(partition, records);
    if (result == null) {
      // The wait begins in this task, or it could miss the event that ends it.
      return new Attempt(-1, awaitCapacity());
    }
    walFull = false;
    verifications.remove(guard);
    Marker.throwIfRefused(result);
    // If the commit fails, the partition closes and the runtime fails its writes.
    var _ =
        logAccess
            .confirmCommit(result.getCommitSequence(), result)
            .thenRun(() -> reportHighWatermark(topicPartition, partition));
    return new Attempt(result.getBaseOffset() + requireNonNull(batch.countOrNull()), null);
  }

  private CompletableFuture<Void> awaitCapacity() {
    long nowMs = TimeUnit.NANOSECONDS.toMillis(logAccess.getLog().getScheduler().getTimeNs());
    if (!walFull) {
      walFull = true;
      walFullDeadlineMs = nowMs + LogAccess.MAX_WAIT_MS;
    }
    if (nowMs >= walFullDeadlineMs) {
      throw Errors.NOT_LEADER_OR_FOLLOWER.exception();
    }
    return logAccess.awaitCapacity(walFullDeadlineMs - nowMs);
  }

  private void checkTransaction(
      LeaderPartition partition,
      RecordBatch batch,
      VerificationGuard guard,
      short transactionVersion) {
    if (batch.isControlBatch()) {
      int sequence = EndTransactionMarker.deserialize(batch.iterator().next()).coordinatorEpoch();
      if (transactionVersion == GroupService.DEDUPLICATED_MARKER
          && Marker.isStored(partition, batch.producerId(), sequence)) {
        throw Errors.INVALID_PRODUCER_EPOCH.exception();
      }
    } else if (batch.isTransactional()
        && !Verification.captureState(partition, batch.producerId())
            .equals(verifications.get(guard))) {
      // A marker or a move has overtaken the verification, so the client must repeat the request.
      throw Errors.NOT_LEADER_OR_FOLLOWER.exception();
    }
  }

  private LeaderPartition getActivePartition(TopicPartition topicPartition) {
    GroupShard shard = loadedShards.get(topicPartition.partition());
    if (shard == null || shard.getPartition().getStatus() != LeaderPartition.Status.ACTIVE) {
      throw Errors.NOT_LEADER_OR_FOLLOWER.exception();
    }
    return shard.getPartition();
  }

  /**
   * Reports the partition's value instead of a batch's end offset: the batches of one commit
   * complete in any order, and the runtime keeps only the last report.
   */
  private void reportHighWatermark(TopicPartition topicPartition, LeaderPartition partition) {
    Listener listener = listeners.get(topicPartition.partition());
    if (listener != null && partition.getStatus() != LeaderPartition.Status.CLOSED) {
      requireNonNull(loadedShards.get(topicPartition.partition())).updateStoredSize();
      listener.onHighWatermarkUpdated(topicPartition, partition.getHighWatermark());
    }
  }
}
