package io.tidelog.system.protocol.differential;

import static java.util.Objects.requireNonNullElse;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.security.authorizer.AclEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends the same seeded requests to Tidelog and to Apache Kafka, at every version that Tidelog
 * advertises, and compares the responses. docs/reference/protocol.md says how to run it.
 */
class DifferentialTest {
  private static final long FIRST_SEED = Long.getLong("differential.seed", 1);
  private static final int SEQUENCE_COUNT = Integer.getInteger("differential.sequences", 25);
  private static final int SHARE_SEQUENCE_COUNT =
      Integer.getInteger("differential.share.sequences", 3);
  private static final boolean TRACE = Boolean.getBoolean("differential.trace");
  private static final int STEP_COUNT = 200;
  private static final int INVALID_PERCENT = 6;

  /** Kafka applies these to its broker after it has answered, and writes markers likewise. */
  private static final Pattern ASYNCHRONOUS_API =
      Pattern.compile("(CREATE|DELETE|ALTER|INCREMENTAL)_.*|END_TXN|INIT_PRODUCER_ID");

  private static final Pattern READ_ONLY_API =
      Pattern.compile(
          "(DESCRIBE|LIST|SASL|FIND|ELECT)_.*|.*(FETCH|DESCRIBE|METADATA|VERSIONS|EPOCH)");
  private static final Map<ApiKeys, Integer> WEIGHTS =
      Map.of(
          ApiKeys.PRODUCE,
          16,
          ApiKeys.FETCH,
          10,
          ApiKeys.LIST_OFFSETS,
          5,
          ApiKeys.METADATA,
          3,
          ApiKeys.INIT_PRODUCER_ID,
          3,
          ApiKeys.JOIN_GROUP,
          3,
          ApiKeys.OFFSET_COMMIT,
          3,
          ApiKeys.OFFSET_FETCH,
          3,
          ApiKeys.END_TXN,
          2,
          ApiKeys.ADD_PARTITIONS_TO_TXN,
          2);

  private final Set<String> untestedVersions = new TreeSet<>();
  private final Map<String, Integer> countsByDifference = new TreeMap<>();
  private final Map<String, String> examplesByDifference = new TreeMap<>();
  private final Map<Short, Integer> versionPositionsByApi = new HashMap<>();
  private int requestCount;
  private int refusedCount;

  @Test
  void answersAsKafkaDoes(@TempDir Path directory) throws IOException {
    ReferenceKafka.requireInstallation();
    try (var reference = new ReferenceKafka(directory);
        var cluster =
            TestCluster.startCluster(
                1,
                Map.of(
                    "kafka.acl.mode",
                    "on",
                    "kafka.acl.allow.if.none",
                    "true",
                    "auto.create.topics.enable",
                    "false",
                    "group.initial.rebalance.delay.ms",
                    "0",
                    // Records in objects arrive in a later response, so none is uploaded.
                    "flush.interval.ms",
                    "86400000"));
        var tidelog = new ServerUnderTest(cluster.getBootstrap());
        var kafka = new ServerUnderTest(reference.getBootstrap())) {
      List<ApiVersionsResponseData.ApiVersion> apis = new ArrayList<>();
      for (var api : tidelog.getApiVersions()) {
        ApiKeys apiKey = ApiKeys.forId(api.apiKey());
        api.setMinVersion((short) Math.max(api.minVersion(), apiKey.oldestVersion()));
        if (!apiKey.name().contains("SHARE_")) {
          apis.addAll(Collections.nCopies(WEIGHTS.getOrDefault(apiKey, 1), api));
        }
        IntStream.rangeClosed(api.minVersion(), api.maxVersion())
            .forEach(version -> untestedVersions.add(apiKey + " " + version));
      }
      List.of(tidelog, kafka).forEach(DifferentialTest::verifyGroupOfARefusedCommit);
      int versionCount = untestedVersions.size();
      for (long seed = FIRST_SEED; seed < FIRST_SEED + SEQUENCE_COUNT; seed++) {
        runSequence(seed, apis, List.of(tidelog, kafka));
      }
      for (long seed = FIRST_SEED; seed < FIRST_SEED + SHARE_SEQUENCE_COUNT; seed++) {
        runShareSequence(seed, List.of(tidelog, kafka));
      }
      System.out.printf(
          "%d requests, %d with an error, at %d of %d versions%n",
          requestCount, refusedCount, versionCount - untestedVersions.size(), versionCount);
    }
    countsByDifference.forEach(
        (difference, count) ->
            System.out.printf(
                "%5d x %s%n%s",
                count, difference, examplesByDifference.getOrDefault(difference, "")));
    assertEquals(Set.of(), examplesByDifference.keySet());
    assertEquals(Set.of(), untestedVersions);
  }

  /** The group of a refused commit appears with the next write of another group. */
  private static void verifyGroupOfARefusedCommit(ServerUnderTest server) {
    var names = new Namespace("s0-", 0);
    String group = names.getGroup(0);
    server.beginSequence(names, List.of());
    TestCluster.waitUntil(
        "the commit is refused",
        () -> server.commitOffset(group, "x".repeat(5000)) == Errors.OFFSET_METADATA_TOO_LARGE);
    server.awaitPropagation();
    assertEquals("Dead", server.getGroupState(group));
    server.publishGroups();
    assertEquals("Empty", server.getGroupState(group));
    server.endSequence();
  }

  private void runSequence(
      long seed, List<ApiVersionsResponseData.ApiVersion> apis, List<ServerUnderTest> servers) {
    var random = new SplittableRandom(seed);
    Namespace names = createNamespace("s" + seed + "-");
    List<AclBinding> acls = seed % 3 == 0 ? generateAcls(random, names) : List.of();
    servers.forEach(server -> server.beginSequence(names, acls));
    awaitPropagation(servers);
    boolean statesMatch = true;
    for (int step = 0; statesMatch && step < STEP_COUNT; step++) {
      var api = apis.get(random.nextInt(apis.size()));
      if (api.apiKey() == ApiKeys.WRITE_TXN_MARKERS.id && step < STEP_COUNT * 3 / 4) {
        continue; // Kafka writes markers that Tidelog refuses, which ends the sequence.
      }
      short version = selectVersion(api, random);
      long requestSeed = random.nextLong();
      Function<ServerState, ApiMessage> createRequest =
          server ->
              RequestGenerator.generateRequest(
                  ApiKeys.forId(api.apiKey()),
                  version,
                  requestSeed,
                  INVALID_PERCENT,
                  names,
                  server);
      statesMatch = compareResponses(version, createRequest, names, servers).isPresent();
    }
    servers.forEach(ServerUnderTest::endSequence);
  }

  private void runShareSequence(long seed, List<ServerUnderTest> servers) {
    Namespace names = createNamespace("share" + seed + "-");
    servers.forEach(server -> server.beginSequence(names, List.of()));
    servers.forEach(server -> server.setGroupConfigs(ShareSequence.GROUP_CONFIGS));
    awaitPropagation(servers);
    new ShareSequence(
            new Choices(new SplittableRandom(seed), INVALID_PERCENT),
            names,
            servers,
            (version, createRequest) -> compareResponses(version, createRequest, names, servers))
        .runSequence();
    servers.forEach(ServerUnderTest::endSequence);
  }

  /**
   * The prefix depends only on the seed: a topic whose name has the 16-bit hash of a deleted one
   * starts at a higher leader epoch, and that must not depend on the time of the run.
   */
  private static Namespace createNamespace(String prefix) {
    return new Namespace(prefix, System.currentTimeMillis() - 10_000);
  }

  /**
   * Starts each API at a random version and then cycles, so that a short run covers every version.
   */
  private short selectVersion(ApiVersionsResponseData.ApiVersion api, SplittableRandom random) {
    int position =
        versionPositionsByApi.merge(
            api.apiKey(), random.nextInt(1000), (previous, _) -> previous + 1);
    return (short) (api.minVersion() + position % (api.maxVersion() - api.minVersion() + 1));
  }

  /**
   * Returns Tidelog's response, or its request if it disconnected, while the servers' states agree.
   */
  private Optional<ApiMessage> compareResponses(
      short version,
      Function<ServerState, ApiMessage> createRequest,
      Namespace names,
      List<ServerUnderTest> servers) {
    List<ApiMessage> requests =
        servers.stream().map(ServerUnderTest::getState).map(createRequest).toList();
    ApiKeys apiKey = ApiKeys.forId(requests.getFirst().apiKey());
    List<ApiMessage> responses =
        IntStream.range(0, 2)
            .mapToObj(
                serverIndex ->
                    servers.get(serverIndex).sendRequest(requests.get(serverIndex), version))
            .toList();
    if (ASYNCHRONOUS_API.matcher(apiKey.name()).matches()) {
      awaitPropagation(servers);
    }
    Map<String, String> actual = flattenResponse(responses.get(0), names, servers.get(0));
    Map<String, String> expected = flattenResponse(responses.get(1), names, servers.get(1));
    if ((apiKey == ApiKeys.OFFSET_COMMIT || apiKey == ApiKeys.TXN_OFFSET_COMMIT)
        && !actual.containsValue("NONE")) {
      // The commit stored nothing, so an earlier sequence's timer could publish a group on only one
      // server.
      servers.forEach(ServerUnderTest::publishGroups);
    }
    String exchange =
        "    %s version %d %s%n    Tidelog %s%n    Kafka   %s%n"
            .formatted(
                names.prefix(), version, requests.getFirst(), responses.get(0), responses.get(1));
    if (TRACE) {
      System.out.print(exchange);
    }
    requestCount++;
    refusedCount +=
        expected.entrySet().stream()
                .anyMatch(
                    entry ->
                        entry.getKey().endsWith("errorCode") && !entry.getValue().equals("NONE"))
            ? 1
            : 0;
    untestedVersions.remove(apiKey + " " + version);
    List<String> differences = listDifferences(apiKey, actual, expected);
    for (String difference : differences) {
      String reason = KnownDifferences.findReason(difference);
      countsByDifference.merge(reason == null ? difference : "known: " + reason, 1, Integer::sum);
      if (reason == null) {
        examplesByDifference.putIfAbsent(difference, exchange);
      }
    }
    if (apiKey == ApiKeys.INIT_PRODUCER_ID
        && expected.get("errorCode").matches("INVALID_PRODUCER_EPOCH|PRODUCER_FENCED")) {
      // Kafka has aborted any open transaction although it refused the request.
      return Optional.empty();
    }
    boolean statesMatch =
        apiKey == ApiKeys.SHARE_FETCH
            ? differences.isEmpty()
            : READ_ONLY_API.matcher(apiKey.name()).matches()
                || listSuccesses(actual).equals(listSuccesses(expected));
    return statesMatch
        ? Optional.of(requireNonNullElse(responses.getFirst(), requests.getFirst()))
        : Optional.empty();
  }

  /** Reports only the error codes if any differs, since the other fields follow from them. */
  private static List<String> listDifferences(
      ApiKeys apiKey, Map<String, String> actual, Map<String, String> expected) {
    List<String> paths =
        Stream.concat(actual.keySet().stream(), expected.keySet().stream())
            .filter(path -> !Objects.equals(actual.get(path), expected.get(path)))
            .toList();
    List<String> errorPaths = paths.stream().filter(path -> path.endsWith("errorCode")).toList();
    return (errorPaths.isEmpty() ? paths : errorPaths)
        .stream()
            .map(
                path ->
                    "%s %s: Tidelog %s, Kafka %s"
                        .formatted(
                            apiKey,
                            path.replaceAll("\\[[^]]*]", ""),
                            actual.getOrDefault(path, "absent"),
                            expected.getOrDefault(path, "absent")))
            .distinct()
            .toList();
  }

  private static List<String> listSuccesses(Map<String, String> fields) {
    return fields.keySet().stream()
        .filter(path -> path.endsWith("errorCode") && fields.get(path).equals("NONE"))
        .toList();
  }

  private static Map<String, String> flattenResponse(
      ApiMessage response, Namespace names, ServerUnderTest server) {
    return response == null
        ? Map.of("errorCode", "DISCONNECTED")
        : ResponseFields.flattenResponse(response, names, server.getState());
  }

  private static void awaitPropagation(List<ServerUnderTest> servers) {
    servers.parallelStream().forEach(ServerUnderTest::awaitPropagation);
  }

  private static List<AclBinding> generateAcls(SplittableRandom random, Namespace names) {
    Map<String, ResourceType> resources =
        new TreeMap<>(Map.of(Resource.CLUSTER_NAME, ResourceType.CLUSTER));
    IntStream.range(0, Namespace.TOPIC_COUNT)
        .forEach(index -> resources.put(names.getTopic(index), ResourceType.TOPIC));
    for (int index = 0; index < Namespace.NAME_COUNT; index++) {
      resources.put(names.getGroup(index), ResourceType.GROUP);
      resources.put(names.getTransactionalId(index), ResourceType.TRANSACTIONAL_ID);
    }
    List<AclBinding> acls = new ArrayList<>();
    int allowedPercent = random.nextInt(10, 70);
    resources.forEach(
        (name, type) ->
            AclEntry.supportedOperations(type).stream()
                .sorted()
                .filter(_ -> random.nextInt(100) < allowedPercent)
                .forEach(
                    operation ->
                        acls.add(ServerUnderTest.createRestrictedAcl(type, name, operation))));
    return acls;
  }
}
