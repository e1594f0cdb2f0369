package org.apache.kafka.coordinator.group;

import java.nio.ByteBuffer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.jspecify.annotations.Nullable;

/**
 * Appends the topic id to an offset's value of version 1, the only version with an expiry time.
 * Kafka's decoder, which the previous release uses, ignores the bytes after a value.
 */
public final class TopicIdRecordSerde extends GroupCoordinatorRecordSerde {
  private static final short EXPIRY_TIME_VERSION = 1;
  private static final int TOPIC_ID_BYTES = 2 * Long.BYTES;

  @Override
  public byte[] serializeValue(CoordinatorRecord record) {
    byte[] bytes = super.serializeValue(record);
    OffsetCommitValue value = findValueWithExpiryTime(record);
    if (value == null || value.topicId().equals(Uuid.ZERO_UUID)) {
      return bytes;
    }
    return ByteBuffer.allocate(bytes.length + TOPIC_ID_BYTES)
        .put(bytes)
        .putLong(value.topicId().getMostSignificantBits())
        .putLong(value.topicId().getLeastSignificantBits())
        .array();
  }

  @Override
  public CoordinatorRecord deserialize(ByteBuffer keyBuffer, @Nullable ByteBuffer valueBuffer) {
    CoordinatorRecord shareState = ShareState.decodeRecord(keyBuffer, valueBuffer);
    if (shareState != null) {
      return shareState;
    }
    CoordinatorRecord record = super.deserialize(keyBuffer, valueBuffer);
    OffsetCommitValue value = findValueWithExpiryTime(record);
    if (value != null && valueBuffer != null && valueBuffer.remaining() >= TOPIC_ID_BYTES) {
      value.setTopicId(new Uuid(valueBuffer.getLong(), valueBuffer.getLong()));
    }
    return record;
  }

  private static @Nullable OffsetCommitValue findValueWithExpiryTime(CoordinatorRecord record) {
    return record.value() != null
            && record.value().version() == EXPIRY_TIME_VERSION
            && record.value().message() instanceof OffsetCommitValue value
        ? value
        : null;
  }
}
