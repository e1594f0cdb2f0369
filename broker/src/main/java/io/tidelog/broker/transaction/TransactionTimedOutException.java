package io.tidelog.broker.transaction;

import org.apache.kafka.common.errors.ProducerFencedException;

/** A timeout advanced the producer's epoch, and no other instance has initialized since. */
final class TransactionTimedOutException extends ProducerFencedException {
  private static final long serialVersionUID = 1;

  TransactionTimedOutException(int timeoutMs) {
    super("The transaction exceeded transaction.timeout.ms=" + timeoutMs);
  }
}
