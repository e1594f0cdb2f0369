package io.tidelog.tools.bench.client;

import io.tidelog.tools.client.ClusterClient;
import io.tidelog.tools.client.TopicLayout;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * Prints, once a second, the leaders of the partitions whose sends have paused. The leader at the
 * time of the acknowledgement may be the broker that ended the pause. Thread-safe.
 */
final class PendingSendMonitor implements AutoCloseable {
  private static final long MIN_PAUSE_MS = 2_000;

  private final ClusterClient cluster;
  private final TopicLayout layout;
  private final AtomicIntegerArray pendingCounts;
  private final AtomicLongArray progressTimesNs;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("bench-pause-monitor").factory());

  PendingSendMonitor(ClusterClient cluster, TopicLayout layout) {
    this.cluster = cluster;
    this.layout = layout;
    pendingCounts = new AtomicIntegerArray(layout.getPartitionCount());
    progressTimesNs = new AtomicLongArray(layout.getPartitionCount());
  }

  void startMonitoring() {
    var _ = timer.scheduleAtFixedRate(this::reportPauses, 1, 1, TimeUnit.SECONDS);
  }

  void recordSend(int partitionIndex) {
    if (pendingCounts.get(partitionIndex) == 0) {
      progressTimesNs.setOpaque(partitionIndex, System.nanoTime());
    }
    pendingCounts.incrementAndGet(partitionIndex);
  }

  void recordCompletion(int partitionIndex, long nowNs) {
    progressTimesNs.setOpaque(partitionIndex, nowNs);
    pendingCounts.decrementAndGet(partitionIndex);
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private void reportPauses() {
    Instant time = Instant.now();
    Map<TopicPartition, Long> pausesMs =
        IntStream.range(0, pendingCounts.length())
            .filter(index -> pendingCounts.get(index) > 0 && getPauseMs(index) >= MIN_PAUSE_MS)
            .boxed()
            .collect(Collectors.toMap(layout::getPartition, this::getPauseMs));
    if (pausesMs.isEmpty()) {
      return;
    }
    var _ =
        cluster
            .fetchLeaderIds(pausesMs.keySet())
            .thenAccept(
                leaderIds ->
                    pausesMs.keySet().stream()
                        .collect(
                            Collectors.groupingBy(
                                partition -> leaderIds.getOrDefault(partition, -1),
                                Collectors.mapping(pausesMs::get, Collectors.toList())))
                        .forEach((brokerId, values) -> printPauses(time, brokerId, values)));
  }

  private static void printPauses(Instant time, int brokerId, List<Long> pausesMs) {
    System.err.printf(
        "%s Sends have paused: brokerId=%d, partitionCount=%d, maxPauseMs=%d%n",
        time, brokerId, pausesMs.size(), pausesMs.stream().reduce(0L, Math::max));
  }

  private long getPauseMs(int partitionIndex) {
    return TimeUnit.NANOSECONDS.toMillis(
        System.nanoTime() - progressTimesNs.getOpaque(partitionIndex));
  }
}
