package io.tidelog.system.security;

import static io.tidelog.system.KafkaClients.getResult;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cli.local.LocalNode;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import io.tidelog.system.protocol.differential.Namespace;
import io.tidelog.system.protocol.differential.RequestGenerator;
import io.tidelog.system.protocol.differential.ServerState;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Sends well-formed but extreme requests of every API, with and without permission, while a second
 * client must stay served. docs/reference/protocol.md lists the options for a long run.
 */
class ExtremeRequestFuzzTest {
  private static final long FIRST_SEED = Long.getLong("fuzz.seed", 1);
  private static final int REQUEST_COUNT = Integer.getInteger("fuzz.count", 250);
  private static final Duration MIN_DURATION = Duration.ofMinutes(Long.getLong("fuzz.minutes", 0));

  /** The default detects a blocked thread on any machine. It is not a speed target. */
  private static final long MAX_LATENCY_MS = Long.getLong("fuzz.latency.ms", 10_000);

  private static final long MAX_LOG_BYTES_PER_REQUEST = 256 << 10;
  private static final int RESPONSE_TIMEOUT_MS = 2000;
  private static final int REPORTED_CASE_COUNT = 40;
  private static final Namespace NAMES = new Namespace("fuzzed-", System.currentTimeMillis());

  private record Outcome(LatencyProbe.Latency latency, long cpuTimeMs, String description) {}

  @AutoClose
  private final SecureCluster secure =
      new SecureCluster(
          1,
          false,
          Map.of(
              "kafka.sasl.mechanisms",
              "PLAIN,SCRAM-SHA-256",
              "kafka.admin.password",
              SecureCluster.ADMIN_PASSWORD,
              "auto.create.topics.enable",
              "false"));

  private final LocalNode broker = secure.cluster.getBroker(0);
  private final List<Outcome> outcomes = new ArrayList<>();
  private final List<String> violations = new ArrayList<>();
  private double maxResidentBytes;

  @Test
  @Timeout(value = 2, unit = TimeUnit.HOURS)
  void servesSecondClientDuringExtremeRequests() throws IOException {
    try (Admin admin = Admin.create(secure.getProperties("admin"));
        var probe = new LatencyProbe(secure, admin)) {
      createUsers(admin);
      List<ApiVersionsResponseData.ApiVersion> apis = listApis();
      long endTimeNs = System.nanoTime() + MIN_DURATION.toNanos();
      for (long seed = FIRST_SEED;
          seed < FIRST_SEED + REQUEST_COUNT || System.nanoTime() - endTimeNs < 0;
          seed++) {
        var api = apis.get(Math.floorMod(seed, apis.size()));
        runCase(seed, api, probe);
        if (api.apiKey() == ApiKeys.CREATE_TOPICS.id || api.apiKey() == ApiKeys.CREATE_ACLS.id) {
          deleteCreatedResources(admin);
          var _ = probe.takeMaxLatency();
        }
      }
    } finally {
      printReport();
    }
    assertEquals(List.of(), violations);
    TestCluster.waitUntil(
        "all buffers are released",
        () -> assertDoesNotThrow(broker::scrapeMetrics).getSum("tidelog_kafka_handler_bytes") == 0);
  }

  private void runCase(long seed, ApiVersionsResponseData.ApiVersion api, LatencyProbe probe)
      throws IOException {
    var random = new SplittableRandom(seed);
    ApiKeys apiKey = ApiKeys.forId(api.apiKey());
    short version =
        (short)
            random.nextInt(
                Math.max(api.minVersion(), apiKey.oldestVersion()), api.maxVersion() + 1);
    ExtremeRequests.Frame frame =
        ExtremeRequests.createFrame(
            RequestGenerator.generateRequest(apiKey, version, seed, 0, NAMES, new ServerState()),
            version,
            random);
    String user = random.nextInt(4) == 0 ? "denied" : "allowed";
    int connectionCount = random.nextInt(4) == 0 ? 6 : 1;
    String description =
        "seed=%d, %s, %d connections, %s"
            .formatted(seed, user, connectionCount, frame.description());
    long logSizeBytes = Files.size(broker.getLogFile());
    double cpuSeconds = broker.scrapeMetrics().getSum("process_cpu_seconds_total");

    sendFrame(frame.bytes(), user, connectionCount);

    LatencyProbe.Latency latency = assertDoesNotThrow(probe::takeMaxLatency, description);
    var metrics = broker.scrapeMetrics();
    maxResidentBytes = Math.max(maxResidentBytes, metrics.getSum("process_resident_memory_bytes"));
    outcomes.add(
        new Outcome(
            latency,
            (long) ((metrics.getSum("process_cpu_seconds_total") - cpuSeconds) * 1000),
            description));
    if (latency.durationMs() > MAX_LATENCY_MS) {
      violations.add(latency + ": " + description);
    }
    verifyLog(logSizeBytes, description);
  }

  /** Returns after a response, a disconnect or a timeout, since a valid request may wait. */
  private void sendFrame(byte[] frame, String user, int connectionCount) {
    List<WireClient> clients =
        Stream.generate(() -> secure.connectAs(0, user)).limit(connectionCount).toList();
    CompletableFuture.allOf(
            clients.stream()
                .map(
                    client ->
                        CompletableFuture.runAsync(
                            () -> {
                              client.sendBytes(frame);
                              var _ = client.isClosedByServer();
                            },
                            Thread::startVirtualThread))
                .toArray(CompletableFuture<?>[]::new))
        .orTimeout(RESPONSE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .exceptionally(_ -> null)
        .join();
    clients.forEach(WireClient::close);
  }

  private void verifyLog(long startPosition, String description) throws IOException {
    try (InputStream log = Files.newInputStream(broker.getLogFile())) {
      log.skipNBytes(startPosition);
      String text = new String(log.readAllBytes(), UTF_8);
      if (text.length() > MAX_LOG_BYTES_PER_REQUEST) {
        violations.add(text.length() + " bytes of log: " + description);
      }
      text.lines()
          .filter(line -> line.contains(" ERROR "))
          .findFirst()
          .ifPresent(
              line ->
                  violations.add(
                      line.substring(0, Math.min(line.length(), 200)) + ": " + description));
    }
  }

  private void createUsers(Admin admin) {
    getResult(
        admin
            .createTopics(
                IntStream.range(0, 4)
                    .mapToObj(index -> new NewTopic(NAMES.getTopic(index), 2, (short) 1))
                    .toList())
            .all());
    secure.createUser(admin, "denied");
    secure.createUser(admin, "allowed");
    for (ResourceType type :
        List.of(ResourceType.TOPIC, ResourceType.GROUP, ResourceType.TRANSACTIONAL_ID)) {
      secure.allowOperations(admin, "allowed", type, NAMES.prefix(), AclOperation.ALL);
    }
    secure.allowOperations(
        admin, "allowed", ResourceType.CLUSTER, Resource.CLUSTER_NAME, AclOperation.ALL);
  }

  /** Keeps later cases independent of the topics and ACLs that this one created. */
  private static void deleteCreatedResources(Admin admin) {
    getResult(admin.listTopics().names()).stream()
        .filter(name -> name.startsWith(NAMES.getTopic(4)) || name.startsWith(NAMES.getTopic(5)))
        .gather(Gatherers.windowFixed(50))
        .map(names -> admin.deleteTopics(names).all())
        .forEach(KafkaClients::getResult);
    getResult(
        admin
            .deleteAcls(
                List.of(
                    new AclBindingFilter(
                        new ResourcePatternFilter(ResourceType.ANY, null, PatternType.ANY),
                        new AccessControlEntryFilter(
                            "User:" + NAMES.prefix() + "user0",
                            null,
                            AclOperation.ANY,
                            AclPermissionType.ANY))))
            .all());
  }

  /** Produce and Fetch are listed several times. */
  private List<ApiVersionsResponseData.ApiVersion> listApis() {
    try (WireClient client = secure.connectTo(0)) {
      return client
          .<ApiVersionsResponseData>callBroker(new ApiVersionsRequestData(), 0)
          .apiKeys()
          .stream()
          .flatMap(
              api -> Collections.nCopies(api.apiKey() <= ApiKeys.FETCH.id ? 4 : 1, api).stream())
          .toList();
    }
  }

  private void printReport() {
    System.out.printf(
        "%d requests; the broker's resident memory reached %.0f MB%n",
        outcomes.size(), maxResidentBytes / 1e6);
    violations.forEach(violation -> System.out.println("Violation: " + violation));
    for (ToLongFunction<Outcome> measure :
        List.<ToLongFunction<Outcome>>of(
            outcome -> outcome.latency().durationMs(), Outcome::cpuTimeMs)) {
      System.out.println(
          "The second client's slowest request, the broker's CPU time, and the case:");
      outcomes.stream()
          .sorted(Comparator.comparingLong(measure).reversed())
          .limit(REPORTED_CASE_COUNT)
          .forEach(
              outcome ->
                  System.out.printf(
                      "%5d ms %-13s %6d ms  %s%n",
                      outcome.latency().durationMs(),
                      outcome.latency().apiKey(),
                      outcome.cpuTimeMs(),
                      outcome.description()));
    }
  }
}
