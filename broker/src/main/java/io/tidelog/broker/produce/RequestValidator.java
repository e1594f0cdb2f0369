package io.tidelog.broker.produce;

import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.tidelog.broker.partition.BatchConfig;
import io.tidelog.broker.partition.WireTopic;
import io.tidelog.broker.protocol.MalformedRequestException;
import io.tidelog.common.ClusterClock;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.AppendCommands;
import io.tidelog.log.api.BatchDigests;
import io.tidelog.log.api.Log;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;

/** Validates the entries of Produce requests. One instance per thread. */
final class RequestValidator {
  /** The work after which validation stops, so that a worker continues it. */
  enum Mode {
    UNCOMPRESSED,
    LIMITED_DECOMPRESSION,
    ALL
  }

  /** What an event loop decompresses for one request: about a millisecond of work. */
  private static final int INLINE_DECOMPRESSION_BYTES = 2 << 20;

  private final BatchValidator batchValidator = new BatchValidator();
  private final Log log;
  private final ClusterClock clock;
  private final int maxDecompressedBytes;
  private final RecompressionBudget recompressionMemory;

  RequestValidator(
      Log log,
      ClusterClock clock,
      int maxDecompressedBytes,
      RecompressionBudget recompressionMemory) {
    this.recompressionMemory = recompressionMemory;
    this.clock = clock;
    this.log = log;
    this.maxDecompressedBytes = maxDecompressedBytes;
  }

  /**
   * Validates or rejects the entries that are not yet validated.
   *
   * @return whether all entries are done
   */
  @CanIgnoreReturnValue
  boolean validateEntries(ProduceRequest request, ByteBuf buffer, int startIndex, Mode mode) {
    long nowMs = clock.getTimeMs();
    batchValidator.beginRequest(
        request.version,
        request.client,
        nowMs,
        clock.getUncertaintyMs(),
        log.getMaxBatchSizeBytes(),
        mode != Mode.ALL
            ? Math.min(INLINE_DECOMPRESSION_BYTES, maxDecompressedBytes)
            : maxDecompressedBytes);
    AppendCommands commands = request.commands;
    for (int topicIndex = 0; topicIndex < request.getTopicCount(); topicIndex++) {
      WireTopic topic = request.getTopic(topicIndex);
      for (int endIndex = request.getTopicEndIndex(topicIndex);
          request.validatedCount < endIndex;
          request.validatedCount++) {
        int index = request.validatedCount;
        if (request.isDecided(index)) {
          continue;
        }
        Errors error = checkDestination(request, topic, commands.getPartitionId(index));
        if (error != Errors.NONE) {
          request.getEntry(index).setError(error);
        } else if (!validateBatch(
            request, index, topic, buffer, startIndex + commands.getPosition(index), nowMs, mode)) {
          return false;
        }
      }
    }
    return true;
  }

  private static void checkSameProducer(ProduceRequest request, ProduceEntry entry) {
    ProduceEntry first = requireNonNullElse(request.firstTransactionalEntry, entry);
    request.firstTransactionalEntry = first;
    if (entry.producerId != first.producerId || entry.producerEpoch != first.producerEpoch) {
      throw new MalformedRequestException(
          "A transactional Produce request has batches of several producers");
    }
  }

  private Errors checkDestination(ProduceRequest request, WireTopic topic, long partitionId) {
    if (partitionId < 0) {
      return topic.getUnknownPartitionError(log.getView(), request.version);
    }
    if (request.acks < -1 || request.acks > 1) {
      return Errors.INVALID_REQUIRED_ACKS;
    }
    return topic.isInternal() ? Errors.INVALID_TOPIC_EXCEPTION : Errors.NONE;
  }

  private boolean validateBatch(
      ProduceRequest request,
      int index,
      WireTopic topic,
      ByteBuf buffer,
      int batchIndex,
      long nowMs,
      Mode mode) {
    BatchConfig config = topic.getConfig();
    int sizeBytes = request.commands.getSizeBytes(index);
    boolean needsRecompression =
        BatchValidator.needsRecompression(buffer, batchIndex, sizeBytes, config);
    if ((mode == Mode.UNCOMPRESSED && BatchValidator.isCompressed(buffer, batchIndex, sizeBytes))
        || (mode != Mode.ALL && needsRecompression)) {
      return false;
    }
    try {
      batchValidator.validateBatch(
          buffer, batchIndex, sizeBytes, config, topic.getMinContinuousProducerId());
      boolean transactional = RecordBatches.isTransactional(buffer, batchIndex);
      if (transactional && request.transactionalId == null) {
        throw new BatchRejectedException(
            Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED,
            "A transactional batch needs a transactional id");
      }
      long producerId = RecordBatches.getProducerId(buffer, batchIndex);
      if (Long.compareUnsigned(producerId, topic.getMinProducerId()) < 0) {
        throw new BatchRejectedException(
            Errors.POLICY_VIOLATION,
            "Restart the producer: the source of the topic's link may also use producerId="
                + producerId);
      }
      request.commands.setHeader(
          index,
          producerId,
          RecordBatches.getProducerEpoch(buffer, batchIndex),
          RecordBatches.getBaseSequence(buffer, batchIndex),
          buffer.getInt(batchIndex + RecordBatches.RECORD_COUNT_OFFSET));
      boolean hasAppendTime = config.messageTimestampType() == TimestampType.LOG_APPEND_TIME;
      if (!transactional
          && !hasAppendTime
          && !needsRecompression
          && batchValidator.getDigest() == BatchDigests.NONE) {
        return true;
      }
      ProduceEntry entry = request.getEntry(index);
      entry.digest = batchValidator.getDigest();
      entry.transactional = transactional;
      if (transactional) {
        checkSameProducer(request, entry);
      }
      if (hasAppendTime) {
        entry.logAppendTimeMs = nowMs;
      }
      // This comes last, because the RetryTracker needs the sequence of a batch that is retried.
      if (needsRecompression) {
        entry.recompressedBatch =
            batchValidator.recompressBatch(
                buffer,
                batchIndex,
                sizeBytes,
                config,
                copyBytes -> recompressionMemory.chargeEntry(entry, copyBytes));
      }
    } catch (BatchRejectedException e) {
      if (mode != Mode.ALL && batchValidator.isDecompressionLimitExceeded()) {
        return false;
      }
      ProduceEntry entry = request.getEntry(index);
      recompressionMemory.releaseEntry(entry);
      entry.rejectBatch(e);
      request.hasRecordErrors |= !e.getRecordErrors().isEmpty();
    }
    return true;
  }
}
