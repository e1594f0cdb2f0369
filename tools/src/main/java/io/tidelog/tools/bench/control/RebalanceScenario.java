package io.tidelog.tools.bench.control;

import io.tidelog.cli.admin.OperationException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Times how long stock consumers take until each partition has exactly one of them, after all have
 * joined and after one has left. The consumers fetch nothing.
 */
final class RebalanceScenario {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
  private static final int CLASSIC_HEARTBEAT_INTERVAL_MS = 200;

  private RebalanceScenario() {}

  static void measureRebalances(ControlRun run, String protocol, List<String> topicNames) {
    Map<String, Object> config =
        run.buildClientConfig(
            Map.of(
                "group.id",
                run.prefix() + "-" + protocol,
                "group.protocol",
                protocol,
                "enable.auto.commit",
                false));
    if (protocol.equals("classic")) {
      config.put("heartbeat.interval.ms", CLASSIC_HEARTBEAT_INTERVAL_MS);
    }
    List<Member> members = new ArrayList<>();
    try {
      run.measureStep(
          "Rebalance, " + protocol + ": all members join",
          () -> {
            while (members.size() < run.options().memberCount) {
              members.add(new Member(config, topicNames));
            }
            awaitAssignment(run, members);
          });
      run.measureStep(
          "Rebalance, " + protocol + ": one member leaves",
          () -> {
            members.removeLast().stopped = true;
            awaitAssignment(run, members);
          });
    } finally {
      members.forEach(member -> member.stopped = true);
    }
    members.forEach(member -> member.polling.join());
  }

  private static void awaitAssignment(ControlRun run, List<Member> members) {
    int partitionCount = run.options().partitionCount;
    run.cluster()
        .startStep("Rebalancing")
        .waitUntil(
            () -> {
              List<Set<TopicPartition>> assignments =
                  members.stream().map(Member::getAssignment).toList();
              return assignments.stream().mapToInt(Set::size).sum() == partitionCount
                  && assignments.stream().filter(owned -> !owned.isEmpty()).count()
                      >= Math.min(members.size(), partitionCount / run.options().topicCount)
                  && assignments.stream().flatMap(Set::stream).distinct().count() == partitionCount;
            });
  }

  /** A consumer that polls in its own thread until it is stopped. */
  private static final class Member implements ConsumerRebalanceListener {
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final CompletableFuture<Void> polling;
    private volatile Set<TopicPartition> assignment = Set.of();
    private volatile boolean stopped;

    Member(Map<String, Object> config, List<String> topicNames) {
      consumer =
          new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
      consumer.subscribe(topicNames, this);
      polling =
          CompletableFuture.runAsync(this::pollUntilStopped, Thread.ofPlatform().daemon()::start);
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      consumer.pause(partitions);
      partitions.forEach(partition -> consumer.seek(partition, 0));
      assignment = consumer.assignment();
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
      Set<TopicPartition> remaining = new HashSet<>(assignment);
      partitions.forEach(remaining::remove);
      assignment = remaining;
    }

    Set<TopicPartition> getAssignment() {
      if (polling.isCompletedExceptionally()) {
        throw new OperationException(
            "A consumer failed: " + polling.exceptionNow(), polling.exceptionNow());
      }
      return assignment;
    }

    private void pollUntilStopped() {
      try (consumer) {
        while (!stopped) {
          consumer.poll(POLL_TIMEOUT);
        }
      }
    }
  }
}
