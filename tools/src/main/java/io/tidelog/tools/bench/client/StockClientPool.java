package io.tidelog.tools.bench.client;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.tools.bench.measure.GroupLedger;
import io.tidelog.tools.bench.traffic.ArrivalSchedule;
import io.tidelog.tools.client.ClusterClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.common.KafkaException;

/** A client library's producers and consumers, each with an application thread. */
public final class StockClientPool implements ClientPool {
  private final ClusterClient cluster;
  private final Assignment assignment;
  private final StockClientFactory factory;
  private final boolean manualAssignment;
  private final List<StockProducer> producers = new ArrayList<>();
  private final List<StockConsumer> consumers = new ArrayList<>();
  private final List<Thread> producerThreads = new ArrayList<>();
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
  }

  @Override
  public void startClients() {
    try {
      assignment.groups().forEach(this::startGroup);
      for (int index = 0; index < assignment.workload().producerCount(); index++) {
        producers.add(factory.createProducer(assignment));
      }
      try (ExecutorService loaders = Executors.newVirtualThreadPerTaskExecutor()) {
        cluster
            .startStep("Loading metadata")
            .retryCall(
                () ->
                    CompletableFuture.allOf(
                        producers.stream()
                            .map(
                                producer ->
                                    CompletableFuture.runAsync(producer::loadMetadata, loaders))
                            .toArray(CompletableFuture[]::new)));
      }
    } catch (KafkaException e) {
      throw new OperationException(
          "Starting the clients failed: " + e + (e.getCause() == null ? "" : ": " + e.getCause()),
          e);
    }
    int expectedCount =
        assignment.groups().stream().mapToInt(group -> group.getConsumedIndexes().size()).sum();
    cluster
        .startStep("Joining the consumer groups")
        .waitUntil(
            () ->
                consumers.stream().allMatch(consumer -> consumer.getAssignedCount() >= 0)
                    && consumers.stream().mapToInt(StockConsumer::getAssignedCount).sum()
                        == expectedCount);
  }

  private void startGroup(GroupLedger group) {
    if (!manualAssignment) {
      cluster.commitOffsets(group.getGroupId(), group.getPositions());
    }
    for (int number = 0;
        number < Math.min(assignment.consumersPerGroup(), group.getConsumedIndexes().size());
        number++) {
      var consumer = factory.createConsumer(assignment, group);
      if (manualAssignment) {
        consumer.assignPartitions(assignment.getConsumerIndexes(group, number));
      } else {
        consumer.joinGroup();
      }
      consumers.add(consumer);
      consumerThreads.execute(consumer);
    }
  }

  @Override
  public void startLoad(long startTimeNs, long durationNs) {
    for (StockProducer producer : producers) {
      var schedule =
          new ArrivalSchedule(
              assignment.workload(), 1.0 / producers.size(), startTimeNs, durationNs);
      producerThreads.add(
          Thread.ofPlatform()
              .daemon()
              .name("bench-producer-" + producerThreads.size())
              .start(() -> producer.sendRecords(schedule)));
    }
  }

  @Override
  public boolean isLoadFinished() {
    return producerThreads.stream().noneMatch(Thread::isAlive);
  }

  @Override
  public void close() {
    consumers.forEach(StockConsumer::requestStop);
    producers.forEach(StockProducer::close);
    consumerThreads.close();
  }
}
