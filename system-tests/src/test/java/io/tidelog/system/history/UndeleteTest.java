package io.tidelog.system.history;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.metadata.protocol.HistoryQuery;
import io.tidelog.system.CommandRun;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicDeletionDisabledException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * The three deletions, made with Kafka's tools, and {@code tidelog undelete}. {@link
 * EraseDeadlineTest} follows the bytes.
 */
final class UndeleteTest {
  private static final int RECORD_COUNT = 600;
  private static final int DELETED_COUNT = 401;
  private static final String GROUP = "readers";
  private static final ConfigResource CLUSTER = new ConfigResource(ConfigResource.Type.BROKER, "");

  @RegisterExtension
  private static final HistoryCluster HISTORY =
      new HistoryCluster(Map.of("auto.create.topics.enable", "false"));

  @Test
  void undoesEachDeletionAfterARestartUntilItIsFinal(@TempDir Path directory) throws IOException {
    TopicPartition dropped = createFilledTopic("dropped");
    TopicPartition trimmed = createFilledTopic("trimmed");
    TopicPartition shortened = createFilledTopic("shortened");
    List<TopicPartition> partitions = List.of(dropped, trimmed, shortened);
    Map<TopicPartition, OffsetAndMetadata> positions =
        Map.of(
            dropped,
            new OffsetAndMetadata(10, "a"),
            trimmed,
            new OffsetAndMetadata(20, "b"),
            shortened,
            new OffsetAndMetadata(30, "c"));
    getResult(HISTORY.kafkaAdmin.alterConsumerGroupOffsets(GROUP, positions).all());
    Path plan =
        Files.writeString(
            directory.resolve("plan.json"),
            """
        {"version": 1, "partitions": [{"topic": "trimmed", "partition": 0, "offset": %d}]}"""
                .formatted(DELETED_COUNT));

    Stream.of(
            startTool("TopicCommand", "--delete --topic dropped"),
            startTool("DeleteRecordsCommand", "--offset-json-file " + plan),
            startTool("ConfigCommand", "--alter --topic shortened --add-config retention.ms=168"))
        .toList()
        .forEach(tool -> tool.assertExitCode(0));
    TestCluster.waitUntil(
        "retention has hidden every record", () -> getStartOffset(shortened) == RECORD_COUNT);
    assertEquals(Set.of(trimmed, shortened), getPositions().keySet());
    HISTORY.cluster.getCluster().stopCluster();
    HISTORY.cluster.getCluster().startCluster();

    assertFalse(getResult(HISTORY.kafkaAdmin.listTopics().names()).contains("dropped"));
    assertEquals(DELETED_COUNT, getStartOffset(trimmed));
    assertEquals(RECORD_COUNT, getStartOffset(shortened));
    String listing = runUndelete(0).getOutput();
    Stream.of(
            "the topic, with 1 partitions",
            "401 offsets, by DeleteRecords",
            "600 offsets, by a retention shortened from retention.ms=604800000")
        .forEach(text -> assertTrue(listing.contains(text), listing));
    partitions.stream()
        .map(partition -> CommandRun.startCommand(Map.of(), createArguments(partition.topic())))
        .toList()
        .forEach(command -> command.assertExitCode(0));
    TestCluster.waitUntil("the group has its positions", () -> getPositions().equals(positions));
    for (TopicPartition partition : partitions) {
      HISTORY.produceRecords(partition, RECORD_COUNT, RECORD_COUNT + 1, System.currentTimeMillis());
      HISTORY.waitForUpload(partition);
    }
    partitions.forEach(
        partition ->
            HistoryCluster.assertRecords(0, RECORD_COUNT + 1, HISTORY.readRecords(partition, 0)));

    List<Long> partitionIds = partitions.stream().map(HISTORY::getPartitionId).toList();
    getResult(HISTORY.kafkaAdmin.deleteTopics(List.of("dropped")).all());
    KafkaClients.deleteRecords(HISTORY.kafkaAdmin, trimmed, RECORD_COUNT + 1);
    setConfig(new ConfigResource(ConfigResource.Type.TOPIC, "shortened"), "retention.ms", "168");
    TestCluster.waitUntil(
        "retention has hidden every record", () -> getStartOffset(shortened) == RECORD_COUNT + 1);
    partitionIds.forEach(
        partitionId -> assertFalse(HISTORY.findDataObjects(partitionId).isEmpty()));
    runUndelete(0, "trimmed", "--purge");
    runUndelete(1, "trimmed").assertErrorContains("has no deletion that can be undone");
    startTool(
            "ConfigCommand",
            "--alter --entity-type brokers --entity-default --add-config undelete.grace.ms=1000")
        .assertExitCode(0);
    TestCluster.waitUntil(
        "the index has no deleted record",
        () ->
            Set.of(0L)
                .containsAll(
                    HISTORY
                        .clusterAdmin
                        .runQuery(new HistoryQuery.DescribeSizes(partitionIds))
                        .sizeBytesByPartitionId()
                        .values()));
    assertEquals(Set.of(trimmed, shortened), getPositions().keySet());
    runUndelete(1, "dropped").assertErrorContains("has no deletion that can be undone");
    setConfig(CLUSTER, "undelete.grace.ms", "3600000");
  }

  @Test
  void keepsTransactionsAndPositionsApartFromANewTopicOfTheSameName() {
    TopicPartition orders = HISTORY.createTopic("orders", Map.of());
    var idle = HISTORY.createProducer(Map.of());
    assertEquals(1, idle.partitionsFor("orders").size());
    try (var committing = createTransactionalProducer("committing");
        var aborting = createTransactionalProducer("aborting")) {
      sendInTransaction(aborting, "aborted before");
      aborting.abortTransaction();
      sendInTransaction(committing, "committed after");
      sendInTransaction(aborting, "aborted after");
      commitPosition(orders, 3);
      getResult(HISTORY.kafkaAdmin.deleteTopics(List.of("orders")).all());
      committing.commitTransaction();
      aborting.abortTransaction();
    }
    HISTORY.createTopic("orders", Map.of());
    assertEquals(Map.of(), getPositions("buyers"));
    commitPosition(orders, 0);

    // The idle producer still knows the id of the deleted topic.
    getResult(idle.send(new ProducerRecord<>("orders", "new")));
    idle.close();
    assertEquals(1, HISTORY.findOffset(orders, OffsetSpec.latest()));
    String deletionId = runUndelete(0).getOutput().replaceFirst("(?sm).*^orders +(\\d+).*", "$1");

    runUndelete(1, "orders").assertErrorContains("--id " + deletionId);
    getResult(HISTORY.kafkaAdmin.deleteTopics(List.of("orders")).all());
    runUndelete(0, "orders", "--id", deletionId);

    TestCluster.waitUntil(
        "the restored topic has its position",
        () -> getPositions("buyers").equals(Map.of(orders, new OffsetAndMetadata(3))));
    assertEquals(
        List.of("committed after"),
        HISTORY.readRecords(orders, 0).stream().map(ConsumerRecord::value).toList());
  }

  @Test
  void listsADeletionOfRecordsThatAreAlreadyHidden() {
    TopicPartition partition = createFilledTopic("overlapping");
    KafkaClients.deleteRecords(HISTORY.kafkaAdmin, partition, RECORD_COUNT);

    KafkaClients.deleteRecords(HISTORY.kafkaAdmin, partition, DELETED_COUNT);

    assertEquals(RECORD_COUNT, getStartOffset(partition));
    runUndelete(1, "overlapping").assertErrorContains("has 2 deletions");
  }

  @Test
  void refusesAGracePeriodThatTheEraseDeadlineWouldShorten() {
    var update =
        new AlterConfigOp(
            new ConfigEntry("undelete.grace.ms", "21600001"), AlterConfigOp.OpType.SET);

    var failure =
        assertThrows(
            ExecutionException.class,
            HISTORY.kafkaAdmin.incrementalAlterConfigs(Map.of(CLUSTER, List.of(update))).all()
                ::get);

    assertTrue(failure.getMessage().contains("history.erase.deadline.ms"), failure::getMessage);
  }

  @Test
  void refusesDeletionsWhileTheyAreDisabled() {
    HISTORY.createTopic("protected", Map.of());
    setConfig(CLUSTER, "delete.topic.enable", "false");

    var failure =
        assertThrows(
            ExecutionException.class,
            HISTORY.kafkaAdmin.deleteTopics(List.of("protected")).all()::get);

    assertInstanceOf(TopicDeletionDisabledException.class, failure.getCause());
    setConfig(CLUSTER, "delete.topic.enable", "true");
    getResult(HISTORY.kafkaAdmin.deleteTopics(List.of("protected")).all());
  }

  private static TopicPartition createFilledTopic(String name) {
    TopicPartition partition = HISTORY.createTopic(name, Map.of());
    HISTORY.produceRecords(partition, 0, RECORD_COUNT, System.currentTimeMillis() - 60_000);
    return partition;
  }

  private static KafkaProducer<String, String> createTransactionalProducer(String transactionalId) {
    var producer = HISTORY.createProducer(Map.of("transactional.id", transactionalId));
    producer.initTransactions();
    return producer;
  }

  private static void sendInTransaction(KafkaProducer<String, String> producer, String value) {
    producer.beginTransaction();
    getResult(producer.send(new ProducerRecord<>("orders", value)));
  }

  private static void commitPosition(TopicPartition partition, long offset) {
    getResult(
        HISTORY
            .kafkaAdmin
            .alterConsumerGroupOffsets("buyers", Map.of(partition, new OffsetAndMetadata(offset)))
            .all());
  }

  private static Map<TopicPartition, OffsetAndMetadata> getPositions() {
    return getPositions(GROUP);
  }

  private static Map<TopicPartition, OffsetAndMetadata> getPositions(String groupId) {
    return getResult(
        HISTORY.kafkaAdmin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata());
  }

  private static long getStartOffset(TopicPartition partition) {
    return HISTORY.findOffset(partition, OffsetSpec.earliest());
  }

  private static void setConfig(ConfigResource resource, String key, String value) {
    KafkaClients.alterConfig(HISTORY.kafkaAdmin, resource, AlterConfigOp.OpType.SET, key, value);
  }

  private static CommandRun startTool(String className, String arguments) {
    return KafkaClients.startTool(HISTORY.cluster.getBootstrap(), className, arguments);
  }

  @CanIgnoreReturnValue
  private static CommandRun runUndelete(int expectedExitCode, Object... arguments) {
    return CommandRun.runCommand(expectedExitCode, createArguments(arguments));
  }

  private static Object[] createArguments(Object... arguments) {
    return Stream.concat(
            Stream.of("undelete", "--dir", HISTORY.cluster.getDirectory()), Stream.of(arguments))
        .toArray();
  }
}
