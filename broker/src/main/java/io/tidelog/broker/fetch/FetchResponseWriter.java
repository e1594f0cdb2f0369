package io.tidelog.broker.fetch;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.network.ResponseOutput;
import io.tidelog.broker.partition.LeaderHints;
import io.tidelog.broker.partition.ServedPartition;
import io.tidelog.broker.partition.WireTopic;
import io.tidelog.broker.protocol.WireWriter;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.metadata.model.AbortedTransaction;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;

/**
 * Evaluates the candidates of a session and encodes them, copying hot records straight into the
 * response; cold records are inserted without a copy. The caller may discard the response, so
 * nothing here changes what the client is known to have seen. Reused by one connection; runs under
 * the log's lock.
 */
final class FetchResponseWriter {
  private static final int CURRENT_LEADER_TAG = 1;
  private static final int NO_READ_REPLICA = -1;

  /**
   * Bounds the time for which a replay's socket write delays the event loop's other connections.
   */
  private static final int MAX_COLD_BYTES = 2 << 20;

  private final List<ResponseOutput.Insertion> coldRecords = new ArrayList<>();
  private final FetchRequest request;
  private final FetchEvaluator evaluator;
  private final LeaderHints hints;
  private int recordBytes;
  private int coldBytes;
  private int errorCount;
  private int throttleTimeIndex;
  private boolean truncated;

  @SuppressWarnings("UnusedVariable") // See LeaderPartition.prefetchState.
  private long prefetchResult;

  private boolean awaitingOwnership;

  FetchResponseWriter(FetchRequest request, FetchEvaluator evaluator, LeaderHints hints) {
    this.request = request;
    this.evaluator = evaluator;
    this.hints = hints;
  }

  int getRecordBytes() {
    return recordBytes;
  }

  /** Sets the throttle time of the response that was last written to {@code buffer}. */
  void setThrottleTime(ByteBuf buffer, int throttleMs) {
    buffer.setInt(throttleTimeIndex, throttleMs);
  }

  /** Returns the bytes of the last response that are not in the writer's buffer. */
  int getColdBytes() {
    return coldBytes;
  }

  /** Adds the last response's cold records to {@code output}. Needs no lock. */
  void transferColdRecords(ResponseOutput output) {
    if (!coldRecords.isEmpty()) {
      output.insertBytes(coldRecords);
      coldRecords.clear();
    }
  }

  /** Releases the cold records of a response that is not sent. Needs no lock. */
  void releaseColdRecords() {
    coldRecords.forEach(insertion -> insertion.bytes().release());
    coldRecords.clear();
  }

  boolean isAwaitingOwnership() {
    return awaitingOwnership;
  }

  int getErrorCount() {
    return errorCount;
  }

  /** Returns whether a size limit left out available records, or records came from a cold read. */
  boolean isTruncated() {
    return truncated;
  }

  @SuppressWarnings("ReferenceEquality") // The entries of one topic share its instance.
  void writeResponse(
      WireWriter writer,
      Errors sessionError,
      int sessionId,
      List<FetchEntry> candidates,
      int maxBytes) {
    recordBytes = 0;
    coldBytes = 0;
    errorCount = 0;
    truncated = false;
    for (int index = 0; index < candidates.size(); index++) {
      ServedPartition partition = candidates.get(index).partition;
      prefetchResult += partition == null ? 0 : partition.getLeader().prefetchState(-1);
    }
    awaitingOwnership = false;
    ByteBuf buffer = writer.getBuffer();
    int startIndex = writer.beginResponse(request.correlationId);
    throttleTimeIndex = buffer.writerIndex();
    buffer.writeInt(0);
    if (request.version >= FetchRequest.FIRST_SESSION_VERSION) {
      buffer.writeShort(sessionError.code()).writeInt(sessionId);
    }
    int topicCountIndex = writer.reserveLength();
    int topicCount = 0;
    for (int index = 0; index < candidates.size(); ) {
      WireTopic topic = candidates.get(index).topic;
      int topicIndex = buffer.writerIndex();
      topic.writeTo(writer, request.version);
      int partitionCountIndex = writer.reserveLength();
      int partitionCount = 0;
      for (; index < candidates.size() && candidates.get(index).topic == topic; index++) {
        partitionCount += writeEntry(writer, candidates.get(index), maxBytes) ? 1 : 0;
      }
      if (partitionCount == 0) {
        buffer.writerIndex(topicIndex);
      } else {
        writer.setLength(partitionCountIndex, partitionCount);
        writer.writeTaggedFieldCount(0);
        topicCount++;
      }
    }
    writer.setLength(topicCountIndex, topicCount);
    hints.writeResponseTags(writer);
    writer.endResponse(startIndex);
    buffer.setInt(startIndex, buffer.getInt(startIndex) + coldBytes);
  }

  /** Returns whether the entry is part of the response. */
  private boolean writeEntry(WireWriter writer, FetchEntry entry, int maxBytes) {
    boolean hasRecords = evaluator.evaluateEntry(entry);
    awaitingOwnership |= entry.isAwaitingOwnership();
    boolean required = request.isFull() || entry.error != Errors.NONE || entry.hasNewOffsets();
    if (!hasRecords && !required) {
      return false;
    }
    ByteBuf buffer = writer.getBuffer();
    int startIndex = buffer.writerIndex();
    buffer
        .writeInt(entry.partitionIndex)
        .writeShort(entry.error.code())
        .writeLong(entry.highWatermark)
        .writeLong(entry.lastStableOffset);
    if (request.version >= FetchRequest.FIRST_LOG_START_OFFSET_VERSION) {
      buffer.writeLong(entry.logStartOffset);
    }
    if (hasRecords) {
      writeRecords(writer, entry, Math.max(0, Math.min(entry.maxBytes, maxBytes - recordBytes)));
    } else {
      endRecords(writer, entry, beginRecords(writer, List.of()));
    }
    if (entry.recordBytes == 0 && !required) {
      buffer.writerIndex(startIndex);
      return false;
    }
    recordBytes += entry.recordBytes;
    errorCount += entry.error == Errors.NONE ? 0 : 1;
    hints.writePartitionTags(
        writer,
        CURRENT_LEADER_TAG,
        entry.partitionId,
        request.version >= FetchRequest.FIRST_HINT_VERSION ? entry.error : Errors.NONE);
    return true;
  }

  private void writeRecords(WireWriter writer, FetchEntry entry, int maxBytes) {
    LeaderPartition leader = requireNonNull(entry.partition).getLeader();
    long endOffset = evaluator.getEndOffset(entry);
    // As in Kafka, the first batch of a response may exceed the limits, so that consumers progress.
    boolean allowOversize = recordBytes == 0;
    ByteBuf buffer = writer.getBuffer();
    ReadResult coldResult = entry.coldRead == null ? null : entry.coldRead.getResult();
    if (coldResult != null) {
      writeColdRecords(writer, entry, coldResult, maxBytes, allowOversize);
      return;
    }
    int startIndex = buffer.writerIndex();
    int lengthIndex = beginRecords(writer, List.of());
    long nextOffset = leader.readHot(entry.fetchOffset, endOffset, maxBytes, allowOversize, buffer);
    if (nextOffset < 0) {
      evaluator.startColdRead(entry);
    } else if (request.readCommitted && nextOffset > entry.fetchOffset) {
      List<AbortedTransaction> aborted =
          leader.getAbortedTransactions(entry.fetchOffset, nextOffset);
      if (!aborted.isEmpty()) {
        // The list precedes the records, but depends on how many of them fit.
        buffer.writerIndex(startIndex);
        lengthIndex = beginRecords(writer, aborted);
        leader.readHot(entry.fetchOffset, nextOffset, maxBytes, allowOversize, buffer);
      }
    }
    truncated |= nextOffset >= 0 && nextOffset < endOffset;
    endRecords(writer, entry, lengthIndex);
  }

  /** Sends a cold result whole, or keeps it for a later response unless this one would be empty. */
  private void writeColdRecords(
      WireWriter writer, FetchEntry entry, ReadResult result, int maxBytes, boolean allowOversize) {
    ByteBuf batches = result.batches();
    int sizeBytes = batches.readableBytes();
    if (coldBytes > 0 && coldBytes + sizeBytes > MAX_COLD_BYTES) {
      sizeBytes = 0;
    } else if (sizeBytes > maxBytes) {
      sizeBytes = allowOversize ? getPrefixSizeBytes(batches, maxBytes) : 0;
    }
    int lengthIndex =
        beginRecords(writer, sizeBytes > 0 ? result.abortedTransactions() : List.of());
    if (sizeBytes > 0) {
      coldRecords.add(
          new ResponseOutput.Insertion(
              writer.getBuffer().writerIndex(),
              batches.retainedSlice(batches.readerIndex(), sizeBytes)));
      coldBytes += sizeBytes;
    }
    entry.recordBytes = sizeBytes;
    writer.setLength(lengthIndex, sizeBytes);
    truncated = true;
  }

  /**
   * Returns the size of the whole batches that fit in {@code maxBytes}, and at least of the first.
   */
  private static int getPrefixSizeBytes(ByteBuf batches, int maxBytes) {
    int sizeBytes = 0;
    while (sizeBytes < batches.readableBytes()) {
      int nextSizeBytes =
          sizeBytes + RecordBatches.getSizeBytes(batches, batches.readerIndex() + sizeBytes);
      if (sizeBytes > 0 && nextSizeBytes > maxBytes) {
        break;
      }
      sizeBytes = nextSizeBytes;
    }
    return sizeBytes;
  }

  /** Writes the fields up to the records, and returns the index of their length. */
  private int beginRecords(WireWriter writer, List<AbortedTransaction> aborted) {
    writer.writeLength(request.readCommitted ? aborted.size() : -1);
    for (int index = 0; request.readCommitted && index < aborted.size(); index++) {
      writer
          .getBuffer()
          .writeLong(aborted.get(index).producerId())
          .writeLong(aborted.get(index).firstOffset());
      writer.writeTaggedFieldCount(0);
    }
    if (request.version >= FetchRequest.FIRST_READ_REPLICA_VERSION) {
      writer.getBuffer().writeInt(NO_READ_REPLICA);
    }
    return writer.reserveLength();
  }

  private static void endRecords(WireWriter writer, FetchEntry entry, int lengthIndex) {
    entry.recordBytes = writer.getBuffer().writerIndex() - lengthIndex - Integer.BYTES;
    writer.setLength(lengthIndex, entry.recordBytes);
  }
}
