package io.tidelog.broker.produce;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class RecordDigestTest {
  @Test
  void distinguishesValuesThatEndWithTheirOwnChecksum() {
    assertNotEquals(computeDigest(1, 7), computeDigest(1, 8));
    assertEquals(computeDigest(1, 7), computeDigest(2, 7));
  }

  private static String computeDigest(long timestampMs, int payload) {
    ByteBuffer value = ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN).putInt(payload);
    var checksum = new CRC32C();
    checksum.update(value.array(), 0, Integer.BYTES);
    value.putInt((int) checksum.getValue());
    var batch =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(timestampMs, value.array()));
    return HexFormat.of()
        .formatHex(
            BatchValidator.computeDigestWithoutTimestamps(
                Unpooled.wrappedBuffer(batch.buffer()), 0));
  }
}
