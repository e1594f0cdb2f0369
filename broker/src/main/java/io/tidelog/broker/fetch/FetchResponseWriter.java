package io.tidelog.broker.fetch;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.network.ResponseOutput;
import io.tidelog.broker.partition.LeaderHints;
import io.tidelog.broker.partition.WireTopic;
import io.tidelog.broker.protocol.WireWriter;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.BatchRange;
import io.tidelog.log.api.CachedSegment;
import io.tidelog.log.api.HotReader;
import io.tidelog.metadata.model.AbortedTransaction;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the entries that a {@link FetchPlan} has evaluated. Small batches of the hot cache are
 * copied into the response; large ones and cold records are sent from where they are. Confined to
 * one network loop.
 */
final class FetchResponseWriter implements HotReader.BatchConsumer {
  private static final int CURRENT_LEADER_TAG = 1;
  private static final int NO_READ_REPLICA = -1;
  private static final int ENTRY_SIZE_BYTES = 64;

  /** Below this size, one more buffer in a gathering write costs more than the copy. */
  private static final int MIN_UNCOPIED_BATCH_BYTES = 16 << 10;

  private final HotReader hotReader;
  private final FetchPlan plan;
  private final LeaderHints hints;
  private final List<ResponseOutput.Insertion> insertions = new ArrayList<>();
  private WireWriter writer = new WireWriter();
  private int insertedBytes;

  FetchResponseWriter(HotReader hotReader, FetchPlan plan, LeaderHints hints) {
    this.plan = plan;
    this.hints = hints;
    this.hotReader = hotReader;
  }

  static int estimateSizeBytes(int entryCount, int recordBytes) {
    return (entryCount + 1) * ENTRY_SIZE_BYTES + recordBytes;
  }

  void writeResponse(
      ResponseOutput output,
      FetchRequest request,
      Errors error,
      int sessionId,
      int throttleMs,
      List<FetchEntry> entries) {
    writer = output.getWriter(request.version >= FetchRequest.FIRST_FLEXIBLE_VERSION);
    insertedBytes = 0;
    ByteBuf buffer = writer.getBuffer();
    int startIndex = writer.beginResponse(request.correlationId);
    buffer.writeInt(throttleMs);
    if (request.version >= FetchRequest.FIRST_SESSION_VERSION) {
      buffer.writeShort(error.code()).writeInt(sessionId);
    }
    try {
      writeTopics(request, entries);
      ClientState client = request.connection.getClient();
      hints.writeResponseTags(writer, client.getListenerName(), client.getProfile());
      writer.endResponse(startIndex);
      if (!insertions.isEmpty()) {
        buffer.setInt(startIndex, buffer.getInt(startIndex) + insertedBytes);
        output.insertBytes(insertions);
      }
    } finally {
      insertions.clear();
    }
  }

  @Override
  public void acceptBatch(CachedSegment segment, int index, int sizeBytes) {
    writeBatch(segment.getBuffer(), index, sizeBytes, segment);
  }

  @SuppressWarnings("ReferenceEquality") // The entries of one topic share its instance.
  private void writeTopics(FetchRequest request, List<FetchEntry> entries) {
    int topicCountIndex = writer.reserveLength();
    int topicCount = 0;
    for (int index = 0; index < entries.size(); ) {
      if (!isListed(request, entries.get(index))) {
        index++;
        continue;
      }
      WireTopic topic = entries.get(index).topic;
      topic.writeTo(writer, request.version);
      int partitionCountIndex = writer.reserveLength();
      int partitionCount = 0;
      for (; index < entries.size() && entries.get(index).topic == topic; index++) {
        if (isListed(request, entries.get(index))) {
          writeEntry(request, entries.get(index));
          partitionCount++;
        }
      }
      writer.setLength(partitionCountIndex, partitionCount);
      writer.writeTaggedFieldCount(0);
      topicCount++;
    }
    writer.setLength(topicCountIndex, topicCount);
  }

  private static boolean isListed(FetchRequest request, FetchEntry entry) {
    return entry.recordBytes > 0
        || (!entry.omitted
            && (request.isFull() || entry.error != Errors.NONE || entry.hasNewOffsets));
  }

  private void writeEntry(FetchRequest request, FetchEntry entry) {
    ByteBuf buffer = writer.getBuffer();
    int errorIndex = buffer.writerIndex() + Integer.BYTES;
    buffer
        .writeInt(entry.partitionIndex)
        .writeShort(entry.error.code())
        .writeLong(entry.highWatermark)
        .writeLong(entry.lastStableOffset);
    if (request.version >= FetchRequest.FIRST_LOG_START_OFFSET_VERSION) {
      buffer.writeLong(entry.logStartOffset);
    }
    ReadResult coldResult = entry.getColdResult();
    if (entry.recordBytes == 0) {
      beginRecords(request, List.of(), 0);
    } else if (coldResult == null) {
      writeHotRecords(request, entry);
    } else {
      ByteBuf batches =
          coldResult.batches().slice(coldResult.batches().readerIndex(), entry.recordBytes);
      List<AbortedTransaction> aborted = coldResult.abortedTransactions();
      if (request.readCommitted && aborted.size() > 1) {
        var sorter = new AbortedTransactionSorter(aborted);
        sorter.addBatches(batches, 0, entry.recordBytes);
        aborted = sorter.listTransactions();
      }
      beginRecords(request, aborted, entry.recordBytes);
      if (needsReplacement(request, entry, aborted)) {
        var replacer = new AbortedBatchReplacer(aborted);
        int lengthIndex = buffer.writerIndex() - Integer.BYTES;
        for (int index = 0;
            index < entry.recordBytes;
            index += RecordBatches.getSizeBytes(batches, index)) {
          writeOrReplaceBatch(replacer, lengthIndex, batches, index, null);
        }
      } else if (entry.recordBytes < coldResult.batches().readableBytes()) {
        // A slice would retain the whole result, and be charged only for its own size.
        buffer.writeBytes(batches);
      } else {
        insertBytes(batches, null);
      }
    }
    // After an empty response below the last stable offset, brod skips the fetch offset. This error
    // makes it repeat the request. The check follows writeHotRecords, which detects an eviction.
    if (request.hasTrait(ClientTrait.SKIPS_OFFSET_AFTER_EMPTY_RESPONSE, entry)
        && entry.isMissingRecords(request)) {
      entry.error = Errors.REQUEST_TIMED_OUT;
      buffer.setShort(errorIndex, entry.error.code());
    }
    hints.writePartitionTags(
        writer,
        CURRENT_LEADER_TAG,
        entry.partitionId,
        entry.error != Errors.NONE && acceptsHint(request) ? entry.error : Errors.NONE);
  }

  /**
   * A hint would give a Java consumer the leader epoch that Metadata has omitted. If its rack
   * differs from that of earlier Metadata, the consumer also sends two fetches in one session.
   */
  private static boolean acceptsHint(FetchRequest request) {
    return request.version >= FetchRequest.FIRST_HINT_VERSION
        && !request.connection.getClient().hasTrait(ClientTrait.OMITS_UNVALIDATED_POSITIONS);
  }

  private void writeHotRecords(FetchRequest request, FetchEntry entry) {
    BatchRange range = plan.getHotRange(entry);
    int startIndex = writer.getBuffer().writerIndex();
    List<AbortedTransaction> aborted =
        request.readCommitted
            ? requireNonNull(entry.partition)
                .getAbortedTransactions(entry.fetchOffset, range.getNextOffset())
            : List.of();
    if (aborted.size() > 1) {
      var sorter = new AbortedTransactionSorter(aborted);
      // After an eviction, the read below fails too.
      var _ =
          hotReader.readBatches(
              entry.slot,
              entry.version,
              entry.fetchOffset,
              range,
              (segment, index, sizeBytes) ->
                  sorter.addBatches(segment.getBuffer(), index, sizeBytes));
      aborted = sorter.listTransactions();
    }
    beginRecords(request, aborted, entry.recordBytes);
    HotReader.BatchConsumer consumer = this;
    if (needsReplacement(request, entry, aborted)) {
      var replacer = new AbortedBatchReplacer(aborted);
      int lengthIndex = writer.getBuffer().writerIndex() - Integer.BYTES;
      consumer =
          (segment, index, _) ->
              writeOrReplaceBatch(replacer, lengthIndex, segment.getBuffer(), index, segment);
    }
    if (!hotReader.readBatches(entry.slot, entry.version, entry.fetchOffset, range, consumer)) {
      // The batches were evicted, or the partition changed, after the plan.
      entry.recordBytes = 0;
      writer.getBuffer().writerIndex(startIndex);
      beginRecords(request, List.of(), 0);
    }
  }

  private static boolean needsReplacement(
      FetchRequest request, FetchEntry entry, List<AbortedTransaction> aborted) {
    return !aborted.isEmpty()
        && request.readCommitted
        && request.hasTrait(ClientTrait.DETECTS_MARKERS_BY_KEY, entry);
  }

  /**
   * Corrects the records' length at {@code lengthIndex}, which has 4 bytes in KafkaJS's version.
   */
  private void writeOrReplaceBatch(
      AbortedBatchReplacer replacer,
      int lengthIndex,
      ByteBuf source,
      int index,
      @Nullable CachedSegment segment) {
    ByteBuf buffer = writer.getBuffer();
    int startIndex = buffer.writerIndex();
    int sizeBytes = RecordBatches.getSizeBytes(source, index);
    if (replacer.tryWriteReplacement(source, index, buffer)) {
      int replacementBytes = buffer.writerIndex() - startIndex;
      buffer.setInt(lengthIndex, buffer.getInt(lengthIndex) - sizeBytes + replacementBytes);
    } else {
      writeBatch(source, index, sizeBytes, segment);
    }
  }

  private void writeBatch(
      ByteBuf source, int index, int sizeBytes, @Nullable CachedSegment segment) {
    if (sizeBytes < MIN_UNCOPIED_BATCH_BYTES || segment == null) {
      writer.getBuffer().writeBytes(source, index, sizeBytes);
    } else {
      insertBytes(source.slice(index, sizeBytes), segment);
    }
  }

  /** Writes the fields up to the records. */
  private void beginRecords(
      FetchRequest request, List<AbortedTransaction> aborted, int recordBytes) {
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
    writer.writeLength(recordBytes);
  }

  private void insertBytes(ByteBuf bytes, @Nullable CachedSegment segment) {
    insertions.add(new ResponseOutput.Insertion(writer.getBuffer().writerIndex(), bytes, segment));
    insertedBytes += bytes.readableBytes();
  }
}
