package io.tidelog.tools.demo;

import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.tools.bench.BenchCommand;
import io.tidelog.tools.bench.BenchOptions;
import io.tidelog.tools.bench.BenchResult;
import io.tidelog.tools.bench.Benchmark;
import io.tidelog.tools.bench.ProgressPrinter;
import io.tidelog.tools.bench.ResultFormatter;
import io.tidelog.tools.client.ClusterClient;
import io.tidelog.tools.client.TopicLayout;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/** Kills a broker under verified load from Kafka's Java clients, and prints the outcome. */
final class DemoScenario {
  private static final String TOPIC_PREFIX = "telemetry";
  private static final String LOAD_ARGUMENTS =
      "--topic-prefix "
          + TOPIC_PREFIX
          + " --topics 6 --partitions 120 --producers 3 --consumers 2 --rate 4 --warmup 3 --duration 12 --commit-interval-ms 200";
  private static final int COMMIT_SECOND = 5;
  private static final int KILL_SECOND = 8;

  /** Enough groups that the killed broker almost certainly coordinates some of them. */
  private static final int IDLE_GROUP_COUNT = 24;

  private final LocalCluster cluster;

  private final ClusterClient client;
  private CompletableFuture<Map<TopicPartition, Long>> idlePositions = new CompletableFuture<>();
  private CompletableFuture<Void> kill = new CompletableFuture<>();

  DemoScenario(LocalCluster cluster) {
    this.cluster = cluster;
    client =
        new ClusterClient(
            Map.of("bootstrap.servers", cluster.getBootstrap()), Duration.ofMinutes(1));
  }

  /** Returns whether every check passed. */
  boolean runScenario() {
    try (client) {
      BenchResult result =
          Benchmark.runLoad(
              cluster.getBootstrap(),
              BenchOptions.parseArguments(LOAD_ARGUMENTS.split(" ", -1)),
              BenchCommand.groupProcesses(cluster),
              new ProgressPrinter(System.out, this::startStepIfDue));
      System.out.print("\n" + ResultFormatter.formatResult(result));
      client.startStep("Killing a broker").retryCall(() -> kill);
      Map<TopicPartition, Long> expected = idlePositions.join();
      List<String> mismatchedGroupIds =
          listIdleGroups().stream()
              .filter(
                  groupId ->
                      !client.readCommittedOffsets(groupId, expected.keySet()).equals(expected))
              .toList();
      boolean hasPassed = result.verified() && mismatchedGroupIds.isEmpty();
      System.out.println(
          hasPassed
              ? String.format(
                  Locale.ROOT,
                  """

              PASSED. A broker was killed under load, and writes to its partitions resumed after %.2f s.
              All 3 groups read each of the %,d acknowledged records at its offset: none was lost, moved or duplicated.
              The positions that %d other groups committed before the kill survived it.""",
                  result.longestPauseMs().write() / 1000,
                  result.acknowledgedRecordCount(),
                  IDLE_GROUP_COUNT)
              : "\nFAILED. Violations: "
                  + result.violationCounts()
                  + "; groups that lost positions: "
                  + mismatchedGroupIds);
      return hasPassed;
    }
  }

  private void startStepIfDue(BenchResult.Sample sample) {
    if (sample.second() == COMMIT_SECOND) {
      idlePositions = CompletableFuture.supplyAsync(this::commitIdlePositions);
    } else if (sample.second() == KILL_SECOND) {
      kill = idlePositions.thenRun(this::killBroker);
    }
  }

  /**
   * The active groups' next commit would hide a lost position, so these groups commit only once.
   */
  private Map<TopicPartition, Long> commitIdlePositions() {
    TopicLayout layout = client.describeTopics(client.listTopics(TOPIC_PREFIX));
    List<Integer> partitionIndexes = layout.listPartitionIndexes();
    long[] endOffsets = client.listOffsets(layout, partitionIndexes, OffsetSpec.latest());
    Map<TopicPartition, Long> positions =
        layout.mapPartitions(partitionIndexes, index -> endOffsets[index]);
    listIdleGroups().forEach(groupId -> client.commitOffsets(groupId, positions));
    return positions;
  }

  private void killBroker() {
    LocalNode broker = cluster.getNodes(Role.BROKER).getLast();
    System.out.println(">>> kill -9 " + broker.getPid() + " (" + broker + ")");
    broker.killProcess();
  }

  private static List<String> listIdleGroups() {
    return IntStream.range(0, IDLE_GROUP_COUNT).mapToObj(index -> "idle-group-" + index).toList();
  }
}
