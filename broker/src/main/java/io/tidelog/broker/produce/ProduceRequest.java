package io.tidelog.broker.produce;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.compatibility.ClientProfile;
import io.tidelog.broker.network.ResponseOutput;
import io.tidelog.broker.partition.LeaderHints;
import io.tidelog.broker.partition.WireTopic;
import io.tidelog.broker.partition.WireTopicTable;
import io.tidelog.broker.protocol.WireReader;
import io.tidelog.broker.protocol.WireWriter;
import io.tidelog.broker.security.DataRequestAuthorizer;
import java.util.Arrays;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A Produce request that is parsed in place, and the encoder of its response. Reusable. */
final class ProduceRequest {
  static final short MIN_VERSION = 3;
  static final short MAX_VERSION = 13;
  static final short FIRST_HINT_VERSION = 10;

  private static final short FIRST_LOG_START_OFFSET_VERSION = 5;
  private static final short FIRST_RECORD_ERROR_VERSION = 8;
  private static final short FIRST_FLEXIBLE_VERSION = 9;
  private static final int CURRENT_LEADER_TAG = 0;
  private static final int MAX_ENTRY_COUNT = 1 << 16;

  short version;
  int correlationId;
  @Nullable String transactionalId;
  short acks;
  int timeoutMs;
  int throttleMs;
  boolean hasRecordErrors;
  ProduceEntry[] entries = new ProduceEntry[8];
  int entryCount;
  ClientProfile client = ClientProfile.UNKNOWN;
  @Nullable ProduceEntry firstTransactionalEntry;

  void parseFields(short version, int correlationId, WireReader reader, WireTopicTable topics) {
    this.version = version;
    this.correlationId = correlationId;
    entryCount = 0;
    hasRecordErrors = false;
    firstTransactionalEntry = null;
    reader.skipNullableString();
    reader.setFlexible(version >= FIRST_FLEXIBLE_VERSION);
    reader.skipTaggedFields();
    transactionalId = reader.readNullableString();
    acks = reader.readShort();
    timeoutMs = reader.readInt();
    int topicCount = reader.readCount(MAX_ENTRY_COUNT);
    for (int topicIndex = 0; topicIndex < topicCount; topicIndex++) {
      WireTopic topic = topics.readTopic(reader, version);
      reader.checkUnknownTopicCount();
      int partitionCount = reader.readCount(MAX_ENTRY_COUNT - entryCount);
      reader.checkElementCount(topicCount + entryCount + partitionCount);
      for (; partitionCount > 0; partitionCount--) {
        int partitionIndex = reader.readInt();
        int sizeBytes = Math.max(0, reader.readLength());
        addEntry(topic)
            .resetFields(
                topic,
                partitionIndex,
                reader.skipBytes(sizeBytes) - reader.getStartIndex(),
                sizeBytes);
        reader.skipTaggedFields();
      }
      reader.skipTaggedFields();
    }
    reader.skipTaggedFields();
  }

  /** Returns the end of the entries that one task of the log's thread may append. */
  int findSliceEnd() {
    if (entryCount <= WireReader.MAX_INLINE_ELEMENT_COUNT) {
      return entryCount;
    }
    int index = 0;
    while (index < entryCount && entries[index].decided) {
      index++;
    }
    return Math.min(entryCount, index + WireReader.MAX_INLINE_ELEMENT_COUNT);
  }

  void refuseUnauthorizedEntries(DataRequestAuthorizer guard) {
    boolean transactionAllowed =
        transactionalId == null || guard.isTransactionAllowed(transactionalId);
    boolean allowed = false;
    for (int index = 0; index < entryCount; index++) {
      ProduceEntry entry = entries[index];
      if (index == 0 || !entry.topic.equals(entries[index - 1].topic)) {
        allowed = transactionAllowed && guard.isTopicAllowed(entry.topic);
      }
      if (!allowed) {
        entry.setError(
            transactionAllowed
                ? Errors.TOPIC_AUTHORIZATION_FAILED
                : Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
        entry.validated = true;
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // The entries of one topic share its instance.
  void writeResponse(ResponseOutput output, LeaderHints hints, String listenerName) {
    WireWriter writer = output.getWriter(version >= FIRST_FLEXIBLE_VERSION);
    int startIndex = writer.beginResponse(correlationId);
    int topicCount = 0;
    for (int index = 0; index < entryCount; index++) {
      if (index == 0 || entries[index].topic != entries[index - 1].topic) {
        topicCount++;
      }
    }
    writer.writeLength(topicCount);
    for (int index = 0; index < entryCount; ) {
      WireTopic topic = entries[index].topic;
      int endIndex = index + 1;
      while (endIndex < entryCount && entries[endIndex].topic == topic) {
        endIndex++;
      }
      topic.writeTo(writer, version);
      writer.writeLength(endIndex - index);
      for (; index < endIndex; index++) {
        writeEntry(writer, entries[index], hints);
      }
      writer.writeTaggedFieldCount(0);
    }
    writer.getBuffer().writeInt(throttleMs);
    hints.writeResponseTags(writer, listenerName);
    writer.endResponse(startIndex);
  }

  private void writeEntry(WireWriter writer, ProduceEntry entry, LeaderHints hints) {
    ByteBuf buffer = writer.getBuffer();
    buffer
        .writeInt(entry.partitionIndex)
        .writeShort(entry.error.code())
        .writeLong(entry.baseOffset)
        .writeLong(entry.logAppendTimeMs);
    if (version >= FIRST_LOG_START_OFFSET_VERSION) {
      buffer.writeLong(entry.logStartOffset);
    }
    if (version >= FIRST_RECORD_ERROR_VERSION) {
      BatchRejectedException rejection = entry.rejection;
      if (rejection == null) {
        writer.writeLength(0);
      } else {
        writer.writeLength(rejection.getRecordErrors().size());
        for (BatchRejectedException.RecordError recordError : rejection.getRecordErrors()) {
          buffer.writeInt(recordError.recordIndex());
          writer.writeString(recordError.message());
          writer.writeTaggedFieldCount(0);
        }
      }
      writer.writeString(rejection == null ? null : rejection.getMessage());
    }
    hints.writePartitionTags(
        writer,
        CURRENT_LEADER_TAG,
        entry.partitionId,
        version >= FIRST_HINT_VERSION ? entry.error : Errors.NONE);
  }

  private ProduceEntry addEntry(WireTopic topic) {
    if (entryCount == entries.length) {
      entries = Arrays.copyOf(entries, entryCount * 2);
    }
    if (entries[entryCount] == null) {
      entries[entryCount] = new ProduceEntry(topic);
    }
    return entries[entryCount++];
  }
}
