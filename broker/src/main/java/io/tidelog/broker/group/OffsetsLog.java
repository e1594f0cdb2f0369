package io.tidelog.broker.group;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.Marker;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.KeyedRecord;
import io.tidelog.log.api.LeaderPartition;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidCommitOffsetSizeException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.common.runtime.CoordinatorLoader;
import org.apache.kafka.coordinator.common.runtime.CoordinatorPlayback;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.PartitionWriter;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.VerificationGuard;
import org.jspecify.annotations.Nullable;

/**
 * Lets Kafka's coordinator runtime load and append to {@code __consumer_offsets}. The runtime calls
 * it from its event threads, serially for each partition. {@code lock} is the log's.
 */
final class OffsetsLog implements PartitionWriter, CoordinatorLoader<CoordinatorRecord> {
  /** Eight times Kafka's default, since a classic group's whole assignment is one record. */
  private static final int MAX_BATCH_SIZE_BYTES = 8 << 20;

  private final LogAccess logAccess;
  private final Object lock;
  private final IntFunction<@Nullable GroupShard> shardLookup;
  private final OffsetCommitVerifier verifier;
  private final long maxStateBytes;
  private final GroupCoordinatorRecordSerde serde = new GroupCoordinatorRecordSerde();

  // The runtime learns of a new leader epoch asynchronously, so its appends go to the partition
  // from which it loaded, and fail once that one is closed.
  @GuardedBy("lock")
  private final Map<Integer, GroupShard> loadedShards = new HashMap<>();

  @GuardedBy("lock")
  private final Map<Integer, Listener> listeners = new HashMap<>();

  @GuardedBy("lock")
  private final Map<VerificationGuard, Verification> verifications = new WeakHashMap<>();

  private volatile LogConfig config = new LogConfig(Map.of());

  @GuardedBy("lock")
  private boolean walFull;

  @GuardedBy("lock")
  private long walFullDeadlineMs;

  /** The producer's latest marker on a leader epoch when a verification began. */
  private record Verification(int leaderEpoch, int markerSequence) {
    static Verification captureState(LeaderPartition partition, long producerId) {
      return new Verification(
          partition.getLeaderEpoch(), partition.getCoordinatorEpoch(producerId));
    }
  }

  OffsetsLog(
      LogAccess logAccess,
      IntFunction<@Nullable GroupShard> shardLookup,
      OffsetCommitVerifier verifier,
      long maxStateBytes) {
    this.maxStateBytes = maxStateBytes;
    this.logAccess = logAccess;
    this.lock = logAccess.getLog().getLock();
    this.shardLookup = shardLookup;
    this.verifier = verifier;
  }

  @Override
  public CompletableFuture<LoadSummary> load(
      TopicPartition topicPartition, CoordinatorPlayback<CoordinatorRecord> playback) {
    GroupShard shard;
    List<KeyedRecord> records;
    long endOffset;
    synchronized (lock) {
      shard = shardLookup.apply(topicPartition.partition());
      if (shard == null || shard.getPartition().getStatus() == LeaderPartition.Status.CLOSED) {
        // A resignation follows. A failure could be attributed to the load of a later election.
        return new CompletableFuture<>();
      }
      loadedShards.put(topicPartition.partition(), shard);
      records = shard.getPartition().getKeyedRecords();
      endOffset = shard.getPartition().getHighWatermark();
    }
    try {
      for (KeyedRecord record : records) {
        byte[] value = record.value();
        playback.replay(
            record.offset(),
            record.producerId(),
            record.producerEpoch(),
            serde.deserialize(
                ByteBuffer.wrap(record.key()), value == null ? null : ByteBuffer.wrap(value)));
      }
    } catch (RuntimeException e) {
      shard.getLoading().complete(null);
      return CompletableFuture.failedFuture(e);
    }
    if (endOffset > 0) {
      playback.updateLastWrittenOffset(endOffset);
      playback.updateLastCommittedOffset(endOffset);
    }
    return CompletableFuture.completedFuture(null);
  }

  /** The runtime calls this when a loaded shard becomes active. */
  @Override
  public void registerListener(TopicPartition topicPartition, Listener listener) {
    GroupShard shard;
    synchronized (lock) {
      listeners.put(topicPartition.partition(), listener);
      shard = loadedShards.get(topicPartition.partition());
    }
    if (shard != null) {
      shard.getLoading().complete(null);
    }
  }

  @Override
  public void deregisterListener(TopicPartition topicPartition, Listener listener) {
    synchronized (lock) {
      listeners.remove(topicPartition.partition());
      loadedShards.remove(topicPartition.partition());
    }
  }

  @Override
  public LogConfig config(TopicPartition topicPartition) {
    int limitBytes = Math.min(MAX_BATCH_SIZE_BYTES, logAccess.getLog().getMaxBatchSizeBytes());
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
    RecordBatch batch = records.firstBatch();
    while (true) {
      CompletableFuture<Void> capacity;
      synchronized (lock) {
        LeaderPartition partition = getActivePartition(topicPartition);
        checkTransaction(partition, batch, guard, transactionVersion);
        checkStateSize(partition, batch);
        AppendResult result = logAccess.tryAppendBatch(partition, records);
        if (result != null) {
          walFull = false;
          verifications.remove(guard);
          Marker.throwIfRefused(result);
          // If the ticket fails, the partition closes and the runtime fails its writes.
          var _ =
              logAccess
                  .confirmTicket(result.getTicket(), result)
                  .thenRun(() -> reportHighWatermark(topicPartition, partition));
          return result.getBaseOffset() + requireNonNull(batch.countOrNull());
        }
        capacity = awaitCapacity();
      }
      // The timeout also applies if the scheduler stops during a shutdown.
      capacity.completeOnTimeout(null, LogAccess.MAX_WAIT_MS, TimeUnit.MILLISECONDS).join();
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
    long partitionId;
    synchronized (lock) {
      LeaderPartition partition = getActivePartition(topicPartition);
      verifications.put(guard, Verification.captureState(partition, producerId));
      if (partition.hasOpenTransaction(producerId, producerEpoch)) {
        return CompletableFuture.completedFuture(guard);
      }
      partitionId = partition.getPartitionId();
    }
    return verifier
        .verifyOffsetsPartition(transactionalId, producerId, producerEpoch, partitionId, apiVersion)
        .thenApply(
            error -> {
              error.maybeThrow();
              return guard;
            });
  }

  @Override
  public CompletableFuture<Void> deleteRecords(
      TopicPartition topicPartition, long deleteBeforeOffset) {
    throw new UnsupportedOperationException("Only Kafka's share coordinator deletes records");
  }

  @Override
  public void close() {}

  @GuardedBy("lock")
  private CompletableFuture<Void> awaitCapacity() {
    long nowMs = Time.SYSTEM.hiResClockMs();
    if (!walFull) {
      walFull = true;
      walFullDeadlineMs = nowMs + LogAccess.MAX_WAIT_MS;
    }
    if (nowMs >= walFullDeadlineMs) {
      throw Errors.NOT_LEADER_OR_FOLLOWER.exception();
    }
    return logAccess.awaitCapacity(walFullDeadlineMs - nowMs);
  }

  @GuardedBy("lock")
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

  /**
   * Refuses a batch that would enlarge a state that is above its limit. The state is on the heap
   * and in the WAL's state ring, and exhausting either would stop each of its owners in turn.
   */
  @GuardedBy("lock")
  private void checkStateSize(LeaderPartition partition, RecordBatch batch) {
    long sizeBytes = 0;
    for (GroupShard shard : loadedShards.values()) {
      sizeBytes += shard.getPartition().getKeyedSizeBytes();
    }
    long limitBytes = Math.min(maxStateBytes, logAccess.getLog().getMaxKeyedSizeBytes());
    if (sizeBytes <= limitBytes || batch.isControlBatch()) {
      return;
    }
    for (Record record : batch) {
      if (record.valueSize() > partition.getKeyedValueSizeBytes(Utils.toArray(record.key()))) {
        throw new InvalidCommitOffsetSizeException(
            ("This broker's groups and offsets have %d bytes, and the limit is %d. Delete unused"
                    + " groups, or raise offsets.state.max.bytes and wal.capacity.bytes.")
                .formatted(sizeBytes, limitBytes));
      }
    }
  }

  @GuardedBy("lock")
  private LeaderPartition getActivePartition(TopicPartition topicPartition) {
    GroupShard shard = loadedShards.get(topicPartition.partition());
    if (shard == null || shard.getPartition().getStatus() != LeaderPartition.Status.ACTIVE) {
      throw Errors.NOT_LEADER_OR_FOLLOWER.exception();
    }
    return shard.getPartition();
  }

  /**
   * Reports the partition's value instead of a batch's end offset: the batches of one ticket
   * complete in any order, and the runtime keeps only the last report.
   */
  private void reportHighWatermark(TopicPartition topicPartition, LeaderPartition partition) {
    synchronized (lock) {
      Listener listener = listeners.get(topicPartition.partition());
      if (listener != null && partition.getStatus() != LeaderPartition.Status.CLOSED) {
        listener.onHighWatermarkUpdated(topicPartition, partition.getHighWatermark());
      }
    }
  }
}
