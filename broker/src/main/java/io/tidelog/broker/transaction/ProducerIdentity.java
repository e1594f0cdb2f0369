package io.tidelog.broker.transaction;

import org.apache.kafka.common.record.internal.RecordBatch;

/** A producer id and an epoch. */
record ProducerIdentity(long id, short epoch) {
  static final ProducerIdentity NONE =
      new ProducerIdentity(RecordBatch.NO_PRODUCER_ID, RecordBatch.NO_PRODUCER_EPOCH);

  /** Returns whether the next epoch is the last, which is reserved for markers. */
  boolean isExhausted() {
    return epoch >= Short.MAX_VALUE - 1;
  }

  ProducerIdentity incrementEpoch() {
    return new ProducerIdentity(id, (short) (epoch + 1));
  }
}
