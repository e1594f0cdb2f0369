package io.tidelog.rpc;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/// One encoded message. On the wire, big-endian:
///
///     offset  size  field
///          0     4  frameSizeBytes  excludes this field
///          4     8  callId          chosen by the client, repeated in the response
///         12     4  code            the method id of a request, or the status of a response
///         16     4  bodySizeBytes
///         20        body, then the contents of its ByteBuf components
///
/// @param head the bytes up to the end of the body
record Frame(ByteBuf head, List<ByteBuf> attachments, long sizeBytes) {
  static final int MAX_SIZE_BYTES = 128 << 20;
  static final int STATUS_SUCCESS = 0;

  /** The body is an error message. */
  static final int STATUS_ERROR = 1;

  static final MessageCodec<String> ERROR_CODEC = MessageCodec.of(String.class);

  private static final ReusedBuffer HEADS = new ReusedBuffer(512);

  private static final int BODY_SIZE_OFFSET = 16;
  private static final int HEADER_SIZE_BYTES = 20;

  /** A view of a received frame, valid until that frame is released. */
  record Received(long callId, int code, ByteBuf body, ByteBuf attachmentBytes) {
    /** Parses a frame without its size field, or throws IndexOutOfBoundsException. */
    static Received parseFrame(ByteBuf frame) {
      long callId = frame.readLong();
      int code = frame.readInt();
      ByteBuf body = frame.slice(frame.readerIndex() + Integer.BYTES, frame.readInt());
      return new Received(callId, code, body, frame.skipBytes(body.readableBytes()));
    }

    <T> T decodeBody(MessageCodec<T> codec) {
      return codec.decodeMessage(body, attachmentBytes);
    }
  }

  /** Takes over the ByteBuf components of {@code message}. */
  static <T> Frame encodeMessage(long callId, int code, MessageCodec<T> codec, T message) {
    ByteBuf head = HEADS.retainBuffer().writeInt(0).writeLong(callId).writeInt(code).writeInt(0);
    var attachments = new ArrayList<ByteBuf>();
    try {
      codec.encodeMessage(message, head, attachments);
      long sizeBytes = head.readableBytes();
      for (ByteBuf attachment : attachments) {
        sizeBytes += attachment.readableBytes();
      }
      if (sizeBytes > MAX_SIZE_BYTES) {
        throw new RpcException(
            RpcException.Kind.LIMIT_EXCEEDED,
            "A message of sizeBytes=%d exceeds the limit of %d"
                .formatted(sizeBytes, MAX_SIZE_BYTES));
      }
      head.setInt(0, (int) sizeBytes - Integer.BYTES)
          .setInt(BODY_SIZE_OFFSET, head.readableBytes() - HEADER_SIZE_BYTES);
      HEADS.discardIfGrown(head);
      return new Frame(head, attachments, sizeBytes);
    } catch (RuntimeException e) {
      HEADS.discardIfGrown(head);
      new Frame(head, attachments, 0).releaseBuffers();
      throw e;
    }
  }

  void releaseBuffers() {
    head.release();
    attachments.forEach(ByteBuf::release);
  }
}
