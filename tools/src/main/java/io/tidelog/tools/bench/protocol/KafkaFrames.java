package io.tidelog.tools.bench.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.ObjectSerializationCache;

/** The size-prefixed framing of Kafka's requests and responses. */
public final class KafkaFrames {
  private static final int MAX_FRAME_BYTES = 128 << 20;

  private KafkaFrames() {}

  public static LengthFieldBasedFrameDecoder createDecoder() {
    return new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
  }

  public static ByteBuf encodeFrame(
      ByteBufAllocator allocator,
      Message header,
      short headerVersion,
      Message body,
      short version) {
    var cache = new ObjectSerializationCache();
    int sizeBytes = header.size(cache, headerVersion) + body.size(cache, version);
    ByteBuf frame = allocator.directBuffer(Integer.BYTES + sizeBytes).writeInt(sizeBytes);
    var output = new ByteBufferAccessor(frame.nioBuffer(Integer.BYTES, sizeBytes));
    header.write(output, cache, headerVersion);
    body.write(output, cache, version);
    return frame.writerIndex(Integer.BYTES + sizeBytes);
  }
}
