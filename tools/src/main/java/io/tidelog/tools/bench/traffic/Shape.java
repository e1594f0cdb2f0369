package io.tidelog.tools.bench.traffic;

import java.util.Locale;
import java.util.Optional;

/** The traffic shapes of the benchmark. */
public enum Shape {
  /** Many partitions and few producers, so that nearly every batch holds one record. */
  FLEET(333, 8, 1024, 1024, 16 << 10, 5),
  /** Many connections, with one record per request. */
  GATEWAY(333, 0, 200, 5000, 0, 0),
  /** {@link #GATEWAY}, read by 900 consumers per broker. */
  FANOUT(333, 0, 200, 5000, 0, 0),
  /** {@link #FANOUT} on a quarter of the brokers, which have 2,700 consumers each. */
  TROUGH(1333, 0, 200, 5000, 0, 0),
  /** Few partitions and large batches. */
  BULK(16, 1, 1024, 1024, 256 << 10, 5);

  private static final int GATEWAY_PRODUCER_COUNT = 1000;

  /** 1,500 topics have 40,000 partitions. */
  private static final double PARTITIONS_PER_TOPIC = 40_000.0 / 1500;

  private final int partitionsPerBroker;
  private final int producersPerBroker;
  private final int minRecordBytes;
  private final int maxRecordBytes;
  private final int batchBytes;
  private final int lingerMs;

  Shape(
      int partitionsPerBroker,
      int producersPerBroker,
      int minRecordBytes,
      int maxRecordBytes,
      int batchBytes,
      int lingerMs) {
    this.partitionsPerBroker = partitionsPerBroker;
    this.producersPerBroker = producersPerBroker;
    this.minRecordBytes = minRecordBytes;
    this.maxRecordBytes = maxRecordBytes;
    this.batchBytes = batchBytes;
    this.lingerMs = lingerMs;
  }

  public int getPartitionCount(int brokerCount) {
    return partitionsPerBroker * brokerCount;
  }

  public int getTopicCount(int partitionCount) {
    return this == BULK ? 1 : (int) Math.ceil(partitionCount / PARTITIONS_PER_TOPIC);
  }

  /** Each producer connects to every broker. */
  public int getProducerCount(int brokerCount) {
    return hasGatewayProducers() ? GATEWAY_PRODUCER_COUNT : producersPerBroker * brokerCount;
  }

  /** Returns whether the shape has more producers than Kafka's own clients can run in a process. */
  public boolean hasGatewayProducers() {
    return producersPerBroker == 0;
  }

  /**
   * Returns the consumers of one group on each broker, over all processes, if the shape fixes it.
   */
  public Optional<Integer> getConsumerCount() {
    return switch (this) {
      case FANOUT -> Optional.of(300);
      case TROUGH -> Optional.of(900);
      case FLEET, GATEWAY, BULK -> Optional.empty();
    };
  }

  public RecordSizes getRecordSizes() {
    return new RecordSizes(minRecordBytes, maxRecordBytes);
  }

  /** Returns the producer's {@code batch.size}; 0 means one record per request. */
  public int getBatchBytes() {
    return batchBytes;
  }

  public int getLingerMs() {
    return lingerMs;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
