package org.apache.kafka.coordinator.group;

import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.Deserializer;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.jspecify.annotations.Nullable;

/**
 * All that is stored of one share group's progress in one partition. Each write replaces the whole
 * state, since the log keeps only the latest record of a key.
 *
 * @param leaderEpoch of the owner that made the claim
 * @param claimId a random number that only the latest claimant knows, or {@link #NO_CLAIM}
 * @param sequence orders the writes of one claim
 * @param startOffset every offset below it is completed. {@link #NO_OFFSET} until the first fetch
 * @param completedCount of the offsets above {@code startOffset}
 * @param runs the owner's encoding of the offsets from {@code startOffset}
 */
public record ShareState(
    int leaderEpoch,
    long claimId,
    long sequence,
    long startOffset,
    long completedCount,
    byte[] runs)
    implements AddedRecordMessage {
  public static final long NO_CLAIM = 0;
  public static final long NO_OFFSET = -1;

  /** Returns an unclaimed state without any delivery. */
  public static ShareState createInitial(int leaderEpoch, long startOffset) {
    return new ShareState(leaderEpoch, NO_CLAIM, 0, startOffset, 0, new byte[0]);
  }

  /** Returns null for a record of another type. Does not advance the buffers. */
  static @Nullable CoordinatorRecord decodeRecord(
      ByteBuffer keyBuffer, @Nullable ByteBuffer valueBuffer) {
    var keyInput = new ByteBufferAccessor(keyBuffer.duplicate());
    if (keyInput.remaining() < Short.BYTES || keyInput.readShort() != SHARE_STATE_TYPE) {
      return null;
    }
    ShareStateKey key = ShareStateKey.decodeKey(keyInput);
    if (valueBuffer == null) {
      return CoordinatorRecord.tombstone(key);
    }
    var input = new ByteBufferAccessor(valueBuffer.duplicate());
    short version = input.readShort();
    if (version != 0) {
      throw new Deserializer.UnknownRecordVersionException(SHARE_STATE_TYPE, version);
    }
    return new ShareState(
            input.readInt(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readArray(input.remaining()))
        .createRecord(key);
  }

  CoordinatorRecord createRecord(ShareStateKey key) {
    return CoordinatorRecord.record(key, new ApiMessageAndVersion(this, (short) 0));
  }

  @Override
  public short apiKey() {
    return SHARE_STATE_TYPE;
  }

  @Override
  public void addSize(MessageSizeAccumulator size, ObjectSerializationCache cache, short version) {
    size.addBytes(Integer.BYTES + 4 * Long.BYTES + runs.length);
  }

  @Override
  public void write(Writable output, ObjectSerializationCache cache, short version) {
    output.writeInt(leaderEpoch);
    output.writeLong(claimId);
    output.writeLong(sequence);
    output.writeLong(startOffset);
    output.writeLong(completedCount);
    output.writeByteArray(runs);
  }
}
