package io.tidelog.tools.bench.client;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.tools.bench.measure.DeliveryRecorder;
import io.tidelog.tools.client.ClusterClient;
import io.tidelog.tools.client.Deadline;
import io.tidelog.tools.client.LoadPeriod;
import io.tidelog.tools.client.ProducerClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.common.KafkaException;

/** A client library's producers and consumers, each with an application thread. */
public final class StockClientPool implements ClientPool {
  private final ClusterClient cluster;
  private final Assignment assignment;
  private final StockClientFactory factory;
  private final boolean manualAssignment;
  private final PendingSendMonitor pendingSends;
  private final List<ProducerClient> producers = new ArrayList<>();
  private final List<StockConsumer> consumers = new ArrayList<>();
  private final List<Future<?>> sendTasks = new ArrayList<>();
  private final ExecutorService producerThreads =
      Executors.newThreadPerTaskExecutor(
          Thread.ofPlatform().daemon().name("bench-producer-", 0).factory());
  private final ExecutorService consumerThreads =
      Executors.newThreadPerTaskExecutor(
          Thread.ofPlatform().daemon().name("bench-consumer-", 0).factory());

  public StockClientPool(
      ClusterClient cluster,
      Assignment assignment,
      StockClientFactory factory,
      boolean manualAssignment) {
    this.factory = factory;
    this.cluster = cluster;
    this.assignment = assignment;
    this.manualAssignment = manualAssignment;
    pendingSends = new PendingSendMonitor(cluster, assignment.traffic().layout());
  }

  @Override
  public void startClients() {
    try {
      assignment.groups().forEach(this::startGroup);
      for (int index = 0; index < assignment.traffic().producerCount(); index++) {
        producers.add(factory.createProducer(assignment.traffic()));
      }
      List<String> topics = assignment.traffic().layout().getTopicNames();
      Deadline deadline = cluster.startStep("Loading metadata");
      producers.parallelStream()
          .forEach(
              producer ->
                  deadline.retryCall(
                      () -> producerThreads.submit(() -> producer.loadMetadata(topics))));
    } catch (KafkaException e) {
      throw new OperationException(
          "Starting the clients failed: " + e + (e.getCause() == null ? "" : ": " + e.getCause()),
          e);
    }
    int expectedCount =
        assignment.groups().stream().mapToInt(group -> group.consumedIndexes().size()).sum();
    cluster
        .startStep("Joining the consumer groups")
        .waitUntil(
            () ->
                consumers.stream().allMatch(consumer -> consumer.getAssignedCount() >= 0)
                    && consumers.stream().mapToInt(StockConsumer::getAssignedCount).sum()
                        == expectedCount);
  }

  private void startGroup(DeliveryRecorder group) {
    if (!manualAssignment) {
      cluster.commitOffsets(group.groupId(), group.getPositions());
    }
    for (List<Integer> partitionIndexes : assignment.dividePartitions(group)) {
      var consumer = new StockConsumer(factory.createConsumer(group.groupId()), assignment, group);
      if (manualAssignment) {
        consumer.assignPartitions(partitionIndexes);
      } else {
        consumer.joinGroup();
      }
      consumers.add(consumer);
      consumerThreads.execute(consumer);
    }
  }

  @Override
  public void startLoad(LoadPeriod period) {
    pendingSends.startMonitoring();
    for (ProducerClient producer : producers) {
      var schedule = assignment.traffic().createSchedule(period, 1.0 / producers.size());
      sendTasks.add(
          producerThreads.submit(
              () ->
                  new StockProducer(producer, assignment.traffic(), assignment.metrics())
                      .sendRecords(schedule, pendingSends)));
    }
  }

  @Override
  public boolean isLoadFinished() {
    return sendTasks.stream().allMatch(Future::isDone);
  }

  @Override
  public void close() {
    pendingSends.close();
    consumers.forEach(StockConsumer::requestStop);
    producerThreads.shutdownNow();
    producerThreads.close();
    producers.forEach(producer -> producer.close(Duration.ZERO));
    consumerThreads.close();
  }
}
