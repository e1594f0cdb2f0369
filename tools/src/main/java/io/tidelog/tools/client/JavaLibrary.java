package io.tidelog.tools.client;

import java.util.Map;

/** Kafka's Java clients. */
final class JavaLibrary implements ClientLibrary {
  @Override
  public ProducerClient createProducer(Map<String, Object> config) {
    return new JavaProducer(config);
  }

  @Override
  public ConsumerClient createConsumer(Map<String, Object> config) {
    return new JavaConsumer(config);
  }

  @Override
  public String toString() {
    return "java";
  }
}
