package io.tidelog.broker.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.MessageUtil;

/** Encodes Kafka's generated message classes. */
public final class Messages {
  private Messages() {}

  /** Returns a heap buffer that holds exactly the encoded message. */
  public static ByteBuf encodeMessage(Message message, short version) {
    return Unpooled.wrappedBuffer(MessageUtil.toByteBufferAccessor(message, version).buffer());
  }
}
