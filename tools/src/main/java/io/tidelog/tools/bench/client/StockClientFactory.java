package io.tidelog.tools.bench.client;

import io.tidelog.tools.bench.measure.GroupLedger;
import io.tidelog.tools.client.Librdkafka;
import java.util.Map;

/** Creates the clients of one library. */
public interface StockClientFactory {
  StockProducer createProducer(ClientPool.Assignment assignment);

  StockConsumer createConsumer(ClientPool.Assignment assignment, GroupLedger group);

  /** Kafka's Java clients. */
  record JavaClients(Map<String, Object> config) implements StockClientFactory {
    @Override
    public StockProducer createProducer(ClientPool.Assignment assignment) {
      return new JavaProducer(config, assignment.workload(), assignment.metrics());
    }

    @Override
    public StockConsumer createConsumer(ClientPool.Assignment assignment, GroupLedger group) {
      return new JavaConsumer(config, assignment, group);
    }
  }

  /** librdkafka's clients. */
  record LibrdkafkaClients(Librdkafka library, Map<String, Object> config)
      implements StockClientFactory {
    @Override
    public StockProducer createProducer(ClientPool.Assignment assignment) {
      return new LibrdkafkaLoadProducer(
          library, config, assignment.workload(), assignment.metrics());
    }

    @Override
    public StockConsumer createConsumer(ClientPool.Assignment assignment, GroupLedger group) {
      return new LibrdkafkaLoadConsumer(library, config, assignment, group);
    }
  }
}
