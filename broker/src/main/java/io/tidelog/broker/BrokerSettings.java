package io.tidelog.broker;

import io.tidelog.common.settings.Setting;

/** Settings of a broker's threads. */
public final class BrokerSettings {
  public static final Setting<Integer> NETWORK_THREADS =
      Setting.ofInt(
          "network.threads", 1, 1, 64, "The number of threads that serve Kafka connections.");

  private BrokerSettings() {}
}
