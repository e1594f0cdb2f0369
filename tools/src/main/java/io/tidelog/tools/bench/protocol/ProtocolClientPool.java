package io.tidelog.tools.bench.protocol;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.common.Address;
import io.tidelog.rpc.Transport;
import io.tidelog.tools.bench.client.ClientPool;
import io.tidelog.tools.bench.measure.DeliveryRecorder;
import io.tidelog.tools.bench.measure.RunMetrics;
import io.tidelog.tools.bench.traffic.Traffic;
import io.tidelog.tools.client.ClusterClient;
import io.tidelog.tools.client.LoadPeriod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.Utils;

/**
 * Protocol-level producers and consumers on a few event loops. Offsets are committed through the
 * admin client.
 */
public final class ProtocolClientPool implements ClientPool {
  private static final int IDLE_PRODUCER_BATCH_BYTES = 1024;

  private final ClusterClient cluster;
  private final Assignment assignment;
  private final Duration fetchInterval;
  private final EventLoopGroup eventLoops;
  private final List<EventLoop> loops;
  private final LeaderCache directory;
  private final List<ProducerDriver> drivers = new ArrayList<>();
  private final ScheduledExecutorService committers;
  private CompletableFuture<Void> load = CompletableFuture.completedFuture(null);

  public ProtocolClientPool(
      ClusterClient cluster, Assignment assignment, int threadCount, Duration fetchInterval) {
    this.fetchInterval = fetchInterval;
    this.cluster = cluster;
    this.assignment = assignment;
    // The last loop decodes metadata, which would delay the clients of any other.
    eventLoops = Transport.createGroup("bench-light", threadCount + 1);
    loops = Stream.generate(eventLoops::next).limit(threadCount).toList();
    List<Address> bootstrap =
        Arrays.stream(cluster.getBootstrap().split(",", -1))
            .map(String::strip)
            .map(url -> new Address(Utils.getHost(url), Utils.getPort(url)))
            .toList();
    directory = new LeaderCache(eventLoops.next(), bootstrap, assignment.traffic());
    committers =
        Executors.newScheduledThreadPool(
            Math.min(assignment.groups().size(), 16),
            Thread.ofPlatform().daemon().name("bench-commit-", 0).factory());
  }

  /** Leaves the state of {@code producerIdCount} more producers in every partition. */
  public static void writeIdleProducers(
      ClusterClient cluster, Traffic traffic, int producerIdCount, int threadCount) {
    var metrics =
        new RunMetrics(traffic.layout(), new long[traffic.layout().getPartitionCount()], 0);
    var idleTraffic =
        new Traffic(
            ~traffic.sourceId(),
            traffic.layout(),
            traffic.writtenIndexes(),
            traffic.recordSizes(),
            traffic.payload(),
            0,
            traffic.bytesPerSecondFromSecond(),
            threadCount,
            IDLE_PRODUCER_BATCH_BYTES,
            0,
            CompressionType.NONE);
    var assignment = new Assignment(idleTraffic, metrics, List.of(), 1, 1, () -> true);
    try (var pool = new ProtocolClientPool(cluster, assignment, threadCount, Duration.ZERO)) {
      pool.startClients();
      for (int remainingCount = producerIdCount;
          remainingCount > 0;
          remainingCount -= threadCount) {
        pool.waitForDrivers(
            "Writing with idle producers",
            pool.drivers.subList(0, Math.min(remainingCount, threadCount)),
            driver -> driver.sendToEveryPartition().thenCompose(_ -> driver.initProducers()));
      }
    }
    metrics.requireNoViolation("Writing with idle producers failed");
  }

  @Override
  public void startClients() {
    cluster.startStep("Loading metadata").waitUntil(directory::loadLeaders);
    int producerCount = assignment.traffic().producerCount();
    for (int index = 0; index < Math.min(loops.size(), producerCount); index++) {
      drivers.add(
          new ProducerDriver(
              loops.get(index),
              directory,
              assignment.traffic(),
              assignment.metrics(),
              Math.ceilDiv(producerCount - index, loops.size())));
    }
    waitForDrivers("Initializing the producers", drivers, ProducerDriver::initProducers);
    int consumerCount = 0;
    for (DeliveryRecorder group : assignment.groups()) {
      for (List<Integer> partitionIndexes : assignment.dividePartitions(group)) {
        EventLoop loop = loops.get(loops.size() - 1 - consumerCount++ % loops.size());
        loop.execute(
            () ->
                new ProtocolConsumer(loop, directory, assignment, group, fetchInterval)
                    .assignPartitions(partitionIndexes));
      }
      var _ =
          committers.scheduleWithFixedDelay(
              () -> commitPositions(group),
              0,
              assignment.commitIntervalMs(),
              TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void startLoad(LoadPeriod period) {
    load =
        CompletableFuture.allOf(
            drivers.stream()
                .map(driver -> driver.sendLoad(period))
                .toArray(CompletableFuture[]::new));
  }

  @Override
  public boolean isLoadFinished() {
    return load.isDone();
  }

  @Override
  public void close() {
    Transport.closeGroup(eventLoops);

    committers.close();
  }

  private void waitForDrivers(
      String step,
      List<ProducerDriver> selectedDrivers,
      Function<ProducerDriver, CompletableFuture<Void>> action) {
    cluster
        .startStep(step)
        .retryCall(
            () ->
                CompletableFuture.allOf(
                    selectedDrivers.stream().map(action).toArray(CompletableFuture[]::new)));
  }

  private void commitPositions(DeliveryRecorder group) {
    long startTimeNs = System.nanoTime();
    Map<TopicPartition, Long> offsets = group.getPositions();
    try {
      cluster.commitOffsets(group.groupId(), offsets);
      group.recordCommit(offsets, startTimeNs);
    } catch (OperationException e) {
      group.recordError(e);
    }
  }
}
