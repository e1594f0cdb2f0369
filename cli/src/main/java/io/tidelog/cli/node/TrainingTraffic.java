package io.tidelog.cli.node;

import static java.util.Objects.requireNonNull;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.SupervisorCommand;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;

/**
 * Produces, fetches and commits around a move from broker 0 to broker 1 and a takeover of broker 1.
 * A broker would otherwise load these classes while partitions are paused.
 */
final class TrainingTraffic {
  private static final TopicPartition PARTITION = new TopicPartition("training", 0);
  private static final String GROUP_ID = "training";

  private TrainingTraffic() {}

  static void runClients(LocalCluster cluster, Duration timeout) {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", cluster.getBootstrap(), "group.id", GROUP_ID);
    try (Admin admin = Admin.create(settings);
        var producer =
            new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        var consumer =
            new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      var _ =
          awaitResult(
              admin
                  .createTopics(List.of(new NewTopic(PARTITION.topic(), Map.of(0, List.of(0)))))
                  .all());
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, 0);
      for (int brokerId : List.of(0, 1)) {
        var reassignment = Optional.of(new NewPartitionReassignment(List.of(brokerId)));
        var _ =
            awaitResult(admin.alterPartitionReassignments(Map.of(PARTITION, reassignment)).all());
        Polling.waitUntil(
            "brokerId=" + brokerId + " owns " + PARTITION,
            timeout,
            () -> awaitResult(admin.listPartitionReassignments().reassignments()).isEmpty());
        var _ = producer.send(new ProducerRecord<>(PARTITION.topic(), "key", "value"));
        if (brokerId == 1) {
          producer.flush();
          fenceBroker(cluster, brokerId, timeout);
        }
        Polling.waitUntil(
            "the record is delivered",
            timeout,
            () -> !consumer.poll(Duration.ofSeconds(1)).isEmpty());
        consumer.commitSync();
      }
    }
  }

  /** Moves the group's partition to the broker first, so that the takeover loads a coordinator. */
  private static void fenceBroker(LocalCluster cluster, int brokerId, Duration timeout) {
    try (var admin = new ClusterAdmin(cluster.getClientSettings())) {
      ClusterView view = admin.fetchView();
      int partitionCount =
          requireNonNull(view.topicsByName().get(Topic.CONSUMER_OFFSETS)).partitionCount();
      admin.movePartition(
          Topic.CONSUMER_OFFSETS,
          Utils.abs(GROUP_ID.hashCode()) % partitionCount,
          brokerId,
          timeout);
      long brokerEpoch = requireNonNull(view.brokers().get(brokerId)).brokerEpoch();
      admin.submitCommand(new SupervisorCommand.FenceBroker(brokerId, brokerEpoch, true));
    }
  }

  private static <T> T awaitResult(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture().join();
  }
}
