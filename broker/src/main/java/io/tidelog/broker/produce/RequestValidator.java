package io.tidelog.broker.produce;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.Log;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.storage.internals.log.LogConfig;

/** Validates the entries of Produce requests, without the log's lock. One instance per thread. */
final class RequestValidator {
  /** What an event loop decompresses for one request: about a millisecond of work. */
  private static final int INLINE_DECOMPRESSION_BYTES = 2 << 20;

  private final BatchValidator batchValidator = new BatchValidator();
  private final Log log;
  private final int maxDecompressedBytes;

  RequestValidator(Log log, int maxDecompressedBytes) {
    this.log = log;
    this.maxDecompressedBytes = maxDecompressedBytes;
  }

  /**
   * Validates or rejects the entries that are not yet validated.
   *
   * @param inline whether to stop at work that would delay the other connections of an event loop
   * @return whether all entries are done
   */
  @CanIgnoreReturnValue
  boolean validateEntries(ProduceRequest request, ByteBuf buffer, int startIndex, boolean inline) {
    long nowMs = System.currentTimeMillis();
    batchValidator.beginRequest(
        request.version,
        nowMs,
        log.getMaxBatchSizeBytes(),
        inline ? Math.min(INLINE_DECOMPRESSION_BYTES, maxDecompressedBytes) : maxDecompressedBytes);
    for (int index = 0; index < request.entryCount; index++) {
      ProduceEntry entry = request.entries[index];
      if (entry.validated) {
        continue;
      }
      Errors error = checkDestination(request, entry);
      if (error != Errors.NONE) {
        entry.setError(error);
      } else if (!validateEntry(
          request, entry, buffer, startIndex + entry.batchPosition, nowMs, inline)) {
        return false;
      }
      entry.validated = true;
    }
    return true;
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
      boolean inline) {
    LogConfig config = entry.topic.getConfig();
    if (inline
        && BatchValidator.needsRecompression(buffer, batchIndex, entry.batchSizeBytes, config)) {
      return false;
    }
    try {
      batchValidator.validateBatch(buffer, batchIndex, entry.batchSizeBytes, config);
      if (request.transactionalId == null && RecordBatches.isTransactional(buffer, batchIndex)) {
        throw new BatchRejectedException(
            Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED,
            "A transactional batch needs a transactional id");
      }
      if (BatchValidator.needsRecompression(buffer, batchIndex, entry.batchSizeBytes, config)) {
        entry.recompressedBatch =
            batchValidator.recompressBatch(buffer, batchIndex, entry.batchSizeBytes, config);
      }
      entry.producerId = RecordBatches.getProducerId(buffer, batchIndex);
      entry.producerEpoch = RecordBatches.getProducerEpoch(buffer, batchIndex);
      entry.baseSequence = RecordBatches.getBaseSequence(buffer, batchIndex);
      if (config.messageTimestampType == TimestampType.LOG_APPEND_TIME) {
        entry.logAppendTimeMs = nowMs;
      }
    } catch (BatchRejectedException e) {
      if (inline && batchValidator.isDecompressionLimitExceeded()) {
        return false;
      }
      entry.rejectBatch(e);
    }
    return true;
  }
}
