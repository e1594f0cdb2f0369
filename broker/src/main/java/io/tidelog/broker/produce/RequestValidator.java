package io.tidelog.broker.produce;

import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.tidelog.broker.partition.BatchConfig;
import io.tidelog.broker.protocol.MalformedRequestException;
import io.tidelog.common.ClusterClock;
import io.tidelog.history.api.RecordBatches;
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
    for (int index = 0; index < request.entryCount; index++) {
      ProduceEntry entry = request.entries[index];
      if (entry.validated) {
        continue;
      }
      Errors error = checkDestination(request, entry);
      if (error != Errors.NONE) {
        entry.setError(error);
      } else if (!validateEntry(
          request, entry, buffer, startIndex + entry.batchPosition, nowMs, mode)) {
        return false;
      }
      entry.validated = true;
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

  private Errors checkDestination(ProduceRequest request, ProduceEntry entry) {

    if (entry.partitionId < 0) {
      return entry.topic.getUnknownPartitionError(log.getView(), request.version);
    }
    if (request.acks < -1 || request.acks > 1) {
      return Errors.INVALID_REQUIRED_ACKS;
    }
    return entry.topic.isInternal() ? Errors.INVALID_TOPIC_EXCEPTION : Errors.NONE;
  }

  private boolean validateEntry(
      ProduceRequest request,
      ProduceEntry entry,
      ByteBuf buffer,
      int batchIndex,
      long nowMs,
      Mode mode) {
    BatchConfig config = entry.topic.getConfig();
    if ((mode == Mode.UNCOMPRESSED
            && BatchValidator.isCompressed(buffer, batchIndex, entry.batchSizeBytes))
        || (mode != Mode.ALL
            && BatchValidator.needsRecompression(
                buffer, batchIndex, entry.batchSizeBytes, config))) {
      return false;
    }
    try {
      batchValidator.validateBatch(buffer, batchIndex, entry.batchSizeBytes, config);
      if (request.transactionalId == null && RecordBatches.isTransactional(buffer, batchIndex)) {
        throw new BatchRejectedException(
            Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED,
            "A transactional batch needs a transactional id");
      }
      entry.recordCount = buffer.getInt(batchIndex + RecordBatches.RECORD_COUNT_OFFSET);
      entry.producerId = RecordBatches.getProducerId(buffer, batchIndex);
      entry.producerEpoch = RecordBatches.getProducerEpoch(buffer, batchIndex);
      entry.baseSequence = RecordBatches.getBaseSequence(buffer, batchIndex);
      entry.digest = batchValidator.getDigest();
      entry.transactional = RecordBatches.isTransactional(buffer, batchIndex);
      if (entry.transactional) {
        checkSameProducer(request, entry);
      }
      if (config.messageTimestampType() == TimestampType.LOG_APPEND_TIME) {
        entry.logAppendTimeMs = nowMs;
      }
      // This comes last, because the RetryTracker needs the sequence of a batch that is retried.
      if (BatchValidator.needsRecompression(buffer, batchIndex, entry.batchSizeBytes, config)) {
        entry.recompressedBatch =
            batchValidator.recompressBatch(
                buffer,
                batchIndex,
                entry.batchSizeBytes,
                config,
                sizeBytes -> recompressionMemory.chargeEntry(entry, sizeBytes));
      }
    } catch (BatchRejectedException e) {
      recompressionMemory.releaseEntry(entry);
      if (mode != Mode.ALL && batchValidator.isDecompressionLimitExceeded()) {
        return false;
      }
      entry.rejectBatch(e);
      request.hasRecordErrors |= !e.getRecordErrors().isEmpty();
    }
    return true;
  }
}
