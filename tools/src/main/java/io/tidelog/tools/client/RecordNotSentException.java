package io.tidelog.tools.client;

import org.apache.kafka.common.KafkaException;

/** The client library rejected a record before it entered the send buffer. */
public final class RecordNotSentException extends KafkaException {
  private static final long serialVersionUID = 1;

  RecordNotSentException(String message) {
    super(message);
  }
}
