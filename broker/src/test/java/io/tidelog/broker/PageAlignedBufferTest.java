package io.tidelog.broker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class PageAlignedBufferTest {
  @Test
  void givesFramesAnAlignedAddress() {
    ByteBuf segment = PageAlignedBuffer.allocateBuffer(1 << 20);
    assertEquals(1 << 20, segment.writableBytes());

    ByteBuffer frame = segment.setLong(8192, 7).slice(8192, 4096).nioBuffer();

    assertEquals(0, frame.alignmentOffset(0, 4096));
    assertEquals(7, frame.getLong(0));
    assertTrue(segment.release());
  }
}
