package io.tidelog.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.wal.CorruptWalException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateRecordReaderTest {
  private final List<Long> segmentNumbers = new ArrayList<>();
  private final StateRecordReader reader =
      new StateRecordReader(
          Integer.MAX_VALUE,
          (record, _) ->
              segmentNumbers.add(((StateRecord.BatchDescriptors) record).segmentNumber()));

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 50, 1000})
  void reassemblesRecordsThatSpanFrames(int payloadSizeBytes) {
    ByteBuf stream = Unpooled.buffer();
    for (long number = 0; number < 3; number++) {
      byte[] record =
          StateRecord.CODEC.encodeValue(
              new StateRecord.BatchDescriptors(number, 0, new byte[40], 0));
      stream.writeInt(record.length).writeBytes(record);
    }

    for (int index = 0; index < stream.writerIndex(); index += payloadSizeBytes) {
      reader.visitFrame(0, stream, index, Math.min(payloadSizeBytes, stream.writerIndex() - index));
    }

    assertEquals(List.of(0L, 1L, 2L), segmentNumbers);
  }

  /** No heap can allocate an array of this length. */
  @Test
  void allocatesNothingForALengthWhoseBytesAreMissing() {
    reader.visitFrame(0, Unpooled.copyInt(Integer.MAX_VALUE, 0), 0, 2 * Integer.BYTES);

    assertEquals(List.of(), segmentNumbers);
  }

  @Test
  void rejectsANegativeLength() {
    assertThrows(
        CorruptWalException.class,
        () -> reader.visitFrame(0, Unpooled.copyInt(-1), 0, Integer.BYTES));
  }
}
