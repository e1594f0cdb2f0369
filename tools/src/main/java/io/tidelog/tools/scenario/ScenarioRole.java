package io.tidelog.tools.scenario;

import java.util.List;
import java.util.Locale;

/** The jobs of the scenario, which may run on different machines. */
public enum ScenarioRole {
  /** Creates the topics and ends. */
  TOPICS,
  /** Samples the cluster, reassigns partitions and drains brokers. */
  OPERATOR,
  /** One of the protocol-level generators that carry most of the bytes. */
  LIGHT,
  /** One of the generators that read history. */
  REPLAY,
  JAVA,
  LIBRDKAFKA;

  /** Returns the parts that produce records. */
  static List<ScenarioRole> listWriters() {
    return List.of(LIGHT, JAVA, LIBRDKAFKA);
  }

  /** Returns the parts that run the load generator. */
  static List<ScenarioRole> listLoads() {
    return List.of(JAVA, LIBRDKAFKA, LIGHT, REPLAY);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
