package org.apache.kafka.coordinator.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;

/** The key of a {@link ShareState}. Like Kafka's keys, its encoding starts with the group id. */
public record ShareStateKey(String groupId, Uuid topicId, int partitionIndex)
    implements AddedRecordMessage {
  static ShareStateKey decodeKey(ByteBufferAccessor input) {
    return new ShareStateKey(
        input.readString(input.readShort()), input.readUuid(), input.readInt());
  }

  @Override
  public short apiKey() {
    return SHARE_STATE_TYPE;
  }

  @Override
  public void addSize(MessageSizeAccumulator size, ObjectSerializationCache cache, short version) {
    size.addBytes(Short.BYTES + groupId.getBytes(UTF_8).length + 2 * Long.BYTES + Integer.BYTES);
  }

  @Override
  public void write(Writable output, ObjectSerializationCache cache, short version) {
    byte[] groupIdBytes = groupId.getBytes(UTF_8);
    output.writeShort((short) groupIdBytes.length);
    output.writeByteArray(groupIdBytes);
    output.writeUuid(topicId);
    output.writeInt(partitionIndex);
  }
}
