package io.tidelog.tools.bench;

import static io.tidelog.tools.bench.BenchRuns.runBench;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.management.UnixOperatingSystemMXBean;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.tools.bench.nullserver.NullServer;
import io.tidelog.tools.bench.nullserver.RequestStatistics;
import io.tidelog.tools.checker.LoadAnomaly;
import io.tidelog.tools.checker.RecordDigests;
import io.tidelog.tools.client.ClusterClient;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the generator against null servers, some of which return incorrect responses. */
final class BenchmarkTest {
  private static BenchResult runAgainstNullServer(
      NullServer.ExchangeListener listener, String arguments) {
    try (var server = new NullServer(0, 2, listener)) {
      return runBench(server.getBootstrap(), arguments);
    }
  }

  private static void assertVerified(BenchResult result) {
    assertTrue(result.verified(), result.violationExamples().toString());
    assertTrue(result.acknowledgedRecordCount() > 0);
    assertEquals(
        Collections.nCopies(3, result.acknowledgedRecordCount()), result.deliveredRecordCounts());
  }

  private static List<ProduceResponseData.PartitionProduceResponse> listResults(Object response) {
    return response instanceof ProduceResponseData produce
        ? produce.responses().stream()
            .flatMap(topic -> topic.partitionResponses().stream())
            .toList()
        : List.of();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--client java --codec lz4 --payload json",
        "--client light --payload random",
        "--client light --shape bulk --codec zstd --idle-producers 5",
        "--shape gateway --producers 50 --light-fetch-interval-ms 20",
        "--client light --record-size 1000000 --rate 30"
      })
  void deliversEveryRecordToEveryGroup(String arguments) {
    assertVerified(runAgainstNullServer((_, _, _) -> {}, arguments));
  }

  /** One response of 1 MiB in each interval would exceed the timeout of 20 s. */
  @Test
  void ignoresTheFetchIntervalWhileBehind() {
    assertVerified(
        runAgainstNullServer(
            (_, _, _) -> {},
            "--client light --topics 1 --partitions 1 --rate 12 --light-fetch-interval-ms 3000"));
  }

  @Test
  void detectsRecordsAcknowledgedAtOtherOffsets() {
    BenchResult result =
        runAgainstNullServer(
            (_, _, response) ->
                listResults(response)
                    .forEach(partition -> partition.setBaseOffset(partition.baseOffset() + 1)),
            "--client java");
    assertEquals(Set.of(LoadAnomaly.MOVED), result.violationCounts().keySet());
  }

  @ParameterizedTest
  @ValueSource(strings = {"java", "light"})
  void acceptsDuplicateSequenceAsSuccessWithoutOffset(String client) {
    assertVerified(
        runAgainstNullServer(
            (_, _, response) ->
                listResults(response)
                    .forEach(
                        partition ->
                            partition
                                .setErrorCode(Errors.DUPLICATE_SEQUENCE_NUMBER.code())
                                .setBaseOffset(-1)),
            "--client " + client));
  }

  @Test
  void detectsReorderedAcknowledgements() {
    BenchResult result =
        runAgainstNullServer(
            (_, _, response) ->
                listResults(response)
                    .forEach(
                        partition -> partition.setBaseOffset(1_000_000 - partition.baseOffset())),
            "--client light");
    assertTrue(result.violationCounts().containsKey(LoadAnomaly.REORDERED));
  }

  /** The null server has no deduplication, so the retry of a stored batch is a duplicate. */
  @Test
  void retriesSameBatchAndDetectsDuplicate() {
    var hasFailed = new AtomicBoolean();
    var attemptCountByBatch = new ConcurrentHashMap<Long, Integer>();
    BenchResult result =
        runAgainstNullServer(
            (_, request, response) -> {
              if (request instanceof ProduceRequestData produce) {
                for (MemoryRecords records : RequestStatistics.listBatches(produce)) {
                  attemptCountByBatch.merge(records.firstBatch().checksum(), 1, Integer::sum);
                }
                if (!hasFailed.getAndSet(true)) {
                  listResults(response).getFirst().setErrorCode(Errors.REQUEST_TIMED_OUT.code());
                }
              }
            },
            "--client light");
    assertEquals(
        List.of(2), attemptCountByBatch.values().stream().filter(count -> count > 1).toList());
    assertTrue(
        result.violationCounts().containsKey(LoadAnomaly.DUPLICATED),
        result.violationCounts().toString());
    assertTrue(result.longestPauseMs().write() > 0);
  }

  @Test
  void detectsUndeliveredRecordsAndLostCommits() {
    BenchResult result =
        runAgainstNullServer(
            (_, _, response) -> {
              if (response instanceof FetchResponseData fetch) {
                for (var topic : fetch.responses()) {
                  topic.partitions().removeIf(partition -> partition.partitionIndex() == 0);
                }
              } else if (response instanceof OffsetFetchResponseData offsets) {
                for (var topic : offsets.groups().getFirst().topics()) {
                  topic.partitions().forEach(partition -> partition.setCommittedOffset(0));
                }
              }
            },
            "--client light --timeout 4 --commit-interval-ms 100");
    assertEquals(
        Set.of(LoadAnomaly.UNDELIVERED, LoadAnomaly.LOST_COMMIT),
        result.violationCounts().keySet());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --brokers 1"})
  void verifiesRunSharedBySeveralProcessesAndReplaysIt(String brokerOption) {
    try (var server = new NullServer(0, 2, (_, _, _) -> {});
        ExecutorService processes = Executors.newFixedThreadPool(2)) {
      List<BenchResult> results =
          Stream.of("0 --client java", "1 --client light" + brokerOption)
              .map(
                  arguments ->
                      CompletableFuture.supplyAsync(
                          () ->
                              runBench(
                                  server.getBootstrap(),
                                  "--topic-prefix t --run-id r --processes 2 --process-index "
                                      + arguments),
                          processes))
              .toList()
              .stream()
              .map(CompletableFuture::join)
              .toList();
      results.forEach(
          result -> assertTrue(result.verified(), result.violationExamples().toString()));
      long recordCount = results.stream().mapToLong(BenchResult::acknowledgedRecordCount).sum();
      assertEquals(
          recordCount,
          results.stream().mapToLong(result -> result.deliveredRecordCounts().getFirst()).sum());
      BenchResult replay =
          runBench(
              server.getBootstrap(),
              "--topic-prefix t --replay-from 2000-01-01T00:00:00Z --groups 1 --rate 1000 --duration 30");
      assertEquals(List.of(recordCount), replay.deliveredRecordCounts());
    }
  }

  @Test
  void lightClientsAcceptBootstrapWithListenerName() {
    try (var server = new NullServer(0, 2, (_, _, _) -> {})) {
      assertVerified(runBench("PLAINTEXT://" + server.getBootstrap(), "--client light"));
    }
  }

  @Test
  void returnsItsResultAlthoughAnotherProcessNeverFinishesVerifying() {
    try (var server = new NullServer(0, 2, (_, _, _) -> {});
        var cluster =
            new ClusterClient(
                BenchOptions.parseArguments().loadClientConfig(server.getBootstrap()),
                Duration.ofMinutes(1));
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      var otherProcess = new RunCoordinator(cluster, "late", 1, 2);
      CompletableFuture<BenchResult> result =
          CompletableFuture.supplyAsync(
              () -> runBench(server.getBootstrap(), "--client light --processes 2 --run-id late"),
              executor);

      List.of("listing", "topics").forEach(otherProcess::waitForProcesses);
      var _ = otherProcess.exchangePartitions(new BitSet(), 12);
      List.of("idle producers", "clients").forEach(otherProcess::waitForProcesses);
      RecordDigests _ = otherProcess.sumDigests(new RecordDigests(12));

      assertTrue(result.join().verified(), result.join().violationExamples().toString());
    }
  }

  @Test
  void refusesMoreConnectionsThanTheLimitOfOpenFiles() {
    assumeTrue(
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            && system.getMaxFileDescriptorCount() < 2_000_000,
        "The limit of open files admits the largest load");
    BenchOptions options =
        BenchOptions.parseArguments(
            "--producers=1", "--groups=1000", "--consumers=1000", "--idle-producers=1");
    // The idle producers are the first clients, so a load that is not refused opens no connection.
    var listener =
        new Benchmark.Listener() {
          @Override
          public void onStep(String description) {
            assertTrue(description.startsWith("Creating"), description);
          }

          @Override
          public void onSample(BenchResult.Sample sample) {}
        };
    try (var server = new NullServer(0, 2, (_, _, _) -> {})) {
      String message =
          assertThrows(
                  ConfigurationException.class,
                  () -> Benchmark.runLoad(server.getBootstrap(), options, Map.of(), listener))
              .getMessage();
      assertTrue(message.contains("need 2000002 connections to 2 brokers"), message);
    }
  }

  @Test
  void namesInvalidOption() {
    assertEquals(
        "Invalid --record-size 3: expected 24 to 16777216.",
        assertThrows(
                ConfigurationException.class,
                () -> runAgainstNullServer((_, _, _) -> {}, "--record-size 3"))
            .getMessage());
  }
}
