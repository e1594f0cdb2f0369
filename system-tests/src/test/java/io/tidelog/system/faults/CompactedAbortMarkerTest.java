package io.tidelog.system.faults;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import io.tidelog.system.protocol.Batches;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.StreamSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;

/**
 * A consumer that is told of an aborted transaction skips its producer's records up to the abort
 * marker. If key compaction has removed that marker, it would skip committed records too.
 */
class CompactedAbortMarkerTest {
  private static final String TOPIC = "compacted";
  private static final Map<String, String> SETTINGS =
      Map.of(
          "flush.interval.ms", "200",
          "history.poll.interval.ms", "200",
          "history.compaction.interval.ms", "200",
          "history.index.interval.ms", "200",
          "history.delete.delay.ms", "2000",
          "balancer.enabled", "false");

  @Test
  void omitsAbortedTransactionThatRemainsOnlyInTheHotCache() {
    try (var cluster = TestCluster.startCluster(2, SETTINGS);
        Admin admin = cluster.createKafkaAdmin();
        ClusterAdmin clusterAdmin = cluster.createClusterAdmin();
        var producer =
            KafkaClients.createProducer(
                cluster.getBootstrap(), Map.of("transactional.id", "writer"))) {
      Map<String, String> configs =
          Map.of(
              "cleanup.policy", "compact",
              "segment.ms", "1",
              "min.cleanable.dirty.ratio", "0.01",
              "delete.retention.ms", "1");
      getResult(
          admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1).configs(configs))).all());
      producer.initTransactions();
      clusterAdmin.movePartition(TOPIC, 0, 0, TestCluster.TIMEOUT);
      runTransaction(producer, "before the move", true);
      clusterAdmin.movePartition(TOPIC, 0, 1, TestCluster.TIMEOUT);
      runTransaction(producer, "aborted", false);
      runTransaction(producer, "committed", true);

      // Offset 0 is not in the new owner's hot cache, so the response comes from objects.
      var response = new AtomicReference<FetchResponseData.PartitionData>();
      try (var client = new WireClient(cluster.getKafkaAddress(1))) {
        TestCluster.waitUntil(
            "only the committed records and their markers remain",
            () -> {
              response.set(fetchFromStart(client));
              return listBatchOffsets(response.get()).equals(List.of(0L, 1L, 4L, 5L));
            });
      }
      assertEquals(List.of(), response.get().abortedTransactions());
    }
  }

  @Test
  void keepsDeletedKeyOutOfTheHotCacheWhileThePolicyChanges() {
    try (var cluster = TestCluster.startCluster(1, SETTINGS);
        Admin admin = cluster.createKafkaAdmin();
        ClusterAdmin clusterAdmin = cluster.createClusterAdmin();
        var producer = KafkaClients.createProducer(cluster.getBootstrap(), Map.of())) {
      var configs =
          Map.of(
              "segment.ms", "1", "min.cleanable.dirty.ratio", "0.01", "delete.retention.ms", "1");
      getResult(
          admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1).configs(configs))).all());
      getResult(producer.send(new ProducerRecord<>(TOPIC, "deleted", "value")));
      getResult(producer.send(new ProducerRecord<>(TOPIC, "deleted", null)));
      getResult(producer.send(new ProducerRecord<>(TOPIC, "kept", "value")));
      long walEpoch = clusterAdmin.fetchView().findPartition(PartitionIds.of(1, 0)).walEpoch();
      TestCluster.waitUntil(
          "the records are uploaded",
          () ->
              clusterAdmin.listWalPartitions(walEpoch).getFirst().tails().getFirst().startOffset()
                  == 3);
      var topic = new ConfigResource(ConfigResource.Type.TOPIC, TOPIC);
      KafkaClients.alterConfig(admin, topic, OpType.SET, "cleanup.policy", "compact");
      TestCluster.waitUntil("the key is removed", () -> readFirstKey(cluster).equals("kept"));

      KafkaClients.alterConfig(admin, topic, OpType.SET, "cleanup.policy", "delete");

      assertEquals("kept", readFirstKey(cluster));
    }
  }

  private static String readFirstKey(TestCluster cluster) {
    return KafkaClients.readRecords(cluster.getBootstrap(), TOPIC, 1).getFirst().key();
  }

  private static void runTransaction(
      KafkaProducer<String, String> producer, String key, boolean commit) {
    producer.beginTransaction();
    getResult(producer.send(new ProducerRecord<>(TOPIC, key, "value")));
    if (commit) {
      producer.commitTransaction();
    } else {
      producer.abortTransaction();
    }
  }

  private static FetchResponseData.PartitionData fetchFromStart(WireClient client) {
    FetchRequestData request =
        Batches.createFetchRequest(TOPIC, 0, 1)
            .setMaxWaitMs(500)
            .setMinBytes(1)
            .setIsolationLevel(IsolationLevel.READ_COMMITTED.id());
    return Batches.getOnlyResult(client.<FetchResponseData>callBroker(request, 12));
  }

  private static List<Long> listBatchOffsets(FetchResponseData.PartitionData partition) {
    return StreamSupport.stream(
            FetchResponse.recordsOrFail(partition).batches().spliterator(), false)
        .map(RecordBatch::baseOffset)
        .toList();
  }
}
