package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.ByteBuffer;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.junit.jupiter.api.Test;

class BoundedReadableTest {
  @Test
  void kafkaRefusesAnArrayAboveTheFieldLimitBeforeReadingAnElement() {
    var readable = new BoundedReadable(encodeEmptyNames(1000), 100);

    assertThrows(RuntimeException.class, () -> new DeleteGroupsRequestData(readable, (short) 0));

    assertEquals(1, readable.getFieldCount());
  }

  @Test
  void kafkaReadsEachElementThroughACountedMethod() {
    var readable = new BoundedReadable(encodeEmptyNames(99), 100);

    assertEquals(99, new DeleteGroupsRequestData(readable, (short) 0).groupsNames().size());

    assertEquals(100, readable.getFieldCount());
  }

  private static ByteBuffer encodeEmptyNames(int nameCount) {
    return ByteBuffer.allocate(Integer.BYTES + nameCount * Short.BYTES).putInt(0, nameCount);
  }
}
