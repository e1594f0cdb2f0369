package io.tidelog.system.upgrade;

import static io.tidelog.system.KafkaClients.createConsumer;
import static io.tidelog.system.KafkaClients.createProducer;
import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.KafkaClients.pollRecords;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.metadata.model.TopicLink;
import io.tidelog.system.CommandRun;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import io.tidelog.system.protocol.differential.ReferenceKafka;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The steps of docs/guides/migration.md, with Apache Kafka as the source. */
class MigrationTest {
  private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
  private static final String RECREATED = "recreated";
  private static final String GROUP = "billing";

  @AutoClose private ReferenceKafka kafka;
  @AutoClose private TestCluster cluster;
  @AutoClose private Admin kafkaAdmin;
  @AutoClose private Admin tidelogAdmin;
  private int producedCount;
  private int consumedCount;

  @Test
  void applicationsMoveReturnAndMoveAgainWithoutALostOrRepeatedRecord(@TempDir Path directory)
      throws IOException {
    ReferenceKafka.requireInstallation();
    var clusterStart =
        CompletableFuture.runAsync(
            () ->
                cluster =
                    TestCluster.startCluster(
                        2,
                        Map.of(
                            "group.initial.rebalance.delay.ms",
                            "0",
                            "kafka.acl.mode",
                            "on",
                            "kafka.acl.allow.if.none",
                            "true")));
    try {
      kafka = new ReferenceKafka(directory);
    } finally {
      clusterStart.join();
    }
    kafkaAdmin = Admin.create(Map.of("bootstrap.servers", kafka.getBootstrap()));
    tidelogAdmin = cluster.createKafkaAdmin();
    getResult(
        kafkaAdmin
            .createTopics(
                List.of(
                    new NewTopic(RECREATED, 1, (short) 1),
                    new NewTopic("orders", 1, (short) 1)
                        .configs(Map.of("retention.ms", "86400000"))))
            .all());
    produceRecords(kafka.getBootstrap());
    runLink(0, "create", "--source", kafka.getBootstrap());
    verifyThatAClientDoesNotTakeANewTopicsName();
    getResult(kafkaAdmin.deleteTopics(List.of(RECREATED)).all());
    getResult(kafkaAdmin.createTopics(List.of(new NewTopic(RECREATED, 1, (short) 1))).all());
    verifyLaterChanges();
    verifyThatARecreatedTopicFailsUntilItsDeletion();
    verifyThatARewindIsCopied();

    consumeRecords(kafka.getBootstrap());
    consumeRecords(cluster.getBootstrap());
    produceRecords(cluster.getBootstrap());
    consumeRecords(cluster.getBootstrap());
    runLink(0, "rollback");
    assertEquals(new OffsetAndMetadata(consumedCount, "metadata"), getPosition(kafkaAdmin));
    consumeRecords(kafka.getBootstrap());
    assertEquals(new OffsetAndMetadata(consumedCount, "metadata"), getPosition(tidelogAdmin));

    verifyThatAnOwnPositionStays();
    verifyThatAGroupIsDeletedOnTheSourceFirst();
    refusePromotionDuringATransaction();
    runLink(0, "promote");
    consumeRecords(kafka.getBootstrap());
    produceRecords(cluster.getBootstrap());
    while (consumedCount < producedCount) {
      consumeRecords(cluster.getBootstrap());
    }
    verifyAlertAfterALateWrite();
  }

  private void verifyThatAClientDoesNotTakeANewTopicsName() {
    try (var producer = createProducer(cluster.getBootstrap(), Map.of())) {
      assertEquals(1, producer.partitionsFor("local").size());
      getResult(kafkaAdmin.createTopics(List.of(new NewTopic("payments", 3, (short) 1))).all());
      try (var consumer = createConsumer(kafka.getBootstrap(), Map.of())) {
        TestCluster.waitUntil(
            "Kafka's broker has the topic", () -> !consumer.partitionsFor("payments").isEmpty());
      }
      assertEquals(3, producer.partitionsFor("payments").size());
    }
  }

  private void verifyLaterChanges() {
    var acl =
        new AclBinding(
            new ResourcePattern(ResourceType.GROUP, "audit", PatternType.PREFIXED),
            new AccessControlEntry("User:alice", "*", AclOperation.READ, AclPermissionType.ALLOW));
    var entity = new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, "alice"));
    getResult(kafkaAdmin.createAcls(List.of(acl)).all());
    getResult(
        kafkaAdmin
            .alterClientQuotas(
                List.of(
                    new ClientQuotaAlteration(
                        entity, List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 1e6)))))
            .all());
    getResult(kafkaAdmin.createPartitions(Map.of("orders", NewPartitions.increaseTo(2))).all());
    KafkaClients.deleteRecords(kafkaAdmin, ORDERS, 10);
    consumedCount = 10;

    TestCluster.waitUntil(
        "the changes are copied",
        () -> {
          try (var consumer = createConsumer(cluster.getBootstrap(), Map.of())) {
            return consumer.partitionsFor("orders").size() == 2
                && consumer.beginningOffsets(List.of(ORDERS)).get(ORDERS) == 10
                && getResult(tidelogAdmin.describeAcls(AclBindingFilter.ANY).values()).contains(acl)
                && getResult(tidelogAdmin.describeClientQuotas(ClientQuotaFilter.all()).entities())
                    .equals(Map.of(entity, Map.of("producer_byte_rate", 1e6)));
          }
        });
    assertEquals(getTopicId(kafkaAdmin, "orders"), getTopicId(tidelogAdmin, "orders"));
    try (var admin = cluster.createClusterAdmin()) {
      // The second is a default of Kafka's broker.
      assertEquals(
          Map.of("retention.ms", "86400000", "segment.index.bytes", "65536"),
          admin.fetchView().topicsByName().get("orders").configs());
    }
  }

  private void verifyThatARecreatedTopicFailsUntilItsDeletion() {
    try (var admin = cluster.createClusterAdmin()) {
      TestCluster.waitUntil(
          "the re-created topic has failed",
          () ->
              admin.fetchView().topicsByName().get(RECREATED).link().state()
                  == TopicLink.State.FAILED);
    }
    runLink(1, "promote").assertErrorContains(RECREATED);
    getResult(tidelogAdmin.deleteTopics(List.of(RECREATED)).all());
    Uuid topicId = getTopicId(kafkaAdmin, RECREATED);
    TestCluster.waitUntil(
        "the new topic is copied",
        () ->
            getResult(tidelogAdmin.listTopics().listings()).stream()
                .anyMatch(topic -> topic.topicId().equals(topicId)));
  }

  private void verifyThatARewindIsCopied() {
    for (long offset : List.of(25, 12)) {
      var positions = Map.of(ORDERS, new OffsetAndMetadata(offset));
      getResult(kafkaAdmin.alterConsumerGroupOffsets("rewound", positions).all());
      TestCluster.waitUntil(
          "the group is at offset " + offset,
          () ->
              positions.equals(
                  getResult(
                      tidelogAdmin
                          .listConsumerGroupOffsets("rewound")
                          .partitionsToOffsetAndMetadata())));
    }
  }

  private void verifyThatAGroupIsDeletedOnTheSourceFirst() {
    var positions = Map.of(ORDERS, new OffsetAndMetadata(3));
    getResult(kafkaAdmin.alterConsumerGroupOffsets("retired", positions).all());
    for (String groupId : List.of("retired", "local")) {
      getResult(tidelogAdmin.alterConsumerGroupOffsets(groupId, positions).all());
    }
    var deletions = tidelogAdmin.deleteConsumerGroups(List.of("retired", "local")).deletedGroups();
    getResult(deletions.get("local"));
    for (var refused :
        List.of(
            deletions.get("retired"),
            tidelogAdmin.deleteConsumerGroupOffsets("retired", positions.keySet()).all())) {
      assertInstanceOf(
          PolicyViolationException.class,
          assertThrows(ExecutionException.class, refused::get).getCause());
    }
    getResult(kafkaAdmin.deleteConsumerGroups(List.of("retired")).all());
    getResult(tidelogAdmin.deleteConsumerGroups(List.of("retired")).all());
    assertEquals(
        Map.of(),
        getResult(
            tidelogAdmin.listConsumerGroupOffsets("retired").partitionsToOffsetAndMetadata()));
  }

  private void verifyThatAnOwnPositionStays() {
    getResult(
        tidelogAdmin
            .alterConsumerGroupOffsets("replay", Map.of(ORDERS, new OffsetAndMetadata(15)))
            .all());
    getResult(
        kafkaAdmin
            .alterConsumerGroupOffsets("replay", Map.of(ORDERS, new OffsetAndMetadata(20)))
            .all());
    TestCluster.waitUntil(
        "the status names the group",
        () ->
            runLink(0, "status")
                .getOutput()
                .contains("Group replay: It keeps what it has committed here in orders-0"));
    assertEquals(
        15,
        getResult(tidelogAdmin.listConsumerGroupOffsets("replay").partitionsToOffsetAndMetadata())
            .get(ORDERS)
            .offset());
  }

  private void refusePromotionDuringATransaction() {
    try (var producer = createProducer(kafka.getBootstrap(), Map.of("transactional.id", "payer"))) {
      producer.initTransactions();
      producer.beginTransaction();
      getResult(producer.send(new ProducerRecord<>("payments", 0, "key", "payment")));
      runLink(1, "promote").assertErrorContains("open transaction in payments-0");
      producer.commitTransaction();
    }
    // The marker follows the commit's response.
    try (var consumer =
        createConsumer(kafka.getBootstrap(), Map.of("isolation.level", "read_committed"))) {
      var payments = new TopicPartition("payments", 0);
      TestCluster.waitUntil(
          "the transaction has ended",
          () -> consumer.endOffsets(List.of(payments)).get(payments) == 2);
    }
  }

  private void verifyAlertAfterALateWrite() throws IOException {
    try (var producer = createProducer(kafka.getBootstrap(), Map.of())) {
      getResult(producer.send(new ProducerRecord<>("payments", 0, "key", "late".repeat(25))));
    }
    JsonNode status = new ObjectMapper().readTree(runLink(0, "status", "--json").getOutput());
    assertEquals(
        List.of("PROMOTED", "0", "1"),
        Stream.of("state", "lagRecords", "strandedRecords")
            .map(field -> status.get(field).asText())
            .toList());
    String problems =
        CommandRun.runCommand(1, "status", "--check", "--dir", cluster.getDirectory()).toString();
    assertTrue(
        problems.contains("The source of link kafka has 1 records from after the promotion"),
        problems);
    runLink(0, "delete");
    assertEquals(1, KafkaClients.readRecords(cluster.getBootstrap(), "payments", 1).size());
  }

  /** Each record's value is its expected offset. */
  private void produceRecords(String bootstrap) {
    try (var producer = createProducer(bootstrap, Map.of())) {
      for (int count = 0; count < 30; count++) {
        var record = new ProducerRecord<>("orders", 0, "key", String.valueOf(producedCount));
        assertEquals(producedCount++, getResult(producer.send(record)).offset());
      }
    }
  }

  /** Runs the group's consumer for ten records, which must follow those of its last run. */
  private void consumeRecords(String bootstrap) {
    Map<String, String> properties =
        Map.of(
            "group.id",
            GROUP,
            "enable.auto.commit",
            "false",
            "auto.offset.reset",
            "earliest",
            "max.poll.records",
            "1");
    try (var consumer = createConsumer(bootstrap, properties)) {
      consumer.subscribe(List.of("orders"));
      Optional<Integer> leaderEpoch = Optional.empty();
      for (int count = 0; count < 10; count++) {
        var record = pollRecords(consumer, 1).getFirst();
        assertEquals(
            List.of((long) consumedCount, String.valueOf(consumedCount)),
            List.of(record.offset(), record.value()));
        leaderEpoch = record.leaderEpoch();
        consumedCount++;
      }
      consumer.commitSync(
          Map.of(ORDERS, new OffsetAndMetadata(consumedCount, leaderEpoch, "metadata")));
    }
  }

  @CanIgnoreReturnValue
  private CommandRun runLink(int expectedExitCode, String command, String... options) {
    return CommandRun.runCommand(
        expectedExitCode,
        Stream.concat(
                Stream.of("link", command, "kafka", "--dir", cluster.getDirectory()),
                Stream.of(options))
            .toArray());
  }

  private static OffsetAndMetadata getPosition(Admin admin) {
    return getResult(admin.listConsumerGroupOffsets(GROUP).partitionsToOffsetAndMetadata())
        .get(ORDERS);
  }

  private static Uuid getTopicId(Admin admin, String name) {
    return getResult(admin.describeTopics(List.of(name)).allTopicNames()).get(name).topicId();
  }
}
