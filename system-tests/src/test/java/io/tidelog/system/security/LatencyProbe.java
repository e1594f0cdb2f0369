package io.tidelog.system.security;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.security.SecureCluster.assertRoundTrip;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cli.admin.Polling;
import io.tidelog.system.compatibility.WireClient;
import io.tidelog.system.protocol.Batches;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/** A second tenant that keeps producing, fetching, committing and reading Metadata on broker 0. */
final class LatencyProbe implements AutoCloseable {
  private static final String NAME = "probe";

  private final WireClient client;
  private final Map<ApiKeys, Long> maxLatencyMsByApi = new ConcurrentHashMap<>();
  private final AtomicLong roundCount = new AtomicLong();
  private final CompletableFuture<Void> rounds;
  private volatile boolean closed;

  /** The slowest request of an interval. */
  record Latency(ApiKeys apiKey, long durationMs) {}

  LatencyProbe(SecureCluster secure, Admin admin) {
    getResult(admin.createTopics(List.of(new NewTopic(NAME, 1, (short) 1))).all());
    assertRoundTrip(secure.getProperties("admin"), NAME, List.of("value"));
    client = secure.connectAs(0, "admin");
    rounds = CompletableFuture.runAsync(this::runRounds, Thread.ofPlatform().daemon()::start);
    var _ = takeMaxLatency();
  }

  /** Waits for a complete further round, and returns the slowest request since the last call. */
  Latency takeMaxLatency() {
    long expectedCount = roundCount.get() + 2;
    while (roundCount.get() < expectedCount) {
      rounds.getNow(null);
      Polling.sleepFor(Duration.ofMillis(2));
    }
    return List.copyOf(maxLatencyMsByApi.keySet()).stream()
        .map(apiKey -> new Latency(apiKey, maxLatencyMsByApi.remove(apiKey)))
        .max(Comparator.comparingLong(Latency::durationMs))
        .orElseThrow();
  }

  @Override
  public void close() {
    closed = true;
    try (client) {
      rounds.join();
    }
  }

  private void runRounds() {
    for (long offset = 1; !closed; offset++) {
      ProduceResponseData produced =
          callBroker(
              Batches.createProduceRequest(NAME, Batches.createBatch("value")),
              9,
              ProduceResponseData.class);
      assertEquals(offset, Batches.getOnlyResult(produced).baseOffset(), produced::toString);
      FetchResponseData fetched =
          callBroker(
              Batches.createFetchRequest(NAME, offset, 1).setMinBytes(1).setMaxWaitMs(30_000),
              12,
              FetchResponseData.class);
      assertEquals(List.of("value"), Batches.readValues(Batches.getOnlyResult(fetched)));
      var metadata =
          new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(NAME)));
      assertEquals(
          0, callBroker(metadata, 12, MetadataResponseData.class).topics().find(NAME).errorCode());
      var commit =
          new OffsetCommitRequestData()
              .setGroupId(NAME)
              .setTopics(
                  List.of(
                      new OffsetCommitRequestTopic()
                          .setName(NAME)
                          .setPartitions(
                              List.of(
                                  new OffsetCommitRequestPartition().setCommittedOffset(offset)))));
      assertEquals(
          0,
          callBroker(commit, 8, OffsetCommitResponseData.class)
              .topics()
              .getFirst()
              .partitions()
              .getFirst()
              .errorCode());
      roundCount.incrementAndGet();
      Polling.sleepFor(Duration.ofMillis(2));
    }
  }

  private <R extends ApiMessage> R callBroker(ApiMessage request, int version, Class<R> type) {
    long startTimeMs = getRunningTimeMs();
    ApiMessage response = client.callBroker(request, version);
    maxLatencyMsByApi.merge(
        ApiKeys.forId(request.apiKey()), getRunningTimeMs() - startTimeMs, Math::max);
    return type.cast(response);
  }

  /** Excludes this process's garbage collections, which building a large request causes. */
  private static long getRunningTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime())
        - ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
  }
}
