package io.tidelog.broker.forwarding;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.util.ReferenceCountUtil;
import io.tidelog.broker.network.ResponseWindow.ReadSpeed;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResponseMemoryTest {
  private static final int MIB = 1 << 20;

  private final ResponseMemory memory = new ResponseMemory(4 * MIB);

  @Test
  void letsOneClientExceedTheLimitAlthoughAllHoldAResponse() {
    List<ByteBuf> buffers = new ArrayList<>();
    for (int sizeBytes : List.of(50_000, MIB, MIB, MIB)) {
      for (int clientIndex = 0; clientIndex < 50; clientIndex++) {
        ByteBuf buffer = allocateBuffer(clientIndex, sizeBytes);
        if (buffer != null) {
          buffers.add(buffer);
        }
      }
    }
    assertEquals(50 * 50_000 + 3 * MIB, memory.getUsedBytes());
    buffers.forEach(ByteBuf::release);
    assertEquals(0, memory.getUsedBytes());
    assertFalse(memory.isExhausted());
  }

  @Test
  void passesTheExemptionOnOnceItsBuffersAreReleased() {
    ByteBuf first = allocateBuffer(0, 5 * MIB);
    assertTrue(memory.isExhausted());
    assertNull(allocateBuffer(1, 5 * MIB));
    allocateBuffer(1, ResponseMemory.SMALL_RESPONSE_BYTES).release();

    first.release();

    allocateBuffer(1, 5 * MIB).release();
    assertEquals(0, memory.getUsedBytes());
  }

  @Test
  void keepsMemoryForAFastClientWhileSlowOnesWait() {
    int sizeBytes = 200_000;
    List<ByteBuf> buffers = new ArrayList<>();
    for (int clientIndex = 0; clientIndex < 50; clientIndex++) {
      buffers.add(allocateBuffer(clientIndex, new ReadSpeed(16 << 10, true), sizeBytes));
    }
    assertNull(buffers.getLast());

    buffers.add(allocateBuffer(50, new ReadSpeed(MIB, false), sizeBytes));

    assertNotNull(buffers.getLast());
    buffers.forEach(ReferenceCountUtil::release);
  }

  private ByteBuf allocateBuffer(int clientIndex, int sizeBytes) {
    return allocateBuffer(clientIndex, ReadSpeed.UNLIMITED, sizeBytes);
  }

  private ByteBuf allocateBuffer(int clientIndex, ReadSpeed speed, int sizeBytes) {
    return memory.tryAllocateBuffer(
        clientIndex, speed, UnpooledByteBufAllocator.DEFAULT, sizeBytes);
  }
}
