package io.tidelog.tools.bench.control;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.tools.client.KafkaConnection;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Times full Metadata requests that many connections send at once, as after a move. Parsing every
 * response would saturate the client, so each broker's is parsed once and the others must have the
 * same size.
 */
final class MetadataScenario {
  private static final short VERSION = 12;
  private static final int ROUND_COUNT = 3;
  private static final int READER_COUNT = 8;
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private MetadataScenario() {}

  static void measureRefreshes(ControlRun run) {
    List<Node> brokers = run.cluster().listBrokers();
    List<KafkaConnection> connections = new ArrayList<>();
    try {
      for (int index = 0; index < run.options().metadataClientCount; index++) {
        Node broker = brokers.get(index % brokers.size());
        connections.add(new KafkaConnection(broker.host(), broker.port(), TIMEOUT));
        // Without a name, the response would list a home as every leader.
        connections
            .getLast()
            .callBroker(
                new ApiVersionsRequestData()
                    .setClientSoftwareName("tidelog-bench")
                    .setClientSoftwareVersion("1"),
                ApiKeys.API_VERSIONS.latestVersion());
      }
      int[] sizesBytes =
          connections.stream()
              .limit(brokers.size())
              .mapToInt(connection -> verifyResponse(run, connection))
              .toArray();
      for (int round = 1; round <= ROUND_COUNT; round++) {
        run.measureStep(
            "Full Metadata on all connections, round " + round,
            () -> {
              connections.forEach(MetadataScenario::sendRequest);
              ControlRun.runConcurrently(
                  READER_COUNT, reader -> receiveResponses(connections, reader, sizesBytes));
            });
      }
    } catch (UncheckedIOException e) {
      throw new OperationException("A Metadata connection failed: " + e, e);
    } finally {
      connections.forEach(KafkaConnection::close);
    }
  }

  /**
   * Verifies that one response has every partition of the run, and returns the size of the next.
   */
  private static int verifyResponse(ControlRun run, KafkaConnection connection) {
    sendRequest(connection);
    var response = (MetadataResponseData) connection.receiveResponse();
    ControlRun.verifyResult(
        "count of partitions with a leader",
        (long) run.options().partitionCount,
        response.topics().stream()
            .filter(topic -> topic.name().startsWith(run.prefix() + "-0"))
            .flatMap(topic -> topic.partitions().stream())
            .filter(partition -> partition.leaderId() >= 0)
            .count());
    sendRequest(connection);
    return connection.skipResponse();
  }

  private static void sendRequest(KafkaConnection connection) {
    connection.sendRequest(new MetadataRequestData().setTopics(null), VERSION);
  }

  private static void receiveResponses(
      List<KafkaConnection> connections, int reader, int[] sizesBytes) {
    for (int index = reader; index < connections.size(); index += READER_COUNT) {
      ControlRun.verifyResult(
          "Metadata size",
          sizesBytes[index % sizesBytes.length],
          connections.get(index).skipResponse());
    }
  }
}
