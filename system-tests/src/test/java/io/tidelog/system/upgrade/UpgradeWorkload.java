package io.tidelog.system.upgrade;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** Writes and reads every kind of state that a cluster stores, through Kafka's Java clients. */
final class UpgradeWorkload implements AutoCloseable {
  static final String PASSWORD = "upgrade-fixture-5b81e0c4";
  static final String COPIED_TOPIC = "copied";
  static final String PROMOTED_TOPIC = "promoted";

  private static final TopicPartition EVENTS = new TopicPartition("events", 0);
  private static final TopicPartition PENDING = new TopicPartition("pending", 0);
  private static final TopicPartition BACKLOG = new TopicPartition("backlog", 0);
  private static final String BACKLOG_VALUE = "x".repeat(512 << 10);
  private static final List<String> LINKED_TOPICS = List.of(COPIED_TOPIC, PROMOTED_TOPIC);
  private static final List<String> LINKED_KEYS =
      IntStream.range(0, 20).mapToObj(index -> "source-" + index).toList();
  private static final List<TopicPartition> PARTITIONS =
      List.of(EVENTS, new TopicPartition("events", 1), new TopicPartition("events", 2));
  private static final List<String> COMPRESSION_TYPES =
      List.of("none", "gzip", "snappy", "lz4", "zstd");

  private final String bootstrap;
  private final Admin admin;

  UpgradeWorkload(String bootstrap) {
    this.bootstrap = bootstrap;
    admin = Admin.create(createProperties("admin", Map.of()));
  }

  void createShareGroup() {
    getResult(
        admin.alterShareGroupOffsets("workers", Map.of(new TopicPartition("events", 0), 0L)).all());
  }

  void createResources() {
    getResult(
        admin
            .createTopics(
                List.of(
                    new NewTopic(EVENTS.topic(), PARTITIONS.size(), (short) 1)
                        .configs(Map.of("retention.ms", "-1", "max.message.bytes", "500000")),
                    new NewTopic(PENDING.topic(), 1, (short) 1)
                        .configs(Map.of("retention.ms", "-1"))))
            .all());
    var credential = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096);
    getResult(
        admin
            .alterUserScramCredentials(
                List.of(new UserScramCredentialUpsertion("gateway", credential, PASSWORD)))
            .all());
    var acl =
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, EVENTS.topic(), PatternType.LITERAL),
            new AccessControlEntry(
                "User:gateway", "*", AclOperation.WRITE, AclPermissionType.ALLOW));
    getResult(admin.createAcls(List.of(acl)).all());
    var quota =
        new ClientQuotaAlteration(
            new ClientQuotaEntity(Map.of("user", "gateway")),
            List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 1e8)));
    getResult(admin.alterClientQuotas(List.of(quota)).all());
  }

  /** Writes idempotent records, a committed and an aborted transaction, and a group's offset. */
  void writePhase(String phase) {
    for (String compressionType : COMPRESSION_TYPES) {
      try (var producer = createProducer("gateway", Map.of("compression.type", compressionType))) {
        sendRecords(producer, PARTITIONS, phase + "-" + compressionType, 50);
      }
    }
    try (var producer = startTransactionalProducer("transactions-" + phase)) {
      producer.beginTransaction();
      sendRecords(producer, PARTITIONS, phase + "-aborted", 5);
      producer.abortTransaction();
      producer.beginTransaction();
      sendRecords(producer, PARTITIONS, phase + "-committed", 5);
      producer.commitTransaction();
    }
    TestCluster.waitUntil(
        "the markers are written",
        () -> describeTransaction("transactions-" + phase).topicPartitions().isEmpty());
    getResult(
        admin
            .alterConsumerGroupOffsets(
                "group-" + phase, Map.of(EVENTS, new OffsetAndMetadata(100, phase)))
            .all());
  }

  /** Deletes some records, and leaves a transaction open in a topic of its own. */
  void finishWrites() {
    KafkaClients.deleteRecords(admin, EVENTS, 7);
    var producer = startTransactionalProducer(PENDING.topic());
    producer.beginTransaction();
    sendRecords(producer, List.of(PENDING), "open", 3);
    producer.close(Duration.ZERO);
  }

  void createBacklogTopic() {
    getResult(admin.createTopics(List.of(describeRetainedTopic(BACKLOG.topic()))).all());
  }

  void writeBacklog(long sizeBytes) {
    try (var producer = createProducer("admin", Map.of())) {
      for (String key : listBacklogKeys(sizeBytes)) {
        getResult(producer.send(new ProducerRecord<>(BACKLOG.topic(), key, BACKLOG_VALUE)));
      }
    }
  }

  void verifyBacklog(long sizeBytes) {
    var records = readRecords(BACKLOG, "read_committed");
    assertEquals(listBacklogKeys(sizeBytes), records.stream().map(ConsumerRecord::key).toList());
    assertTrue(records.stream().map(ConsumerRecord::value).allMatch(BACKLOG_VALUE::equals));
  }

  static void writeLinkSource(String sourceBootstrap) {
    try (var sourceAdmin = Admin.create(Map.of("bootstrap.servers", sourceBootstrap));
        var producer = KafkaClients.createProducer(sourceBootstrap, Map.of())) {
      for (String topic : LINKED_TOPICS) {
        getResult(sourceAdmin.createTopics(List.of(describeRetainedTopic(topic))).all());
        sendRecords(producer, List.of(new TopicPartition(topic, 0)), "source", LINKED_KEYS.size());
      }
    }
  }

  void waitForLinkedTopics() {
    TestCluster.waitUntil(
        "the link has copied its topics",
        () ->
            getResult(admin.listTopics().names()).containsAll(LINKED_TOPICS)
                && LINKED_TOPICS.stream().map(this::readKeys).allMatch(LINKED_KEYS::equals));
  }

  void verifyLinkedTopics() {
    LINKED_TOPICS.forEach(topic -> assertEquals(LINKED_KEYS, readKeys(topic)));
    try (var producer = createProducer("admin", Map.of())) {
      assertEquals(
          LINKED_KEYS.size(),
          getResult(producer.send(new ProducerRecord<>(PROMOTED_TOPIC, "upgraded"))).offset());
    }
  }

  /**
   * Sends to a temporary topic while {@code action} runs, and then expects each record in order.
   */
  void verifyLoadDuring(Runnable action) {
    var partition = new TopicPartition("load", 0);
    getResult(admin.createTopics(List.of(new NewTopic(partition.topic(), 1, (short) 1))).all());
    var completion = CompletableFuture.runAsync(action);
    int sentCount = 0;
    try (var producer = createProducer("admin", Map.of())) {
      for (; !completion.isDone(); sentCount++) {
        var record = new ProducerRecord<String, String>(partition.topic(), "" + sentCount);
        assertEquals(sentCount, getResult(producer.send(record)).offset());
      }
    }
    completion.join();
    assertEquals(
        IntStream.range(0, sentCount).mapToObj(String::valueOf).toList(),
        readRecords(partition, "read_committed").stream().map(record -> record.value()).toList());
    getResult(admin.deleteTopics(List.of(partition.topic())).all());
  }

  /** The release gave that id a producer id which a link's source may have too. */
  void verifyStoredTransactionalIdWritesTo(String topic) {
    try (var producer = startTransactionalProducer("transactions-objects")) {
      producer.beginTransaction();
      getResult(producer.send(new ProducerRecord<>(topic, "committed")));
      producer.commitTransaction();
    }
    var partition = new TopicPartition(topic, 0);
    TestCluster.waitUntil(
        "the transaction is visible", () -> readRecords(partition, "read_committed").size() == 1);
  }

  /** Returns sorted lines that cover everything but the open transaction, which may time out. */
  String describeContent() {
    Set<String> lines = new TreeSet<>();
    lines.add("clusterId=" + getResult(admin.describeCluster().clusterId()));
    for (var topic : getResult(admin.listTopics().listings())) {
      lines.add("topic=%s id=%s".formatted(topic.name(), topic.topicId()));
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic.name());
      for (ConfigEntry entry :
          getResult(admin.describeConfigs(List.of(resource)).all()).get(resource).entries()) {
        if (entry.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG) {
          lines.add("topic=%s %s=%s".formatted(topic.name(), entry.name(), entry.value()));
        }
      }
    }
    PARTITIONS.forEach(partition -> describePartition(partition, lines));
    for (var group : getResult(admin.listGroups().all())) {
      getResult(admin.listConsumerGroupOffsets(group.groupId()).partitionsToOffsetAndMetadata())
          .forEach(
              (partition, offset) ->
                  lines.add(
                      "group=%s %s offset=%d metadata=%s"
                          .formatted(
                              group.groupId(), partition, offset.offset(), offset.metadata())));
    }
    for (var transaction : getResult(admin.listTransactions().all())) {
      String id = transaction.transactionalId();
      lines.add("transactionalId=%s producerId=%d".formatted(id, transaction.producerId()));
      if (!id.equals(PENDING.topic())) {
        lines.add(
            "transactionalId=%s state=%s epoch=%d"
                .formatted(id, transaction.state(), describeTransaction(id).producerEpoch()));
      }
    }
    lines.add("acls=" + getResult(admin.describeAcls(AclBindingFilter.ANY).values()));
    lines.add("users=" + getResult(admin.describeUserScramCredentials().users()));
    lines.add(
        "quotas=" + getResult(admin.describeClientQuotas(ClientQuotaFilter.all()).entities()));
    return String.join("\n", lines) + "\n";
  }

  /** Asserts that a successor aborts the open transaction, and that the stored ACLs apply. */
  void verifyStoredStateApplies() {
    assertEquals(List.of(), readRecords(PENDING, "read_committed"));
    int previousEpoch = describeTransaction(PENDING.topic()).producerEpoch();
    try (var producer = startTransactionalProducer(PENDING.topic())) {
      producer.beginTransaction();
      sendRecords(producer, List.of(PENDING), "successor", 1);
      producer.commitTransaction();
    }
    assertTrue(describeTransaction(PENDING.topic()).producerEpoch() > previousEpoch);
    TestCluster.waitUntil(
        "the commit is visible", () -> !readRecords(PENDING, "read_committed").isEmpty());
    assertEquals(
        List.of("successor-0"),
        readRecords(PENDING, "read_committed").stream().map(ConsumerRecord::key).toList());
    assertEquals(4, readRecords(PENDING, "read_uncommitted").size());
    try (var producer = createProducer("gateway", Map.of())) {
      assertThrows(
          TopicAuthorizationException.class,
          () -> sendRecords(producer, List.of(PENDING), "denied", 1));
    }
  }

  int countCommittedRecords() {
    return PARTITIONS.stream()
        .mapToInt(partition -> readRecords(partition, "read_committed").size())
        .sum();
  }

  @Override
  public void close() {
    admin.close();
  }

  private static NewTopic describeRetainedTopic(String name) {
    return new NewTopic(name, 1, (short) 1).configs(Map.of("retention.ms", "-1"));
  }

  private static List<String> listBacklogKeys(long sizeBytes) {
    return LongStream.range(0, sizeBytes / BACKLOG_VALUE.length())
        .mapToObj(String::valueOf)
        .toList();
  }

  private List<String> readKeys(String topic) {
    return readRecords(new TopicPartition(topic, 0), "read_committed").stream()
        .map(ConsumerRecord::key)
        .toList();
  }

  private void describePartition(TopicPartition partition, Set<String> lines) {
    for (String isolationLevel : List.of("read_committed", "read_uncommitted")) {
      var records =
          readRecords(partition, isolationLevel).stream()
              .map(
                  record ->
                      List.of(record.offset(), record.timestamp(), record.key(), record.value()))
              .toList();
      lines.add(
          "partition=%s %s recordCount=%d hash=%08x"
              .formatted(partition, isolationLevel, records.size(), records.hashCode()));
    }
    for (var producer :
        getResult(admin.describeProducers(List.of(partition)).partitionResult(partition))
            .activeProducers()) {
      lines.add(
          "partition=%s producerId=%d epoch=%d lastSequence=%d"
              .formatted(
                  partition,
                  producer.producerId(),
                  producer.producerEpoch(),
                  producer.lastSequence()));
    }
  }

  private List<ConsumerRecord<String, String>> readRecords(
      TopicPartition partition, String isolationLevel) {
    Map<String, Object> properties =
        Map.of(
            "isolation.level",
            isolationLevel,
            "auto.offset.reset",
            "earliest",
            "fetch.max.wait.ms",
            10);
    try (var consumer =
        KafkaClients.createConsumer(bootstrap, createProperties("admin", properties))) {
      consumer.assign(List.of(partition));
      long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
      return KafkaClients.pollToEnd(consumer, _ -> endOffset);
    }
  }

  private TransactionDescription describeTransaction(String id) {
    return getResult(admin.describeTransactions(List.of(id)).description(id));
  }

  private static void sendRecords(
      KafkaProducer<String, String> producer,
      List<TopicPartition> partitions,
      String keyPrefix,
      int recordCount) {
    List<ProducerRecord<String, String>> records = new ArrayList<>();
    for (TopicPartition partition : partitions) {
      for (int index = 0; index < recordCount; index++) {
        String key = keyPrefix + "-" + index;
        records.add(
            new ProducerRecord<>(
                partition.topic(), partition.partition(), key, (partition + key).repeat(4)));
      }
    }
    records.stream().map(producer::send).toList().forEach(KafkaClients::getResult);
  }

  private KafkaProducer<String, String> startTransactionalProducer(String transactionalId) {
    var producer =
        createProducer(
            "admin",
            Map.of("transactional.id", transactionalId, "transaction.timeout.ms", 900_000));
    producer.initTransactions();
    return producer;
  }

  private KafkaProducer<String, String> createProducer(String user, Map<String, ?> properties) {
    return KafkaClients.createProducer(bootstrap, createProperties(user, properties));
  }

  private Map<String, Object> createProperties(String user, Map<String, ?> overrides) {
    var properties = new HashMap<String, Object>(overrides);
    properties.put("bootstrap.servers", bootstrap);
    properties.put("security.protocol", "SASL_PLAINTEXT");
    properties.put("sasl.mechanism", "SCRAM-SHA-256");
    properties.put(
        "sasl.jaas.config",
        "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"%s\" password=\"%s\";"
            .formatted(user, PASSWORD));
    return properties;
  }
}
