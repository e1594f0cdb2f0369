package io.tidelog.broker.network;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.protocol.MalformedRequestException;
import java.util.Map;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** Reads the size and the API of the request at the start of a connection's input. */
final class RequestFrames {
  /** The API key, the version and the correlation id. */
  private static final int MIN_REQUEST_BYTES = 8;

  /** Requests other than Produce become objects that are several times larger. */
  private static final int MAX_CONTROL_REQUEST_BYTES = 16 << 20;

  private static final int PREFIX_BYTES = Integer.BYTES + Short.BYTES;

  private RequestFrames() {}

  /** Returns the request's size with its size field, and refuses it as early as possible. */
  static int getRequiredBytes(
      ByteBuf source, Map<ApiKeys, ApiEndpoint> endpoints, int maxProduceBytes) {
    int readableBytes = source.readableBytes();
    if (readableBytes < Integer.BYTES) {
      return Integer.BYTES;
    }
    int sizeBytes = source.getInt(source.readerIndex());
    int maxBytes = maxProduceBytes;
    if (readableBytes >= PREFIX_BYTES && getApiId(source) != ApiKeys.PRODUCE.id) {
      short apiId = getApiId(source);
      if (!ApiKeys.hasId(apiId) || !endpoints.containsKey(ApiKeys.forId(apiId))) {
        throw new MalformedRequestException("API key " + apiId + " is not supported");
      }
      maxBytes = Math.min(maxBytes, MAX_CONTROL_REQUEST_BYTES);
    }
    if (sizeBytes < MIN_REQUEST_BYTES || sizeBytes > maxBytes) {
      throw new MalformedRequestException(
          "Request size %d is outside %d to %d bytes"
              .formatted(sizeBytes, MIN_REQUEST_BYTES, maxBytes));
    }
    return Integer.BYTES + sizeBytes;
  }

  /** Returns the request's API, if it has arrived. Follows {@link #getRequiredBytes}. */
  static @Nullable ApiKeys peekApiKey(ByteBuf source) {
    if (source.readableBytes() < PREFIX_BYTES) {
      return null;
    }
    short apiId = getApiId(source);
    return apiId == ApiKeys.PRODUCE.id ? ApiKeys.PRODUCE : ApiKeys.forId(apiId);
  }

  private static short getApiId(ByteBuf source) {
    return source.getShort(source.readerIndex() + Integer.BYTES);
  }
}
