package io.tidelog.system.failover;

import static io.tidelog.system.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tidelog.cli.admin.Polling;
import io.tidelog.common.ExpectedFailure;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import io.tidelog.system.failover.RecordingProducer.Library;
import io.tidelog.tools.client.KafkaConnection;
import io.tidelog.tools.client.LibrdkafkaProducer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Test;

/**
 * librdkafka logs a refused batch after it has left the in-flight count and before it returns to
 * the queue. A log listener that blocks there lets the next batch overtake it for any duration.
 */
class StalledProducerThreadTest {
  private static final String TOPIC = "stalled";
  private static final Pattern TOPIC_QUERY = Pattern.compile("Request metadata for [0-9]+ topic");

  /** Suspends the library's thread that first logs a message which matches {@code pattern}. */
  private static final class Breakpoint {
    final CompletableFuture<Void> reached = new CompletableFuture<>();
    final CompletableFuture<Void> resumed = new CompletableFuture<>();
    final Pattern pattern;

    Breakpoint(String pattern) {
      this.pattern = Pattern.compile(pattern);
    }

    void onLogMessage(String message) {
      if (pattern.matcher(message).find() && reached.complete(null)) {
        resumed.completeOnTimeout(null, TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
      }
    }

    void waitUntilReached() {
      waitUntil("librdkafka logs " + pattern, reached::isDone);
    }

    void resumeThread() {
      resumed.complete(null);
    }
  }

  private final List<Breakpoint> breakpoints = new CopyOnWriteArrayList<>();
  private final Map<String, Long> acknowledgedOffsets = new HashMap<>();
  private final AtomicInteger pendingTopicQueryCount = new AtomicInteger();
  private Optional<String> fatalError = Optional.empty();
  private volatile boolean hasLoggedRefusal;

  @Test
  void acknowledgesNoBatchThatWasOvertaken() throws ReflectiveOperationException {
    assertOvertakenBatchFails("librdkafka", "application");
  }

  @Test
  void recognizesWrapperByTheDefaultClientId() throws ReflectiveOperationException {
    assertOvertakenBatchFails("wrapper", "rdkafka");
  }

  /** It has a home, so its metadata never names another leader, and no batch is refused. */
  @Test
  void storesBothBatchesOfAWrapperThatReplacesEveryName() throws ReflectiveOperationException {
    runWithStaleLeader(
        "wrapper",
        "application",
        (fixture, client) -> {
          moveTopic(fixture, 1);
          sendValue(client, "overtaken");
          client.loadMetadata(List.of());
          sendValue(client, "overtaking");
        },
        List.of("overtaken", "overtaking"));
    assertFalse(hasLoggedRefusal);
  }

  @Test
  void acknowledgesNoOvertakenBatchOfARenamedWrapperThatIsRoutedToOwners()
      throws ReflectiveOperationException {
    assertOvertakenBatchFails("wrapper", KafkaConnection.DEFAULT_CLIENT_ID);
  }

  @Test
  @ExpectedFailure(bug = "J19", deterministic = false)
  void keepsTheProducerUsableAfterABatchWasOvertaken() throws ReflectiveOperationException {
    assertOvertakenBatchFails("librdkafka", "application");
    assertEquals(Optional.empty(), fatalError);
  }

  private void assertOvertakenBatchFails(String softwareName, String clientId)
      throws ReflectiveOperationException {
    runWithStaleLeader(softwareName, clientId, this::sendOvertakingBatch, List.of("overtaking"));
  }

  private void sendOvertakingBatch(FailoverFixture fixture, LibrdkafkaProducer client) {
    Breakpoint metadataReceived = addBreakpoint("Received metadata.*application requested");
    Breakpoint overtakenSent = addBreakpoint("Sent ProduceRequest");
    Breakpoint overtakenRefused = addBreakpoint("\\[NOT LEADER]");
    Breakpoint overtakingStored = addBreakpoint("BaseSeq 1\\) (delivered|.*duplicate sequence)");
    moveTopic(fixture, 1);

    var refresh = CompletableFuture.runAsync(() -> client.loadMetadata(List.of()));
    metadataReceived.waitUntilReached();
    sendValue(client, "overtaken");
    overtakenSent.waitUntilReached();
    metadataReceived.resumeThread();
    refresh.join();
    overtakenSent.resumeThread();
    overtakenRefused.waitUntilReached();
    sendValue(client, "overtaking");
    overtakingStored.waitUntilReached();
    overtakenRefused.resumeThread();
    // Nothing is logged after the requeue. A longer delay than this only makes the case harmless.
    Polling.sleepFor(Duration.ofMillis(200));
    overtakingStored.resumeThread();
  }

  private void runWithStaleLeader(
      String softwareName,
      String clientId,
      BiConsumer<FailoverFixture, LibrdkafkaProducer> scenario,
      List<String> expectedValues)
      throws ReflectiveOperationException {
    try (var fixture = new FailoverFixture(2, Map.of());
        var producer =
            new RecordingProducer(
                Library.LIBRDKAFKA,
                fixture.cluster.getBootstrap(),
                Map.of(
                    "client.software.name",
                    softwareName,
                    "client.software.version",
                    "1.0",
                    "client.id",
                    clientId,
                    "debug",
                    "msg,metadata,protocol",
                    "topic.metadata.refresh.interval.ms",
                    600_000))) {
      var client = (LibrdkafkaProducer) producer.client;
      client.setLogListener(
          message -> {
            if (message.contains("[NOT LEADER]")) {
              hasLoggedRefusal = true;
            } else if (TOPIC_QUERY.matcher(message).find()) {
              pendingTopicQueryCount.incrementAndGet();
            } else if (message.contains("Received metadata (for ")) {
              pendingTopicQueryCount.decrementAndGet();
            }
            breakpoints.forEach(breakpoint -> breakpoint.onLogMessage(message));
          });
      // A topic treats every producer that is older than itself as expired.
      var _ = fixture.createTopic("earlier", 1, 0);
      producer.sendValue("earlier", 0, "");
      producer.waitForAcknowledgements();
      var _ = fixture.createTopic(TOPIC, 1, 1);
      moveTopic(fixture, 0);

      client.loadMetadata(List.of(TOPIC));
      // Opening the topic starts a second query, whose late response could name the next leader.
      waitUntil("every Metadata request is answered", () -> pendingTopicQueryCount.get() <= 0);

      scenario.accept(fixture, client);
      producer.waitForAcknowledgements();

      fatalError = client.findFatalError();
      assertEquals(
          expectedValues.stream()
              .collect(
                  Collectors.toMap(value -> value, value -> (long) expectedValues.indexOf(value))),
          acknowledgedOffsets);
      assertEquals(
          expectedValues,
          KafkaClients.readRecords(fixture.cluster.getBootstrap(), TOPIC, expectedValues.size())
              .stream()
              .map(ConsumerRecord::value)
              .toList());
    }
  }

  /** Returns once the Metadata of both brokers names the new leader. */
  private static void moveTopic(FailoverFixture fixture, int leaderId) {
    fixture.moveTopic(TOPIC, leaderId);
    var request =
        new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(TOPIC)));
    for (int brokerId = 0; brokerId < 2; brokerId++) {
      try (var client = new WireClient(fixture.cluster.getKafkaAddress(brokerId))) {
        waitUntil(
            "the broker knows the leader",
            () -> {
              MetadataResponseData response = client.callBroker(request, 9);
              return response.topics().find(TOPIC).partitions().stream()
                  .anyMatch(partition -> partition.leaderId() == leaderId);
            });
      }
    }
  }

  private Breakpoint addBreakpoint(String pattern) {
    breakpoints.add(new Breakpoint(pattern));
    return breakpoints.getLast();
  }

  private void sendValue(LibrdkafkaProducer client, String value) {
    client.sendRecord(
        new ProducerRecord<>(TOPIC, 0, null, value.getBytes(UTF_8)),
        (offset, error) -> {
          if (error == null) {
            acknowledgedOffsets.put(value, offset);
          }
        });
  }
}
