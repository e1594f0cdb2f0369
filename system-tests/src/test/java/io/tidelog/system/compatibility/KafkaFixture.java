package io.tidelog.system.compatibility;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cli.local.LocalNode;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;

/** A three-broker cluster, and the operations that the compatibility tests share. */
public final class KafkaFixture implements AutoCloseable {
  private static final int BROKER_COUNT = 3;

  private static final Map<String, String> SETTINGS =
      Map.of(
          "group.initial.rebalance.delay.ms", "0",
          "group.min.session.timeout.ms", "500",
          "group.consumer.heartbeat.interval.ms", "200");

  private final TestCluster cluster;
  private final String bootstrap;
  private final Admin admin;

  public KafkaFixture() {
    this(Map.of());
  }

  public KafkaFixture(Map<String, String> overrides) {
    Map<String, String> settings = new HashMap<>(SETTINGS);
    settings.putAll(overrides);
    cluster = TestCluster.startCluster(BROKER_COUNT, settings);
    bootstrap = cluster.getBootstrap();
    admin = cluster.createKafkaAdmin();
  }

  public TestCluster getCluster() {
    return cluster;
  }

  public String getBootstrap() {
    return bootstrap;
  }

  public Admin getAdmin() {
    return admin;
  }

  public LocalNode getBroker(int brokerId) {
    return cluster.getBroker(brokerId);
  }

  /** Creates a topic, and waits until every broker knows it. */
  public void createTopic(String name, int partitionCount) {
    createTopic(name, partitionCount, Map.of());
  }

  public void createTopic(String name, int partitionCount, Map<String, String> configs) {
    getResult(
        admin
            .createTopics(List.of(new NewTopic(name, partitionCount, (short) 3).configs(configs)))
            .all());
    awaitPropagation(name, partitions -> partitions.size() == partitionCount);
  }

  /** Moves every partition of the topics to one broker, and waits until every broker knows. */
  public void moveTopics(int brokerId, String... topicNames) {
    Map<TopicPartition, Optional<NewPartitionReassignment>> targets = new HashMap<>();
    for (String name : topicNames) {
      listPartitions(name)
          .forEach(
              partition ->
                  targets.put(
                      partition, Optional.of(new NewPartitionReassignment(List.of(brokerId)))));
    }
    getResult(admin.alterPartitionReassignments(targets).all());
    for (String name : topicNames) {
      awaitPropagation(
          name,
          partitions ->
              partitions.stream().allMatch(partition -> partition.leaderId() == brokerId));
    }
  }

  /** Waits until no handoff is in progress, and each reassigned partition is on its broker. */
  void awaitReassignments() {
    try (var clusterAdmin = cluster.createClusterAdmin()) {
      TestCluster.waitUntil(
          "no partition moves",
          () ->
              clusterAdmin.describeCluster().movingPartitionCount() == 0
                  && clusterAdmin
                      .runQuery(new ClusterQuery.ListReassignments())
                      .brokerIdByPartitionId()
                      .isEmpty());
    }
  }

  /** Kills a broker, and starts it again once {@code topicName} has other leaders. */
  public void killAndReplaceBroker(int brokerId, String topicName) {
    getBroker(brokerId).killProcess();
    awaitTakeover(brokerId, topicName);
    getBroker(brokerId).restartProcess();
  }

  /**
   * Waits until the next broker reports other leaders than {@code brokerId} for the whole topic.
   */
  void awaitTakeover(int brokerId, String topicName) {
    awaitMetadata(
        (brokerId + 1) % BROKER_COUNT,
        topicName,
        partitions ->
            partitions.stream()
                .allMatch(
                    partition -> partition.leaderId() >= 0 && partition.leaderId() != brokerId));
  }

  List<TopicPartition> listPartitions(String topicName) {
    TopicDescription topic =
        getResult(admin.describeTopics(List.of(topicName)).allTopicNames()).get(topicName);
    return topic.partitions().stream()
        .map(partition -> new TopicPartition(topicName, partition.partition()))
        .toList();
  }

  Map<TopicPartition, OffsetAndMetadata> fetchCommittedOffsets(String groupId) {
    var options = new ListConsumerGroupOffsetsOptions().requireStable(true);
    return getResult(
        admin.listConsumerGroupOffsets(groupId, options).partitionsToOffsetAndMetadata());
  }

  public WireClient connectTo(int brokerId) {
    return new WireClient(cluster.getKafkaAddress(brokerId));
  }

  int findCoordinator(FindCoordinatorRequest.CoordinatorType type, String key) {
    try (WireClient client = connectTo(0)) {
      FindCoordinatorResponseData response =
          client.callBroker(new FindCoordinatorRequestData().setKeyType(type.id()).setKey(key), 3);
      assertEquals(Errors.NONE, Errors.forCode(response.errorCode()));
      return response.nodeId();
    }
  }

  KafkaProducer<String, String> createProducer(Map<String, Object> overrides) {
    return KafkaClients.createProducer(bootstrap, overrides);
  }

  KafkaConsumer<String, String> createConsumer(Map<String, Object> overrides) {
    var properties =
        new HashMap<String, Object>(
            Map.of(
                "auto.offset.reset",
                "earliest",
                "enable.auto.commit",
                false,
                "isolation.level",
                "read_committed",
                "fetch.max.wait.ms",
                100));
    properties.putAll(overrides);
    return KafkaClients.createConsumer(bootstrap, properties);
  }

  /** Waits until the topic has no open transaction, and returns its committed records. */
  List<ConsumerRecord<String, String>> readCommitted(String topicName) {
    List<TopicPartition> partitions = listPartitions(topicName);
    var endOffsets =
        getResult(
            admin
                .listOffsets(
                    partitions.stream()
                        .collect(
                            Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest())))
                .all());
    try (var consumer = createConsumer(Map.of())) {
      consumer.assign(partitions);
      return KafkaClients.pollToEnd(consumer, partition -> endOffsets.get(partition).offset());
    }
  }

  List<String> readCommittedValues(String topicName) {
    return readCommitted(topicName).stream().map(ConsumerRecord::value).sorted().toList();
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    cluster.close();
  }

  void awaitPropagation(String topicName, Predicate<List<MetadataResponsePartition>> condition) {
    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      awaitMetadata(brokerId, topicName, condition);
    }
  }

  private void awaitMetadata(
      int brokerId, String topicName, Predicate<List<MetadataResponsePartition>> condition) {
    var request =
        new MetadataRequestData()
            .setAllowAutoTopicCreation(false)
            .setTopics(List.of(new MetadataRequestTopic().setName(topicName)));
    TestCluster.waitUntil(
        "broker " + brokerId + " reports the expected partitions of " + topicName,
        () -> {
          try (WireClient client = connectTo(brokerId)) {
            MetadataResponseData response = client.callBroker(request, 9);
            return condition.test(response.topics().find(topicName).partitions());
          }
        });
  }
}
