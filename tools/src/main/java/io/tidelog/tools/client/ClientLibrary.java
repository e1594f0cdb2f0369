package io.tidelog.tools.client;

import java.util.Map;

/** Creates the clients of one Kafka client library. Settings have that library's own names. */
public interface ClientLibrary {
  ClientLibrary JAVA = new JavaLibrary();

  ProducerClient createProducer(Map<String, Object> config);

  /**
   * The consumer never commits or resets an offset by itself, because a reset would hide a lost
   * commit or a truncated log.
   */
  ConsumerClient createConsumer(Map<String, Object> config);
}
