package io.tidelog.broker.produce;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.network.Pacer;
import io.tidelog.broker.network.TransactionVerifier;
import io.tidelog.broker.partition.PartitionDirectory;
import io.tidelog.broker.partition.TrafficMetrics;
import io.tidelog.broker.protocol.WireReader;
import io.tidelog.log.api.AppendCommands;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Appends or refuses each batch of a validated request. Confined to the log's thread. */
final class RequestAppender {

  private final PartitionDirectory directory;
  private final Log log;
  private final TransactionVerifier verifier;
  private final RelayedEntries relays;
  private final TrafficMetrics metrics;
  private final Pacer pacer;
  private final Runnable onVerified;
  private final AppendResult result = new AppendResult();
  private final List<ProduceEntry> unverifiedEntries = new ArrayList<>();

  /** The entries about which each operation has asked its transaction coordinator. */
  private final Map<ProduceOperation, List<ProduceEntry>> pendingVerifications = new HashMap<>();

  // The traffic since reportTraffic.
  private int requestCount;
  private int batchCount;
  private long batchBytes;

  /** {@code onVerified} runs when a request that waited for its coordinator can continue. */
  RequestAppender(
      PartitionDirectory directory,
      TransactionVerifier verifier,
      RelayedEntries relays,
      TrafficMetrics metrics,
      Pacer pacer,
      Runnable onVerified) {
    this.directory = directory;
    this.log = directory.getLog();
    this.verifier = verifier;
    this.relays = relays;
    this.metrics = metrics;
    this.pacer = pacer;
    this.onVerified = onVerified;
  }

  void prefetchPartitions(ProduceOperation operation) {
    AppendCommands commands = operation.request.commands;
    log.prefetchPartitions(
        commands, Math.min(commands.getCount(), WireReader.MAX_INLINE_ELEMENT_COUNT));
  }

  /**
   * Appends the entries below {@code endIndex} that need not wait, and returns whether all of them
   * are decided.
   */
  boolean appendRequest(ProduceOperation operation, int endIndex, long nowNs) {
    if (!pendingVerifications.isEmpty() && pendingVerifications.containsKey(operation)) {
      return false;
    }
    ProduceRequest request = operation.request;
    int previousBatchCount = batchCount;
    boolean complete = true;
    boolean walFull = false;
    // After a full WAL, a smaller batch must not overtake a larger one of the same partition.
    for (int index = 0; index < endIndex && !walFull; index++) {
      if (request.commands.isPending(index)) {
        index = appendRegularBatches(operation, index, endIndex);
      }
      if (index < endIndex && !request.isDecided(index)) {
        ProduceEntry entry = request.getEntry(index);
        LeaderPartition partition = findWritablePartition(operation, entry, nowNs);
        walFull = partition != null && !appendEntry(operation, index, entry, partition);
        complete &= entry.decided;
      }
    }
    requestCount += batchCount > previousBatchCount ? 1 : 0;
    if (!unverifiedEntries.isEmpty()) {
      startVerification(operation, List.copyOf(unverifiedEntries));
      unverifiedEntries.clear();
    }
    return complete;
  }

  /** Fails the undecided entries. */
  void expireRequest(ProduceOperation operation) {
    pendingVerifications.remove(operation);
    for (int index = 0; index < operation.request.commands.getCount(); index++) {
      if (!operation.request.isDecided(index)) {
        operation.request.getEntry(index).setError(Errors.REQUEST_TIMED_OUT);
      }
    }
  }

  void reportTraffic() {
    if (batchCount > 0) {
      metrics.recordAppends(requestCount, batchCount, batchBytes);
      pacer.recordTraffic(batchCount, batchBytes, log.getScheduler().getTimeNs());
      requestCount = 0;
      batchCount = 0;
      batchBytes = 0;
    }
  }

  /** Returns the index of the first command that the log has not appended. */
  private int appendRegularBatches(ProduceOperation operation, int startIndex, int endIndex) {
    RefusedPartitions refused = operation.getProcessor().refusedPartitions;
    AppendCommands commands = operation.request.commands;
    int index = startIndex;
    // A tunnel's batch must not overtake a refused one, so each is checked before its append.
    while (index < endIndex
        && (refused == null || !refused.hasRefusal(commands.getPartitionId(index)))) {
      int limitIndex = refused == null ? endIndex : index + 1;
      int stopIndex =
          log.appendBatches(
              commands, index, limitIndex, operation.getBuffer(), operation.getStartIndex());
      for (; index < stopIndex; index++) {
        batchCount++;
        batchBytes += commands.getSizeBytes(index);
        operation.recordCommit(commands.getCommitSequence(index));
      }
      if (stopIndex < limitIndex) {
        break;
      }
    }
    return index;
  }

  /** Returns null if the entry must wait or has been refused. */
  private @Nullable LeaderPartition findWritablePartition(
      ProduceOperation operation, ProduceEntry entry, long nowNs) {
    RefusedPartitions refused = operation.getProcessor().refusedPartitions;
    LeaderPartition partition =
        refused == null || refused.tryAdmitBatch(entry.partitionId, operation.request.correlationId)
            ? log.findPartition(entry.partitionId)
            : null;
    if (partition == null || !partition.acceptsProducerBatches()) {
      if (partition == null || nowNs - directory.getPauseDeadlineNs(partition) >= 0) {
        entry.setError(Errors.NOT_LEADER_OR_FOLLOWER);
        if (refused != null) {
          refused.recordRefusal(entry.partitionId);
        }
      }
      return null;
    }
    entry.oldest &= entry.leaderEpoch == partition.getLeaderEpoch();
    entry.leaderEpoch = partition.getLeaderEpoch();
    if (entry.transactional && partition.findMirror() == null && !isVerified(entry, partition)) {
      entry.verifiedLeaderEpoch = partition.getLeaderEpoch();
      entry.verifiedCoordinatorEpoch = partition.getCoordinatorEpoch(entry.producerId);
      unverifiedEntries.add(entry);
      return null;
    }
    return partition;
  }

  /** Returns false if the WAL is full, or the topic's link makes the entry wait. */
  private boolean appendEntry(
      ProduceOperation operation, int index, ProduceEntry entry, LeaderPartition partition) {
    if (partition.findMirror() != null) {
      return relays.tryRelayEntry(operation, index, entry, partition);
    }
    AppendCommands commands = operation.request.commands;
    ByteBuf recompressed = entry.recompressedBatch;
    ByteBuf buffer = recompressed == null ? operation.getBuffer() : recompressed;
    int batchIndex =
        recompressed == null ? operation.getStartIndex() + commands.getPosition(index) : 0;
    int sizeBytes =
        recompressed == null ? commands.getSizeBytes(index) : recompressed.readableBytes();
    // A smaller WAL may have appeared since the validation.
    if (sizeBytes > log.getMaxBatchSizeBytes()) {
      entry.setError(Errors.MESSAGE_TOO_LARGE);
      return true;
    }
    partition.appendBatch(buffer, batchIndex, sizeBytes, entry.oldest, entry.digest, result);
    if (result.getStatus() == AppendResult.Status.WAL_FULL) {
      return false;
    }
    entry.decided = true;
    entry.status = result.getStatus();
    entry.atFirstLeader =
        entry.status == AppendResult.Status.OUT_OF_ORDER_SEQUENCE
            && entry.topic.isInitialLeaderEpoch(entry.leaderEpoch);
    entry.duplicateEvidence = result.getDuplicateEvidence();
    entry.resumed = result.isResumed();
    entry.baseOffset = result.getBaseOffset();
    if (entry.logAppendTimeMs >= 0) {
      entry.logAppendTimeMs = result.getAppendTimeMs();
    }
    if (entry.baseOffset >= 0) {
      batchCount++;
      batchBytes += commands.getSizeBytes(index);
    }
    entry.commitSequence = result.getCommitSequence();
    entry.logStartOffset = partition.getLogStartOffset();
    operation.recordCommit(entry.commitSequence);
    return true;
  }

  /**
   * A verification is invalid once a marker has ended the transaction, or the partition has moved.
   */
  private static boolean isVerified(ProduceEntry entry, LeaderPartition partition) {
    return partition.hasOpenTransaction(entry.producerId, entry.producerEpoch)
        || (entry.verifiedLeaderEpoch == partition.getLeaderEpoch()
            && entry.verifiedCoordinatorEpoch == partition.getCoordinatorEpoch(entry.producerId));
  }

  private void startVerification(ProduceOperation operation, List<ProduceEntry> entries) {
    pendingVerifications.put(operation, entries);
    log.getScheduler()
        .onCompletion(
            verifier.verifyPartitions(
                requireNonNull(operation.request.transactionalId),
                entries.getFirst().producerId,
                entries.getFirst().producerEpoch,
                entries.stream().map(RequestAppender::getTopicPartition).toList(),
                operation.request.version,
                operation
                    .getProcessor()
                    .connection
                    .getClient()
                    .hasTrait(ClientTrait.ABORTS_AFTER_INVALID_MAPPING)),
            errors ->
                finishVerification(
                    operation,
                    entries,
                    entry -> errors.getOrDefault(getTopicPartition(entry), Errors.NONE)),
            _ -> finishVerification(operation, entries, _ -> Errors.NOT_ENOUGH_REPLICAS));
  }

  @SuppressWarnings("ReferenceEquality") // An operation that expired may have been reused.
  private void finishVerification(
      ProduceOperation operation,
      List<ProduceEntry> entries,
      Function<ProduceEntry, Errors> getError) {
    if (pendingVerifications.get(operation) != entries) {
      return;
    }
    pendingVerifications.remove(operation);
    for (ProduceEntry entry : entries) {
      Errors error = getError.apply(entry);
      if (error != Errors.NONE) {
        entry.setError(error);
      }
    }
    onVerified.run();
  }

  private static TopicPartition getTopicPartition(ProduceEntry entry) {
    return new TopicPartition(entry.topic.getName(), entry.partitionIndex);
  }
}
