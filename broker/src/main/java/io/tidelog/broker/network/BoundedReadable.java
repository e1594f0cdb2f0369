package io.tidelog.broker.network;

import io.netty.buffer.ByteBufUtil;
import io.tidelog.broker.protocol.MalformedRequestException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/**
 * Limits the fields that Kafka's message classes read from a request, and the CPU time that they
 * take. A limit in bytes would not suffice: an element of one byte becomes an object and then a
 * result, and Kafka's keyed collections need cubic time for equal keys, which is minutes for 2,000.
 */
final class BoundedReadable extends ByteBufferAccessor {
  private static final long MAX_CPU_TIME_MS = 250;
  private static final int FIELDS_PER_TIME_CHECK = 256;

  /** Hash tables of messages compare a key with each other key that has its hash code. */
  private static final int MAX_HASH_COLLISION_COUNT = 4096;

  private final Map<Integer, List<Object>> keysByHashCode = new HashMap<>();
  private final int maxFieldCount;
  private int hashCollisionCount;
  private int fieldCount;
  private int maxStringBytes;
  private long startCpuTimeNs;

  BoundedReadable(ByteBuffer buffer, int maxFieldCount) {
    super(buffer);
    this.maxFieldCount = maxFieldCount;
  }

  /** The message classes compare an array's length with this before they allocate it. */
  @Override
  public int remaining() {
    return Math.min(super.remaining(), maxFieldCount - fieldCount);
  }

  @Override
  public byte readByte() {
    countField();
    return super.readByte();
  }

  @Override
  public short readShort() {
    countField();
    return super.readShort();
  }

  @Override
  public int readInt() {
    countField();
    return super.readInt();
  }

  @Override
  public long readLong() {
    countField();
    return super.readLong();
  }

  @Override
  public int readUnsignedVarint() {
    countField();
    return super.readUnsignedVarint();
  }

  @Override
  public String readString(int length) {
    String text = length == 0 ? "" : internKey(super.readString(length), String.class);
    maxStringBytes = Math.max(maxStringBytes, ByteBufUtil.utf8Bytes(text));
    return text;
  }

  @Override
  public Uuid readUuid() {
    return internKey(super.readUuid(), Uuid.class);
  }

  /** Returns the size of the largest string that was read, if it is encoded again. */
  int getMaxStringBytes() {
    return maxStringBytes;
  }

  int getFieldCount() {
    return fieldCount;
  }

  /** Counts the pairs of distinct keys with equal hash codes. */
  private <K> K internKey(K key, Class<K> type) {
    if (fieldCount < FIELDS_PER_TIME_CHECK) {
      return key;
    }
    List<Object> keys = keysByHashCode.computeIfAbsent(key.hashCode(), _ -> new ArrayList<>(1));
    int index = keys.indexOf(key);
    if (index >= 0) {
      return type.cast(keys.get(index));
    }
    hashCollisionCount += keys.size();
    if (hashCollisionCount > MAX_HASH_COLLISION_COUNT + keysByHashCode.size()) {
      throw new MalformedRequestException(
          "The request has " + hashCollisionCount + " pairs of names or ids with equal hash codes");
    }
    keys.add(key);
    return key;
  }

  private void countField() {
    if (++fieldCount > maxFieldCount) {
      throw new MalformedRequestException(
          "The request has more than "
              + maxFieldCount
              + " fields; see "
              + ListenerSettings.REQUEST_MAX_FIELDS.key());
    }
    if (fieldCount % FIELDS_PER_TIME_CHECK == 0) {
      long cpuTimeNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      if (fieldCount == FIELDS_PER_TIME_CHECK) {
        startCpuTimeNs = cpuTimeNs;
      } else if (cpuTimeNs - startCpuTimeNs > TimeUnit.MILLISECONDS.toNanos(MAX_CPU_TIME_MS)) {
        throw new MalformedRequestException(
            "Parsing the request takes more than " + MAX_CPU_TIME_MS + " ms of CPU time");
      }
    }
  }
}
