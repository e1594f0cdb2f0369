package io.tidelog.rpc;

import io.netty.buffer.ByteBuf;
import io.tidelog.common.codec.CodecException;
import io.tidelog.common.codec.RecordCodec;
import java.util.List;

/** Encodes the requests or the responses of an {@link RpcMethod}. Thread-safe. */
public interface MessageCodec<T> {
  /** Appends {@code message} to {@code body}, and its ByteBuf components to {@code attachments}. */
  void encodeMessage(T message, ByteBuf body, List<ByteBuf> attachments);

  /** Retains the ByteBuf components of the result, or throws {@link CodecException}. */
  T decodeMessage(ByteBuf body, ByteBuf attachmentBytes);

  /** Returns a codec that derives the {@link RecordCodec} of {@code type} at its first use. */
  static <T> MessageCodec<T> of(Class<T> type) {
    return new MessageCodec<>() {
      @Override
      public void encodeMessage(T message, ByteBuf body, List<ByteBuf> attachments) {
        RecordCodec.of(type).encodeValue(message, body, attachments);
      }

      @Override
      public T decodeMessage(ByteBuf body, ByteBuf attachmentBytes) {
        return RecordCodec.of(type).decodeValue(body, attachmentBytes);
      }
    };
  }
}
