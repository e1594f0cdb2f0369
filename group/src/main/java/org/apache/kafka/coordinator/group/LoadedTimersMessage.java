package org.apache.kafka.coordinator.group;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Readable;
import org.apache.kafka.common.protocol.Writable;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.jspecify.annotations.Nullable;

/**
 * The value of the record of {@link LoadedTimers} or, without entries, its key. Kafka's tools skip
 * this type.
 */
public record LoadedTimersMessage(Map<Long, Integer> elapsedMsByKeyHash)
    implements AddedRecordMessage {
  private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  /** Returns a tombstone if {@code elapsedMsByKeyHash} is empty. */
  static CoordinatorRecord createRecord(Map<Long, Integer> elapsedMsByKeyHash) {
    var key = new LoadedTimersMessage(Map.of());
    return elapsedMsByKeyHash.isEmpty()
        ? CoordinatorRecord.tombstone(key)
        : CoordinatorRecord.record(
            key, new ApiMessageAndVersion(new LoadedTimersMessage(elapsedMsByKeyHash), (short) 0));
  }

  /** Returns nothing for a record of another type or version. */
  public static Optional<CoordinatorRecord> decodeRecord(
      ByteBuffer key, @Nullable ByteBuffer value) {
    if (key.remaining() != Short.BYTES
        || key.getShort(0) != LOADED_TIMERS_TYPE
        || value == null
        || value.getShort(0) != 0) {
      return Optional.empty();
    }
    var message = new LoadedTimersMessage(new TreeMap<>());
    message.read(new ByteBufferAccessor(value.position(Short.BYTES)), (short) 0);
    return Optional.of(createRecord(message.elapsedMsByKeyHash));
  }

  @Override
  public short apiKey() {
    return LOADED_TIMERS_TYPE;
  }

  @Override
  public void addSize(MessageSizeAccumulator size, ObjectSerializationCache cache, short version) {
    size.addBytes(ENTRY_BYTES * elapsedMsByKeyHash.size());
  }

  @Override
  public void write(Writable output, ObjectSerializationCache cache, short version) {
    elapsedMsByKeyHash.forEach(
        (keyHash, elapsedMs) -> {
          output.writeLong(keyHash);
          output.writeInt(elapsedMs);
        });
  }

  @Override
  public void read(Readable input, short version) {
    while (input.remaining() >= ENTRY_BYTES) {
      elapsedMsByKeyHash.put(input.readLong(), input.readInt());
    }
  }

  @Override
  public LoadedTimersMessage duplicate() {
    return new LoadedTimersMessage(new TreeMap<>(elapsedMsByKeyHash));
  }
}
