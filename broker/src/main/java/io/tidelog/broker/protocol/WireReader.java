package io.tidelog.broker.protocol;

import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.common.NativeMemory;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads Kafka's primitive types in place from one request. Reusable and not thread-safe. A read
 * past the request's end throws {@link MalformedRequestException}.
 */
public final class WireReader {
  /** Clients send a few in a request, and each costs time but may be only two bytes long. */
  private static final int MAX_TAGGED_FIELD_COUNT = 1 << 17;

  /** An unknown topic costs allocations and an uncached authorization on the network thread. */
  private static final int MAX_UNKNOWN_TOPIC_COUNT = 2048;

  /** The unknown topics that a network loop authorizes in about a millisecond. */
  private static final int MAX_INLINE_UNKNOWN_TOPIC_COUNT = 128;

  /** Only names beyond Kafka's limit of 249 characters can exceed this. */
  private static final int MAX_UNKNOWN_NAME_BYTES = 512 << 10;

  /** The topics and partitions that a network loop processes in about a millisecond. */
  public static final int MAX_INLINE_ELEMENT_COUNT = 4096;

  /** The API key, the version and the correlation id precede the client id. */
  private static final int CLIENT_ID_POSITION = 8;

  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;

  /** Is 0 for a heap or composite buffer, such as a forwarded response. */
  private long bufferAddress;

  private boolean refusesCostlyRequests;
  private int startIndex;
  private int index;
  private int endIndex;
  private boolean flexible;
  private boolean costly;
  private long taggedFieldCount;
  private int unknownTopicCount;
  private int unknownNameBytes;

  /**
   * Starts at {@code startIndex}, with the encoding of non-flexible versions. The buffer must not
   * be released or resized while it is read.
   */
  public void wrapBuffer(ByteBuf buffer, int startIndex, int sizeBytes) {
    Objects.checkFromIndexSize(startIndex, sizeBytes, buffer.capacity());
    this.buffer = buffer;
    bufferAddress = buffer.hasMemoryAddress() ? buffer.memoryAddress() : 0;
    this.startIndex = startIndex;
    index = startIndex;
    endIndex = startIndex + sizeBytes;
    flexible = false;
    costly = false;
    taggedFieldCount = 0;
    unknownTopicCount = 0;
    unknownNameBytes = 0;
  }

  /** Counts a topic that this broker does not know against the request's limits. */
  public void countUnknownTopic(int nameBytes) {
    unknownNameBytes += nameBytes;
    if (++unknownTopicCount > MAX_UNKNOWN_TOPIC_COUNT
        || unknownNameBytes > MAX_UNKNOWN_NAME_BYTES) {
      throw new MalformedRequestException(
          "The request's unknown topics exceed %d names or %d bytes"
              .formatted(MAX_UNKNOWN_TOPIC_COUNT, MAX_UNKNOWN_NAME_BYTES));
    }
  }

  /** Calls {@link #markAsCostly} if the request has named too many unknown topics so far. */
  public void checkUnknownTopicCount() {
    if (unknownTopicCount > MAX_INLINE_UNKNOWN_TOPIC_COUNT) {
      markAsCostly();
    }
  }

  /** Makes {@link #markAsCostly} throw for all later requests. */
  public void refuseCostlyRequests() {
    refusesCostlyRequests = true;
  }

  /** Calls {@link #markAsCostly} for a request with too many topics and partitions. */
  public void checkElementCount(int elementCount) {
    if (elementCount > MAX_INLINE_ELEMENT_COUNT) {
      markAsCostly();
    }
  }

  /** Throws {@link CostlyRequestException} unless the request is on the isolation loop. */
  public void markAsCostly() {
    if (refusesCostlyRequests) {
      throw new CostlyRequestException();
    }
    costly = true;
  }

  public boolean isCostly() {
    return costly;
  }

  /** Selects compact lengths and tagged fields for the following reads. */
  public void setFlexible(boolean flexible) {
    this.flexible = flexible;
  }

  public boolean isFlexible() {
    return flexible;
  }

  public ByteBuf getBuffer() {
    return buffer;
  }

  /** Returns the address of the byte at {@code bufferIndex}. A connection's buffers have one. */
  public long getAddress(int bufferIndex) {
    return bufferAddress + bufferIndex;
  }

  public int getStartIndex() {
    return startIndex;
  }

  public int getSizeBytes() {
    return endIndex - startIndex;
  }

  /** Skips {@code length} bytes and returns the buffer index of the first one. */
  @CanIgnoreReturnValue
  public int skipBytes(int length) {
    if (length < 0 || length > endIndex - index) {
      throw new MalformedRequestException(
          "Field length " + length + " is outside the remaining " + (endIndex - index) + " bytes");
    }
    index += length;
    return index - length;
  }

  public byte readByte() {
    int fieldIndex = skipBytes(Byte.BYTES);
    return bufferAddress != 0
        ? NativeMemory.getByte(bufferAddress + fieldIndex)
        : buffer.getByte(fieldIndex);
  }

  public short readShort() {
    int fieldIndex = skipBytes(Short.BYTES);
    return bufferAddress != 0
        ? NativeMemory.getShort(bufferAddress + fieldIndex)
        : buffer.getShort(fieldIndex);
  }

  public int readInt() {
    int fieldIndex = skipBytes(Integer.BYTES);
    return bufferAddress != 0
        ? NativeMemory.getInt(bufferAddress + fieldIndex)
        : buffer.getInt(fieldIndex);
  }

  public long readLong() {
    int fieldIndex = skipBytes(Long.BYTES);
    return bufferAddress != 0
        ? NativeMemory.getLong(bufferAddress + fieldIndex)
        : buffer.getLong(fieldIndex);
  }

  /** Returns the length of an array or of bytes, which is negative for null. */
  public int readLength() {
    return flexible ? readUnsignedVarint() - 1 : readInt();
  }

  /** Returns the length of a non-null array of at most {@code maxCount} elements. */
  public int readCount(int maxCount) {
    int count = readLength();
    if (count < 0 || count > maxCount) {
      throw new MalformedRequestException("Array length " + count + " is outside 0 to " + maxCount);
    }
    return count;
  }

  /** Returns the length of a string, which is negative for null. */
  public int readStringLength() {
    int length = flexible ? readUnsignedVarint() - 1 : readShort();
    if (length > Short.MAX_VALUE) {
      throw new MalformedRequestException(
          "String length " + length + " exceeds " + Short.MAX_VALUE);
    }
    return length;
  }

  public @Nullable String readNullableString() {
    int length = readStringLength();
    return length < 0 ? null : buffer.toString(skipBytes(length), length, StandardCharsets.UTF_8);
  }

  /** Returns the client id of the request's header, or "" for null. Does not advance. */
  public String peekClientId() {
    var header = new WireReader();
    header.wrapBuffer(buffer, startIndex + CLIENT_ID_POSITION, getSizeBytes() - CLIENT_ID_POSITION);
    return requireNonNullElse(header.readNullableString(), "");
  }

  public void skipNullableString() {
    skipBytes(Math.max(0, readStringLength()));
  }

  public void skipTaggedFields() {
    if (flexible) {
      for (int remaining = readUnsignedVarint(); remaining > 0; remaining--) {
        if (++taggedFieldCount > MAX_TAGGED_FIELD_COUNT) {
          throw new MalformedRequestException(
              "The request has more than " + MAX_TAGGED_FIELD_COUNT + " tagged fields");
        }
        readUnsignedVarint();
        skipBytes(readUnsignedVarint());
      }
    }
  }

  @CanIgnoreReturnValue
  private int readUnsignedVarint() {
    int value = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += 7) {
      byte next = readByte();
      value |= (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedRequestException("Varint is longer than 5 bytes");
  }
}
