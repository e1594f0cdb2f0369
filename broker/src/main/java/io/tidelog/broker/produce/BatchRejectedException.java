package io.tidelog.broker.produce;

import org.apache.kafka.common.protocol.Errors;

/** A batch that must not be stored. The other batches of its request are not affected. */
final class BatchRejectedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Errors error;
  private final int recordIndex;

  BatchRejectedException(Errors error, String message) {
    this(error, -1, message);
  }

  BatchRejectedException(Errors error, int recordIndex, String message) {
    super(message, null, false, false);
    this.error = error;
    this.recordIndex = recordIndex;
  }

  Errors getError() {
    return error;
  }

  /** Returns the index of the offending record, or -1 if the batch as a whole is at fault. */
  int getRecordIndex() {
    return recordIndex;
  }
}
