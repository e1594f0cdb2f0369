package io.tidelog.broker.network;

import io.tidelog.common.settings.Setting;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.server.util.Csv;

/** Settings of the Kafka listener. */
public final class ListenerSettings {
  public static final Setting<Integer> KAFKA_PORT =
      Setting.ofInt("kafka.port", 9092, 0, 65535, "The port for Kafka clients.");
  public static final Setting<Integer> BOOTSTRAP_PORT =
      Setting.ofInt(
          "kafka.bootstrap.port",
          0,
          0,
          65535,
          "A second port for Kafka clients that the brokers of one host share, so that it outlives each of them. It is never advertised; 0 disables it.");
  public static final Setting<Integer> MAX_CONNECTIONS =
      Setting.ofInt(
          "kafka.max.connections",
          0,
          0,
          1_000_000,
          "The most client connections that a broker keeps; 0 means one per 16 KiB of heap, within the limit of open files. At the limit, a new connection replaces one of the address that has the most.");
  public static final Setting<Integer> MAX_CONNECTIONS_PER_ADDRESS =
      Setting.ofInt(
          "kafka.max.connections.per.ip",
          Integer.MAX_VALUE,
          0,
          Integer.MAX_VALUE,
          "The most client connections that a broker accepts from one address.");
  public static final Setting<Map<InetAddress, Integer>> MAX_CONNECTIONS_PER_ADDRESS_OVERRIDES =
      Setting.of(
          "kafka.max.connections.per.ip.overrides",
          "",
          "Exceptions to kafka.max.connections.per.ip, as ADDRESS:COUNT separated by commas.",
          ListenerSettings::parseAddressLimits);
  public static final Setting<Integer> MAX_CONNECTION_RATE =
      Setting.ofInt(
          "kafka.max.connection.creation.rate",
          Integer.MAX_VALUE,
          1,
          Integer.MAX_VALUE,
          "The most new client connections per second on a broker. Further ones wait for up to 8 s, or are closed.");
  public static final Setting<Long> IDLE_TIMEOUT_MS =
      Setting.ofLong(
          "kafka.idle.timeout.ms",
          600_000,
          1000,
          Integer.MAX_VALUE,
          "How long a client connection may transfer nothing before it is closed.");
  public static final Setting<Integer> REQUEST_MAX_BYTES =
      Setting.ofInt(
          "kafka.request.max.bytes",
          100 << 20,
          1024,
          200 << 20,
          "The size of the largest request. A larger one closes its connection.");
  public static final Setting<Integer> REQUEST_MAX_FIELDS =
      Setting.ofInt(
          "kafka.request.max.fields",
          1 << 18,
          1024,
          Integer.MAX_VALUE,
          "The most fields in a request other than Produce and Fetch, which bounds its heap memory. A larger one closes its connection. An OffsetCommit has 5 per partition.");
  public static final Setting<Long> REQUEST_MEMORY_BYTES =
      Setting.ofLong(
          "kafka.request.memory.bytes",
          128L << 20,
          1 << 20,
          1L << 40,
          "The memory for incomplete and waiting requests of all connections. When it is exhausted, large requests are read one at a time.");
  public static final Setting<Long> RESPONSE_MEMORY_BYTES =
      Setting.ofLong(
          "kafka.response.memory.bytes",
          256L << 20,
          1 << 20,
          1L << 40,
          "The memory for unsent responses of all connections. Once half is used, a Fetch response has what its client reads in 100 ms, and a larger batch waits for memory. Reads of objects and reads of WALs may each hold as much again.");
  public static final Setting<Integer> DECOMPRESSED_MAX_BYTES =
      Setting.ofInt(
          "produce.decompressed.max.bytes",
          256 << 20,
          1 << 20,
          Integer.MAX_VALUE,
          "The most bytes to which the batches of one Produce request may decompress.");
  public static final Setting<Integer> FETCH_MAX_BYTES =
      Setting.ofInt(
          "fetch.max.bytes",
          8 << 20,
          1024,
          128 << 20,
          "The most record bytes in one Fetch response, unless its first batch is larger.");
  public static final Setting<Integer> NETWORK_THREADS =
      Setting.ofInt(
          "network.threads",
          8,
          1,
          64,
          "The most threads that serve Kafka connections, limited to the number of cores. The broker uses as few as its load needs.");
  public static final Setting<Integer> PACING_MAX_MS =
      Setting.ofInt(
          "network.pacing.max.ms",
          5,
          0,
          100,
          "The interval at which a busy broker reads its clients. It adds up to one interval to an acknowledgement, and up to four more or about 20 ms, whichever is less, to a delivery. Each further ms saves about 3% of the CPU, and adds 0.8 ms to the p99; 0 disables pacing.");
  public static final Setting<Integer> PAUSE_MAX_MS =
      Setting.ofInt(
          "partition.pause.max.ms",
          2000,
          0,
          30_000,
          "How long requests wait for a partition that is moving before they get a retriable error.");

  private ListenerSettings() {}

  private static Map<InetAddress, Integer> parseAddressLimits(String text) {
    Map<InetAddress, Integer> limits = new HashMap<>();
    for (String entry : Csv.parseCsvList(text)) {
      int separatorIndex = entry.lastIndexOf(':');
      if (separatorIndex < 0) {
        throw new IllegalArgumentException("expected ADDRESS:COUNT");
      }
      limits.put(
          InetAddress.ofLiteral(entry.substring(0, separatorIndex).strip()),
          Integer.parseInt(entry.substring(separatorIndex + 1).strip()));
    }
    return limits;
  }
}
