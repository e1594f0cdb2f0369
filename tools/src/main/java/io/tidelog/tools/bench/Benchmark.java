package io.tidelog.tools.bench;

import com.sun.management.UnixOperatingSystemMXBean;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.http.MetricSamples;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.tools.bench.protocol.ProtocolClientPool;
import io.tidelog.tools.bench.traffic.Traffic;
import io.tidelog.tools.client.ClusterClient;
import io.tidelog.tools.client.TopicLayout;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;

/** Prepares the topics of a run on any Kafka cluster, runs the load, and cleans up. */
public final class Benchmark {
  /** Observes a run, on the thread that called {@link #runLoad}. */
  public interface Listener {
    void onStep(String description);

    void onSample(BenchResult.Sample sample);

    /** Returns whether the load must end before its duration. It is still verified. */
    default boolean isStopRequested() {
      return false;
    }
  }

  private Benchmark() {}

  /** Runs the load without reading the servers' metrics. */
  public static BenchResult runLoad(
      String bootstrap,
      BenchOptions options,
      Map<String, Supplier<List<Long>>> pidsByName,
      Listener listener) {
    return runLoad(bootstrap, options, pidsByName, Map::of, listener);
  }

  /**
   * Returns the result, also when verification fails.
   *
   * @param pidsByName the local processes whose CPU time is reported, in named groups
   * @param scrapeMetrics returns the metrics of the brokers and volume services, by pid
   * @throws OperationException if the cluster does not let the run start or finish
   */
  public static BenchResult runLoad(
      String bootstrap,
      BenchOptions options,
      Map<String, Supplier<List<Long>>> pidsByName,
      Supplier<Map<Long, MetricSamples>> scrapeMetrics,
      Listener listener) {
    options.validateOptions();
    String runId =
        Objects.requireNonNullElse(options.runId, UUID.randomUUID().toString().substring(0, 8));
    try (var cluster =
        new ClusterClient(
            options.loadClientConfig(bootstrap), Duration.ofSeconds(options.timeoutSeconds))) {
      int brokerCount = cluster.countBrokers();
      // The processes of a replay have no results to combine.
      var coordinator =
          new RunCoordinator(
              cluster,
              runId,
              options.processIndex,
              options.replayStart == null ? options.processCount : 1);
      TopicLayout layout =
          prepareTopics(
              cluster,
              options,
              Objects.requireNonNullElse(options.topicPrefix, "bench-" + runId),
              brokerCount,
              coordinator,
              listener);
      Traffic traffic = options.createTraffic(layout, brokerCount);
      List<BitSet> writtenIndexesByProcess =
          options.replayStart == null
              ? coordinator.exchangePartitions(traffic.writtenIndexes(), layout.getPartitionCount())
              : Collections.nCopies(options.processCount, traffic.writtenIndexes());
      var share =
          new ProcessShare(writtenIndexesByProcess, options.processIndex, options.groupCount);
      checkFileLimit(
          traffic.producerCount() + options.groupCount * options.getConsumersPerGroup(share),
          options.brokerIds.isEmpty() ? brokerCount : options.brokerIds.size());
      if (options.idleProducerCount > 0) {
        listener.onStep(
            "Writing to every partition with " + options.idleProducerCount + " producer ids");
        ProtocolClientPool.writeIdleProducers(
            cluster, traffic, options.idleProducerCount, options.lightThreadCount);
      }
      coordinator.waitForProcesses("idle producers");
      BenchResult result =
          new LoadRun(cluster, options, traffic, share, runId, coordinator, listener)
              .measureLoad(
                  brokerCount,
                  pidsByName,
                  () -> new ServerMetrics.Scrape(System.nanoTime(), scrapeMetrics.get()));
      // A failed run keeps its topics for diagnosis.
      if (options.topicPrefix == null && options.processCount == 1 && result.verified()) {
        cluster.deleteTopics(layout.getTopicNames());
      }
      return result;
    }
  }

  /** Creates the topics of {@code --topic-prefix} unless they exist, ahead of a run. */
  public static void createTopics(String bootstrap, BenchOptions options, Listener listener) {
    options.validateOptions();
    try (var cluster =
        new ClusterClient(
            options.loadClientConfig(bootstrap), Duration.ofSeconds(options.timeoutSeconds))) {
      var _ =
          prepareTopics(
              cluster,
              options,
              Objects.requireNonNull(options.topicPrefix),
              cluster.countBrokers(),
              new RunCoordinator(cluster, "", 0, 1),
              listener);
    }
  }

  private static void checkFileLimit(int clientCount, int brokerCount) {
    long connectionCount = (long) brokerCount * clientCount;
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        && connectionCount
            > system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount()) {
      throw new ConfigurationException(
          "The clients need %d connections to %d brokers, but this process may open %d files. Lower --producers or --consumers, use --processes, or raise ulimit -n."
              .formatted(connectionCount, brokerCount, system.getMaxFileDescriptorCount()));
    }
  }

  private static TopicLayout prepareTopics(
      ClusterClient cluster,
      BenchOptions options,
      String prefix,
      int brokerCount,
      RunCoordinator coordinator,
      Listener listener) {
    List<String> names = cluster.listTopics(prefix);
    // No process creates a topic before all have listed the existing ones.
    coordinator.waitForProcesses("listing");
    if (names.isEmpty()) {
      if (options.replayStart != null) {
        throw new ConfigurationException("No topic matches --topic-prefix " + prefix);
      }
      int partitionCount =
          Objects.requireNonNullElse(
              options.partitionCount, options.shape.getPartitionCount(brokerCount));
      int topicCount =
          Objects.requireNonNullElse(
              options.topicCount, options.shape.getTopicCount(partitionCount));
      var partitionCountByName = new TreeMap<String, Integer>();
      for (int index = 0; index < topicCount; index++) {
        partitionCountByName.put(
            String.format(Locale.ROOT, "%s-%04d", prefix, index),
            Math.max(1, Math.ceilDiv(partitionCount - index, topicCount)));
      }
      names = List.copyOf(partitionCountByName.keySet());
      if (options.processIndex == 0) {
        listener.onStep(
            "Creating " + topicCount + " topics with " + partitionCount + " partitions");
        cluster.createTopics(partitionCountByName, options.topicConfigs);
      }
    }
    coordinator.waitForProcesses("topics");
    return cluster.describeTopics(names);
  }
}
