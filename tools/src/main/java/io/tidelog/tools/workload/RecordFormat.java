package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Event;
import io.tidelog.tools.checker.Values;
import java.nio.ByteBuffer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;

/** How clients turn a value id into a record, and back. */
enum RecordFormat {
  /** A value with the current time. */
  PLAIN,
  /**
   * With the key and timestamp of {@link Values}. A tombstone carries its value in a header. Only
   * the Java clients support it.
   */
  KEYED;

  private static final String TOMBSTONE_HEADER = "v";

  ProducerRecord<byte[], byte[]> createRecord(TopicPartition partition, long valueId) {
    byte[] value = Values.createValue(valueId);
    if (this == PLAIN) {
      return new ProducerRecord<>(partition.topic(), partition.partition(), null, value);
    }
    boolean tombstone = Values.isTombstone(valueId);
    var record =
        new ProducerRecord<>(
            partition.topic(),
            partition.partition(),
            Values.getTimestampMs(valueId),
            createKey(valueId),
            tombstone ? null : value);
    if (tombstone) {
      record.headers().add(TOMBSTONE_HEADER, value);
    }
    return record;
  }

  static Event.Entry parseEntry(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    return new Event.Entry(record.offset(), parseValueId(record));
  }

  /** Returns a negative id unless the record is as either format created it. */
  private static long parseValueId(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    Header header = record.headers().lastHeader(TOMBSTONE_HEADER);
    long valueId =
        Values.parseValueId(header == null ? record.value() : ByteBuffer.wrap(header.value()));
    boolean intact =
        record.key() == null
            || (record.key().equals(ByteBuffer.wrap(createKey(valueId)))
                && record.timestamp() == Values.getTimestampMs(valueId)
                && Values.isTombstone(valueId) == (record.value() == null));
    return intact ? valueId : -1;
  }

  private static byte[] createKey(long valueId) {
    return ByteBuffer.allocate(Long.BYTES).putLong(Values.getKey(valueId)).array();
  }
}
