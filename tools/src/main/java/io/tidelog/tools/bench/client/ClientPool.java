package io.tidelog.tools.bench.client;

import io.tidelog.tools.bench.measure.DeliveryRecorder;
import io.tidelog.tools.bench.measure.RunMetrics;
import io.tidelog.tools.bench.traffic.Traffic;
import io.tidelog.tools.client.LoadPeriod;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** The producers and consumers of one process. */
public interface ClientPool extends AutoCloseable {
  /**
   * What the clients work on.
   *
   * @param mayConsume false while the consumers must wait, to limit the rate of a replay
   */
  record Assignment(
      Traffic traffic,
      RunMetrics metrics,
      List<DeliveryRecorder> groups,
      int consumersPerGroup,
      int commitIntervalMs,
      BooleanSupplier mayConsume) {
    /**
     * Returns the partitions of each consumer under manual assignment. Each broker's partitions are
     * spread over as many consumers as possible.
     */
    public List<List<Integer>> dividePartitions(DeliveryRecorder group) {
      List<Integer> indexes =
          group.consumedIndexes().stream()
              .sorted(Comparator.comparingInt(traffic.layout()::getInitialLeaderId))
              .toList();
      return IntStream.range(0, Math.min(consumersPerGroup, indexes.size()))
          .mapToObj(
              first ->
                  IntStream.iterate(
                          first,
                          index -> index < indexes.size(),
                          index -> index + consumersPerGroup)
                      .mapToObj(indexes::get)
                      .toList())
          .toList();
    }
  }

  /** Starts the clients, and returns once they are ready for the load. */
  void startClients();

  /** Starts sending, and returns at once. */
  void startLoad(LoadPeriod period);

  /** Returns whether the load has ended, and every send has been acknowledged or has failed. */
  boolean isLoadFinished();

  /** Stops the clients, and waits for the commits in flight. */
  @Override
  void close();
}
