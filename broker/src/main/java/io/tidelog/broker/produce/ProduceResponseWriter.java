package io.tidelog.broker.produce;

import io.tidelog.broker.partition.LeaderHints;
import io.tidelog.broker.protocol.WireWriter;
import io.tidelog.common.NativeMemory;
import io.tidelog.log.api.AppendCommands;
import io.tidelog.metadata.model.PartitionIds;
import org.apache.kafka.common.protocol.Errors;

/** Encodes Produce responses. Confined to one network loop. */
final class ProduceResponseWriter {
  private static final short FIRST_LOG_START_OFFSET_VERSION = 5;
  private static final short FIRST_RECORD_ERROR_VERSION = 8;
  private static final int CURRENT_LEADER_TAG = 0;

  /** The partition index, the error code and three longs. */
  private static final int FIXED_FIELD_BYTES = 30;

  // What follows those without an error, from the highest byte: no record errors, a null message
  // and, if the version is flexible, no tagged fields.
  private static final long FLEXIBLE_SUFFIX = 0x01_00_00L << 40;
  private static final int FLEXIBLE_SUFFIX_BYTES = 3;
  private static final long FIXED_SUFFIX = 0x00000000_FFFFL << 16;
  private static final int FIXED_SUFFIX_BYTES = 6;

  private final LeaderHints hints;

  ProduceResponseWriter(LeaderHints hints) {
    this.hints = hints;
  }

  void writeResponse(ProduceRequest request, WireWriter writer, String listenerName) {
    int startIndex = writer.beginResponse(request.correlationId);
    writer.writeLength(request.getTopicCount());
    for (int topicIndex = 0, index = 0; topicIndex < request.getTopicCount(); topicIndex++) {
      int endIndex = request.getTopicEndIndex(topicIndex);
      request.getTopic(topicIndex).writeTo(writer, request.version);
      writer.writeLength(endIndex - index);
      while (index < endIndex) {
        if (request.commands.isAppended(index)) {
          index = writeAppendedCommands(writer, request, index, endIndex);
        } else {
          writeEntry(writer, request.version, request.getEntry(index++));
        }
      }
      writer.writeTaggedFieldCount(0);
    }
    writer.getBuffer().writeInt(request.throttleMs);
    hints.writeResponseTags(writer, listenerName, /* consumer= */ null);
    writer.endResponse(startIndex);
  }

  /** Returns the index of the first command that is not appended, or {@code endIndex}. */
  private static int writeAppendedCommands(
      WireWriter writer, ProduceRequest request, int startIndex, int endIndex) {
    AppendCommands commands = request.commands;
    boolean flexible = request.isFlexible();
    int suffixBytes =
        flexible
            ? FLEXIBLE_SUFFIX_BYTES
            : request.version >= FIRST_RECORD_ERROR_VERSION ? FIXED_SUFFIX_BYTES : 0;
    long address = writer.reserveBytes((endIndex - startIndex) * (FIXED_FIELD_BYTES + Long.BYTES));
    int index = startIndex;
    for (; index < endIndex && commands.isAppended(index); index++) {
      address =
          writeFixedFields(
              address,
              request.version,
              PartitionIds.getPartitionIndex(commands.getPartitionId(index)),
              Errors.NONE,
              commands.getBaseOffset(index),
              /* logAppendTimeMs= */ -1,
              commands.getLogStartOffset(index));
      NativeMemory.putLong(address, flexible ? FLEXIBLE_SUFFIX : FIXED_SUFFIX);
      address += suffixBytes;
    }
    writer.advanceTo(address);
    return index;
  }

  private void writeEntry(WireWriter writer, short version, ProduceEntry entry) {
    writer.advanceTo(
        writeFixedFields(
            writer.reserveBytes(FIXED_FIELD_BYTES),
            version,
            entry.partitionIndex,
            entry.error,
            entry.baseOffset,
            entry.logAppendTimeMs,
            entry.logStartOffset));
    if (version >= FIRST_RECORD_ERROR_VERSION) {
      BatchRejectedException rejection = entry.rejection;
      if (rejection == null) {
        writer.writeLength(0);
      } else {
        writer.writeLength(rejection.getRecordErrors().size());
        for (BatchRejectedException.RecordError recordError : rejection.getRecordErrors()) {
          writer.getBuffer().writeInt(recordError.recordIndex());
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
        version >= ProduceRequest.FIRST_HINT_VERSION ? entry.error : Errors.NONE);
  }

  /** Needs {@link #FIXED_FIELD_BYTES} at {@code address}, and returns the end of the fields. */
  private static long writeFixedFields(
      long address,
      short version,
      int partitionIndex,
      Errors error,
      long baseOffset,
      long logAppendTimeMs,
      long logStartOffset) {
    NativeMemory.putInt(address, partitionIndex);
    NativeMemory.putShort(address + 4, error.code());
    NativeMemory.putLong(address + 6, baseOffset);
    NativeMemory.putLong(address + 14, logAppendTimeMs);
    NativeMemory.putLong(address + 22, logStartOffset);
    return address
        + FIXED_FIELD_BYTES
        - (version < FIRST_LOG_START_OFFSET_VERSION ? Long.BYTES : 0);
  }
}
