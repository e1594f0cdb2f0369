package io.tidelog.broker.forwarding;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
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

  private ByteBuf allocateBuffer(int clientIndex, int sizeBytes) {
    return memory.tryAllocateBuffer(clientIndex, UnpooledByteBufAllocator.DEFAULT, sizeBytes);
  }
}
