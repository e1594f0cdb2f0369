package io.tidelog.broker.network;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.types.Schema;
import org.jspecify.annotations.Nullable;

/**
 * A response whose buffer has not been allocated yet, so that it can wait for memory.
 *
 * @param sizeBytes the approximate size
 * @param unsharedBytes the memory that {@code encoder} allocates. The rest of {@code sizeBytes} is
 *     a {@link SharedResponsePart}
 * @param encoder is called at most once, with the throttle time in milliseconds; its caller
 *     releases the buffer
 * @param onDequeued runs when the socket takes the response, or its request is cancelled
 */
public record ResponseBody(
    long sizeBytes, long unsharedBytes, IntFunction<ByteBuf> encoder, Runnable onDequeued) {
  /** librdkafka's default for receive.message.max.bytes, beyond which it reads no response. */
  private static final int MAX_SIZE_BYTES = 100_000_000;

  public ResponseBody(long sizeBytes, long unsharedBytes, IntFunction<ByteBuf> encoder) {
    this(sizeBytes, unsharedBytes, encoder, () -> {});
  }

  /**
   * Takes ownership of a body that starts with its throttle time, and whose handler has limited its
   * size by {@code responseMemory}. It waits for no further memory, and is charged at once.
   */
  public static ResponseBody fromBuffer(ByteBuf body, MemoryBudget responseMemory) {
    int chargedBytes = body.capacity();
    responseMemory.addUsage(chargedBytes);
    return new ResponseBody(
        0,
        0,
        throttleTimeMs -> body.setInt(0, Math.max(body.getInt(0), throttleTimeMs)),
        () -> responseMemory.addUsage(-chargedBytes));
  }

  /** Throws {@link InvalidRequestException} if the encoded message exceeds the size limit. */
  public static ResponseBody fromMessage(Message message, short version) {
    var cache = new ObjectSerializationCache();
    var size =
        new MessageSizeAccumulator() {
          @Override
          public void addBytes(int sizeBytes) {
            super.addBytes(sizeBytes);
            if (totalSize() > MAX_SIZE_BYTES) {
              throw new InvalidRequestException(
                  "The response would exceed "
                      + MAX_SIZE_BYTES
                      + " bytes; request fewer items at once");
            }
          }
        };
    try {
      message.addSize(size, cache, version);
    } catch (RuntimeException e) {
      // An error message that quotes a very long name exceeds the protocol's limit for a string.
      throw String.valueOf(e.getMessage()).endsWith("too long to be serialized")
          ? new InvalidRequestException("A name or value of the request is too long", e)
          : e;
    }
    int sizeBytes = size.totalSize();
    // The cache is as large as the response, so a response that may wait does not retain it.
    ObjectSerializationCache retainedCache =
        sizeBytes <= DispatchedRequest.SMALL_RESPONSE_BYTES ? cache : null;
    return new ResponseBody(
        sizeBytes,
        sizeBytes,
        throttleTimeMs -> {
          if (throttleTimeMs == 0) {
            return encodeMessage(message, version, sizeBytes, retainedCache);
          }
          Message copy = message.duplicate();
          setThrottleTime(copy, version, throttleTimeMs);
          return encodeMessage(copy, version, sizeBytes, null);
        });
  }

  /** The generated classes share this method's name, but no interface. */
  private static void setThrottleTime(Message message, short version, int throttleTimeMs) {
    try {
      Schema[] schemas = (Schema[]) message.getClass().getField("SCHEMAS").get(null);
      if (schemas[version].get("throttle_time_ms") != null) {
        message
            .getClass()
            .getMethod("setThrottleTimeMs", int.class)
            .invoke(message, throttleTimeMs);
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot set the throttle time of " + message.getClass(), e);
    }
  }

  private static ByteBuf encodeMessage(
      Message message, short version, int sizeBytes, @Nullable ObjectSerializationCache cache) {
    ObjectSerializationCache sizes = cache == null ? new ObjectSerializationCache() : cache;
    if (cache == null) {
      message.addSize(new MessageSizeAccumulator(), sizes, version);
    }
    return writeBuffer(
        sizeBytes, output -> message.write(new ByteBufferAccessor(output), sizes, version));
  }

  /** Returns a buffer of {@code sizeBytes}, which {@code writer} has filled. */
  public static ByteBuf writeBuffer(int sizeBytes, Consumer<ByteBuffer> writer) {
    // The network thread would copy a heap buffer.
    ByteBuf buffer = ReservedBuffer.allocateResponse(sizeBytes);
    try {
      writer.accept(buffer.nioBuffer(0, sizeBytes));
      return buffer.writerIndex(sizeBytes).retain();
    } finally {
      buffer.release();
    }
  }
}
