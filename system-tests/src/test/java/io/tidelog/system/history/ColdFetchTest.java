package io.tidelog.system.history;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import io.tidelog.system.protocol.Batches;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Fetch requests whose partitions are all in objects. */
final class ColdFetchTest {
  private static final String DELIVERED_BYTES = "tidelog_history_delivered_bytes_total";

  @RegisterExtension
  private static final HistoryCluster HISTORY =
      new HistoryCluster(Map.of("balancer.enabled", "false"));

  @Test
  void waitsForMinBytesOfColdRecords() {
    TopicPartition partition = HISTORY.createTopic("backlog", Map.of());
    HISTORY.produceRecords(partition, 0, 300, System.currentTimeMillis());
    HISTORY.evictFromHotCache(partition);
    HISTORY.produceRecords(partition, 300, 1200, System.currentTimeMillis());

    var request =
        Batches.createFetchRequest("backlog", 0, 1).setMinBytes(800_000).setMaxWaitMs(20_000);
    try (var client =
        new WireClient(HISTORY.cluster.getKafkaAddress(HISTORY.getOwnerId(partition)))) {
      int sizeBytes =
          Batches.getOnlyResult(client.<FetchResponseData>callBroker(request, 12))
              .records()
              .sizeInBytes();

      assertTrue(sizeBytes >= request.minBytes(), "sizeBytes=" + sizeBytes);
    }
  }

  @Test
  void sendsLargeResponsesOfALaggingConsumerOnABulkLoop() {
    TopicPartition partition = HISTORY.createTopic("bulk", Map.of());
    HISTORY.produceRecords(partition, 0, 2500, System.currentTimeMillis());
    int ownerId = HISTORY.getOwnerId(partition);
    long switchCount = countBulkLoopSwitches(ownerId);

    var request =
        Batches.createFetchRequest("bulk", 0, 1).setMinBytes(800_000).setMaxWaitMs(20_000);
    try (var client = new WireClient(HISTORY.cluster.getKafkaAddress(ownerId))) {
      var result = Batches.getOnlyResult(client.<FetchResponseData>callBroker(request, 12));

      assertTrue(result.records().sizeInBytes() >= request.minBytes());
      TestCluster.waitUntil(
          "a bulk loop has run", () -> countBulkLoopSwitches(ownerId) > switchCount);
    }
  }

  @Test
  void readsTheNextColdRecordsBeforeTheNextRequest() {
    TopicPartition partition = HISTORY.createTopic("pipelined", Map.of());
    HISTORY.produceRecords(partition, 0, 600, System.currentTimeMillis());
    HISTORY.evictFromHotCache(partition);
    long deliveredBytes = HISTORY.sumMetric(DELIVERED_BYTES);

    var request =
        Batches.createFetchRequest("pipelined", 0, 1).setMinBytes(100_000).setMaxWaitMs(20_000);
    var position =
        request.topics().getFirst().partitions().getFirst().setPartitionMaxBytes(200_000);
    try (var client =
        new WireClient(HISTORY.cluster.getKafkaAddress(HISTORY.getOwnerId(partition)))) {
      var first = Batches.getOnlyResult(client.<FetchResponseData>callBroker(request, 12));
      TestCluster.waitUntil(
          "the broker has read beyond the first response",
          () ->
              HISTORY.sumMetric(DELIVERED_BYTES) - deliveredBytes > first.records().sizeInBytes());

      // The client continues, repeats an offset, and seeks.
      int nextOffset = Batches.readValues(first).size();
      for (long offset : List.of(nextOffset, nextOffset, 0, 2 * nextOffset)) {
        position.setFetchOffset(offset);
        var result = Batches.getOnlyResult(client.<FetchResponseData>callBroker(request, 12));
        var batch = ((MemoryRecords) result.records()).batches().iterator().next();
        assertTrue(
            batch.baseOffset() <= offset && offset <= batch.lastOffset(), "offset=" + offset);
      }
    }
  }

  /** Each attempt has a new connection, which like an expired result has no finished read. */
  @Test
  void servesAColdPartitionBesideAHotOneInTheFirstResponseToASlowClient() {
    TopicPartition cold = HISTORY.createTopic("cold", Map.of());
    TopicPartition hot = HISTORY.createTopic("hot", Map.of());
    HISTORY.produceRecords(cold, 0, 10, System.currentTimeMillis());
    HISTORY.evictFromHotCache(cold);
    if (HISTORY.getOwnerId(hot) != HISTORY.getOwnerId(cold)) {
      HISTORY.moveToOtherBroker(hot);
    }
    HISTORY.produceRecords(hot, 0, 10, System.currentTimeMillis());
    var hotRequest = Batches.createFetchRequest("hot", 0, 1).setMinBytes(1).setMaxWaitMs(20_000);
    var request = hotRequest.duplicate();
    request.topics().add(Batches.createFetchRequest("cold", 0, 1).topics().getFirst());

    TestCluster.waitUntil(
        "a response has both partitions",
        () -> {
          try (var client =
              new WireClient(HISTORY.cluster.getKafkaAddress(HISTORY.getOwnerId(cold)))) {
            var _ = client.<FetchResponseData>callBroker(hotRequest, 12);
            Utils.sleep(1200);
            return client.<FetchResponseData>callBroker(request, 12).responses().stream()
                .noneMatch(topic -> Batches.readValues(topic.partitions().getFirst()).isEmpty());
          }
        });
  }

  @Test
  void servesEveryColdPartitionOfAClientWithoutASession() {
    KafkaClients.getResult(
        HISTORY.kafkaAdmin.createTopics(List.of(new NewTopic("lagging", 16, (short) 1))).all());
    List<TopicPartition> partitions =
        IntStream.range(0, 16).mapToObj(index -> new TopicPartition("lagging", index)).toList();
    partitions.stream()
        .filter(partition -> HISTORY.getOwnerId(partition) == 0)
        .forEach(HISTORY::moveToOtherBroker);
    partitions.forEach(
        partition -> HISTORY.produceRecords(partition, 0, 40, System.currentTimeMillis()));
    partitions.forEach(HISTORY::evictFromHotCache);
    long coldBytes = HISTORY.sumMetric("tidelog_fetch_cold_bytes_total");

    // The offsets never advance, so every partition keeps lagging.
    var request =
        Batches.createFetchRequest("lagging", 0, 16)
            .setMaxBytes(25_000)
            .setMinBytes(1)
            .setMaxWaitMs(500);
    Set<Integer> servedIndexes = new HashSet<>();
    try (var client =
        new WireClient(HISTORY.clusterAdmin.fetchView().brokers().get(0).kafkaAddress())) {
      TestCluster.waitUntil(
          "every partition has returned records",
          () -> {
            client.<FetchResponseData>callBroker(request, 12).responses().stream()
                .flatMap(topic -> topic.partitions().stream())
                .filter(partition -> !Batches.readValues(partition).isEmpty())
                .forEach(partition -> servedIndexes.add(partition.partitionIndex()));
            return servedIndexes.size() == 16;
          });
    }

    assertTrue(HISTORY.sumMetric("tidelog_fetch_cold_bytes_total") - coldBytes >= 16 * 1024);
  }

  /** A bulk loop without connections never wakes up. */
  private static long countBulkLoopSwitches(int brokerId) {
    long switchCount = 0;
    try (var threads =
        Files.newDirectoryStream(
            Path.of("/proc/" + HISTORY.cluster.getBroker(brokerId).getPid() + "/task"))) {
      for (Path thread : threads) {
        List<String> lines;
        try {
          lines = Files.readAllLines(thread.resolve("status"));
        } catch (IOException _) {
          continue; // The thread has ended.
        }
        if (lines.getFirst().contains("network-bulk")) {
          switchCount +=
              lines.stream()
                  .filter(line -> line.contains("ctxt_switches"))
                  .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")))
                  .sum();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return switchCount;
  }
}
