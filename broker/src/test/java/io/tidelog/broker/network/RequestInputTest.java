package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RequestInputTest {
  private static final int TLS_RECORD_SIZE_BYTES = 16 << 10;
  private static final int TOTAL_SIZE_BYTES = 2 << 20;

  @Test
  void receivesALargeRequestWithoutMovingItAndChargesWhatHasArrived() {
    var memory = new MemoryBudget(1 << 30);
    var input = new RequestInput(memory, UnpooledByteBufAllocator.DEFAULT);
    var expected = new byte[20 << 20];
    new SplittableRandom(1).nextBytes(expected);
    Set<Long> addresses = new HashSet<>();

    for (int index = 0; index < expected.length; index += TLS_RECORD_SIZE_BYTES) {
      ByteBuf record = Unpooled.wrappedBuffer(expected, index, TLS_RECORD_SIZE_BYTES);
      boolean _ = input.bufferUnreadBytes(input.addReceived(record), expected.length - 100, true);
      assertTrue(memory.getUsedBytes() <= 4L * (index + TLS_RECORD_SIZE_BYTES), "index=" + index);
      if (index >= 2 << 20) {
        addresses.add(input.getPendingInput().memoryAddress());
      }
    }

    assertArrayEquals(expected, ByteBufUtil.getBytes(input.getPendingInput()));
    assertEquals(1, addresses.size());
    input.releasePendingInput();
    assertEquals(0, memory.getUsedBytes());
  }

  /** TLS delivers its own buffers, so the connection reads into no shared one. */
  @Test
  void copiesALinearAmountWhileTlsRecordsQueueBehindACompleteRequest() {
    var input = new RequestInput(new MemoryBudget(1 << 30), UnpooledByteBufAllocator.DEFAULT);
    ByteBuf record = Unpooled.wrappedBuffer(new byte[TLS_RECORD_SIZE_BYTES]);
    long copiedBytes = 0;
    for (int sizeBytes = 0; sizeBytes < TOTAL_SIZE_BYTES; sizeBytes += TLS_RECORD_SIZE_BYTES) {
      int previousCapacity = input.getPendingInput().capacity();
      boolean _ = input.bufferUnreadBytes(input.addReceived(record.duplicate()), 100, false);
      copiedBytes += input.getPendingInput().capacity() == previousCapacity ? 0 : sizeBytes;
    }

    assertEquals(TOTAL_SIZE_BYTES, input.getPendingInput().readableBytes());
    input.releasePendingInput();
    assertTrue(copiedBytes <= 2 * TOTAL_SIZE_BYTES, "copiedBytes=" + copiedBytes);
  }
}
