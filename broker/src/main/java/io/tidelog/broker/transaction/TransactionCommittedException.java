package io.tidelog.broker.transaction;

import org.apache.kafka.common.errors.InvalidTxnStateException;

/** Refuses an abort because the producer's latest transaction has committed. */
final class TransactionCommittedException extends InvalidTxnStateException {
  private static final long serialVersionUID = 1L;

  TransactionCommittedException() {
    super("The latest transaction has committed, and no other is ongoing");
  }
}
