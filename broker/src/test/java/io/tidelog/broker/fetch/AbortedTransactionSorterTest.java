package io.tidelog.broker.fetch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.metadata.model.AbortedTransaction;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class AbortedTransactionSorterTest {
  @Test
  void ordersTransactionsThatBeganBeforeTheResponseByTheirNextRecord() {
    var absent = new AbortedTransaction(1, 0, 50);
    var early = new AbortedTransaction(2, 1, 13);
    var late = new AbortedTransaction(3, 2, 40);
    var repeated = new AbortedTransaction(2, 15, 30);
    var inside = new AbortedTransaction(4, 14, 35);
    ByteBuf batches = Unpooled.buffer();
    long offset = 10;
    for (long producerId : new long[] {1, 3, 2, 2, 4, 2}) {
      batches.writeBytes(
          MemoryRecords.withTransactionalRecords(
                  offset++,
                  Compression.NONE,
                  producerId,
                  (short) 0,
                  0,
                  0,
                  new SimpleRecord(new byte[1]))
              .buffer());
    }
    // Key compaction has emptied the first batch.
    batches.setInt(RecordBatches.RECORD_COUNT_OFFSET, 0);
    var sorter = new AbortedTransactionSorter(List.of(early, repeated, inside, late, absent));

    sorter.addBatches(batches, 0, batches.writerIndex());

    assertEquals(List.of(late, early, inside, repeated, absent), sorter.listTransactions());
  }
}
