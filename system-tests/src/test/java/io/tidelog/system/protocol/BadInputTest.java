package io.tidelog.system.protocol;

import static io.tidelog.system.protocol.Batches.createBatch;
import static io.tidelog.system.protocol.Batches.createProduceRequest;
import static io.tidelog.system.protocol.Batches.getOnlyResult;
import static io.tidelog.system.protocol.Batches.readValues;
import static io.tidelog.system.protocol.ProtocolFixture.PRODUCE_VERSION;
import static io.tidelog.system.protocol.ProtocolFixture.assertAppended;
import static io.tidelog.system.protocol.ProtocolFixture.assertError;
import static io.tidelog.system.protocol.ProtocolFixture.describePartition;
import static io.tidelog.system.protocol.ProtocolFixture.fetchPartition;
import static io.tidelog.system.protocol.ProtocolFixture.listOffset;
import static io.tidelog.system.protocol.ProtocolFixture.produceBatch;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.admin.Polling;
import io.tidelog.common.Address;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import io.tidelog.system.protocol.differential.Namespace;
import io.tidelog.system.protocol.differential.RequestGenerator;
import io.tidelog.system.protocol.differential.ServerState;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Malformed, truncated and oversized requests affect only their own connection. */
class BadInputTest {
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final int MUTATION_COUNT = Integer.getInteger("fuzz.count", 1500);
  private static final long REQUEST_MEMORY_BYTES = 8 << 20;
  private static final long RESPONSE_MEMORY_BYTES = 16 << 20;
  private static final int MAX_CONNECTION_COUNT = 200;
  private static final int MAX_REQUEST_BYTES = 20 << 20;

  @AutoClose
  private static final ProtocolFixture FIXTURE =
      new ProtocolFixture(
          1,
          Map.of(
              "kafka.request.memory.bytes",
              "" + REQUEST_MEMORY_BYTES,
              "kafka.response.memory.bytes",
              "" + RESPONSE_MEMORY_BYTES,
              "kafka.max.connections",
              "" + MAX_CONNECTION_COUNT,
              "kafka.request.max.bytes",
              "" + MAX_REQUEST_BYTES,
              "produce.decompressed.max.bytes",
              "" + (16 << 20),
              "auto.create.topics.enable",
              "false",
              "group.initial.rebalance.delay.ms",
              "0"));

  /** A client with only valid requests, whose connection stays open through every test. */
  @AutoClose private static final WireClient VALID_CLIENT = FIXTURE.createTopic("valid", 1);

  private static long validOffset;

  /** Closes {@code clients} when a test fails too, since all tests share the connection limit. */
  private record Connections(List<WireClient> clients) implements AutoCloseable {
    static Connections openConnections(int count) {
      return new Connections(Stream.generate(() -> FIXTURE.connectTo(0)).limit(count).toList());
    }

    @Override
    public void close() {
      clients.forEach(WireClient::close);
    }
  }

  @AfterEach
  void verifyBrokerServesAndReleasesBuffers() throws IOException {
    assertValidClientIsServed();
    TestCluster.waitUntil(
        "all buffers are released",
        () -> FIXTURE.getMetric(0, "tidelog_kafka_buffered_bytes") == 0);
    assertEquals(
        List.of(),
        Files.readAllLines(FIXTURE.failover.getBroker(0).getLogFile()).stream()
            .filter(line -> line.contains(" ERROR "))
            .distinct()
            .limit(10)
            .toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ffffffff", // A negative size
        "00000003", // A size below that of a header
        "7fffffff", // A size above the limit
        "0000000a7fff", // An unknown API
        "0000000a00037fff00000001ffff", // An unknown version
        "0000000e0003000100000001ffff7fffffff", // An array that is longer than the request
        "000000160000000300000001ffffffff0001000000007fffffff", // The same in Produce
        "474554202f20485454502f312e310d0a0d0a", // HTTP
        "160301020001000200030300" // TLS
      })
  void closesConnectionAfterMalformedFrame(String hexBytes) {
    try (WireClient client = FIXTURE.connectTo(0)) {
      client.sendBytes(HexFormat.of().parseHex(hexBytes));
      assertTrue(client.isClosedByServer());
    }
  }

  @Test
  void reassemblesRequestThatArrivesByteByByte() {
    try (WireClient client = FIXTURE.createTopic("fragmented", 1)) {
      var header = new RequestHeader(ApiKeys.PRODUCE, (short) PRODUCE_VERSION, "", 0);
      for (byte next :
          WireClient.encodeRequest(
              header, createProduceRequest("fragmented", createBatch("value")))) {
        client.sendBytes(new byte[] {next});
        Polling.sleepFor(Duration.ofMillis(1));
      }
      assertAppended(
          0,
          getOnlyResult(
              (ProduceResponseData)
                  AbstractResponse.parseResponse(client.receiveFrame(), header).data()));
    }
  }

  @Test
  void boundsTheMemoryOfRequestsThatNeverEnd() throws Exception {
    byte[] start =
        ByteBuffer.allocate(6 << 20).putInt(MAX_REQUEST_BYTES).putShort(ApiKeys.PRODUCE.id).array();
    try (var senders = Executors.newVirtualThreadPerTaskExecutor();
        var connections = Connections.openConnections(30)) {
      List<WireClient> clients = connections.clients();
      for (WireClient client : clients) {
        var _ = senders.submit(() -> client.sendBytes(start));
      }
      TestCluster.waitUntil(
          "the budget is used",
          () -> FIXTURE.getMetric(0, "tidelog_kafka_buffered_bytes") > REQUEST_MEMORY_BYTES);
      for (int sample = 0; sample < 10; sample++) {
        assertValidClientIsServed();
        // One request at a time may exceed the budget, and each connection may hold one read.
        double usedBytes = FIXTURE.getMetric(0, "tidelog_kafka_buffered_bytes");
        assertTrue(
            usedBytes <= REQUEST_MEMORY_BYTES + MAX_REQUEST_BYTES + clients.size() * (256L << 10),
            "usedBytes=" + usedBytes);
      }
    }
  }

  @Test
  void boundsTheMemoryOfResponsesThatAreNeverRead() {
    MemoryRecords batch = createBatch("x".repeat(100_000));
    try (WireClient producer = FIXTURE.createTopic("unread", 1)) {
      for (int offset = 0; offset < 80; offset++) {
        assertAppended(offset, produceBatch(producer, "unread", batch));
      }
    }
    FetchRequestData request = Batches.createFetchRequest("unread", 0, 1);
    request.topics().getFirst().partitions().getFirst().setPartitionMaxBytes(Integer.MAX_VALUE);
    try (var connections = Connections.openConnections(30)) {
      List<WireClient> clients = connections.clients();
      for (int round = 0; round < 10; round++) {
        clients.forEach(client -> client.sendRequest(request, ProtocolFixture.FETCH_VERSION));
        assertValidClientIsServed();
        // The last large response may exceed the budget, and later ones have one batch.
        double usedBytes = FIXTURE.getMetric(0, "tidelog_kafka_buffered_bytes");
        assertTrue(
            usedBytes <= RESPONSE_MEMORY_BYTES + (16 << 20) + clients.size() * (1L << 20),
            "usedBytes=" + usedBytes);
      }
    }
  }

  /** Network threads admit connections concurrently, so the last one need not be in excess. */
  @Test
  void closesConnectionsBeyondTheLimit() throws Exception {
    int connectionCount = MAX_CONNECTION_COUNT + 10;
    // VALID_CLIENT also counts toward the limit.
    int excessCount = connectionCount + 1 - MAX_CONNECTION_COUNT;
    try (var readers = Executors.newVirtualThreadPerTaskExecutor();
        var connections = Connections.openConnections(connectionCount)) {
      var results = new ExecutorCompletionService<Boolean>(readers);
      for (WireClient client : connections.clients()) {
        var _ = results.submit(client::isClosedByServer);
      }
      for (int closedCount = 0; closedCount < excessCount; closedCount++) {
        assertTrue(results.take().get(), "closedCount=" + closedCount);
      }
      assertValidClientIsServed();
    }
    TestCluster.waitUntil(
        "the connections are closed", () -> FIXTURE.getMetric(0, "tidelog_kafka_connections") < 10);
  }

  @Test
  void refusesOversizedBatchesAndDecompressionBombs() {
    try (WireClient client = FIXTURE.createTopic("oversized", 1)) {
      assertError(
          Errors.MESSAGE_TOO_LARGE,
          produceBatch(client, "oversized", createBatch("x".repeat(2 << 20))).errorCode());
      var records =
          Stream.generate(() -> new SimpleRecord(new byte[900 << 10]))
              .limit(20)
              .toArray(SimpleRecord[]::new);
      for (CompressionType codec : EnumSet.complementOf(EnumSet.of(CompressionType.NONE))) {
        MemoryRecords bomb = MemoryRecords.withRecords(Compression.of(codec).build(), records);
        assertError(Errors.MESSAGE_TOO_LARGE, produceBatch(client, "oversized", bomb).errorCode());
      }
      assertAppended(
          0,
          produceBatch(
              client,
              "oversized",
              MemoryRecords.withRecords(Compression.zstd().build(), Arrays.copyOf(records, 10))));
    }
  }

  @Test
  void closesConnectionAfterMillionsOfEmptyElements() {
    int topicCount = 8_000_000;
    int sizeBytes = 14 + 2 * topicCount;
    try (WireClient client = FIXTURE.connectTo(0)) {
      client.sendBytes(
          ByteBuffer.allocate(Integer.BYTES + sizeBytes)
              .putInt(sizeBytes)
              .putShort(ApiKeys.METADATA.id)
              .putShort((short) 1)
              .putInt(0)
              .putShort((short) -1)
              .putInt(topicCount)
              .array());
      assertTrue(client.isClosedByServer());
    }
  }

  /** A response can be far larger than the element that asks for it. */
  @Test
  void survivesRequestsThatRepeatAnElementUpToTheLimit() {
    Namespace names = createNamespace("repeated-");
    for (var api : listApis()) {
      ApiKeys apiKey = ApiKeys.forId(api.apiKey());
      ApiMessage request =
          RequestGenerator.generateRequest(
              apiKey, api.maxVersion(), SEED, 0, names, new ServerState());
      if (request instanceof DescribeConfigsRequestData configs) {
        configs
            .setIncludeDocumentation(true)
            .setIncludeSynonyms(true)
            .resources()
            .forEach(resource -> resource.setConfigurationKeys(null));
      }
      RequestGenerator.repeatElements(request, 20_000);
      byte[] frame =
          WireClient.encodeRequest(new RequestHeader(apiKey, api.maxVersion(), "", 0), request);

      sendOnNewConnection(frame, Duration.ofSeconds(1));
      Assertions.assertDoesNotThrow(BadInputTest::assertValidClientIsServed, apiKey::name);
    }
  }

  @Test
  void survivesMutatedRequestsOfEveryApi() {
    Namespace names = createNamespace("fuzzed-");
    var apis = listApis();
    var random = new SplittableRandom(SEED);
    for (int index = 0; index < MUTATION_COUNT; index++) {
      var api = apis.get(index % 2 == 0 ? index / 2 % 2 : random.nextInt(apis.size()));
      ApiKeys apiKey = ApiKeys.forId(api.apiKey());
      short version =
          (short)
              random.nextInt(
                  Math.max(api.minVersion(), apiKey.oldestVersion()), api.maxVersion() + 1);
      byte[] frame =
          WireClient.encodeRequest(
              new RequestHeader(apiKey, version, "", index),
              RequestGenerator.generateRequest(
                  apiKey, version, random.nextLong(), 10, names, new ServerState()));
      sendOnNewConnection(mutateFrame(frame, random), Duration.ofMillis(50));
    }
    // Whatever was accepted must be readable.
    try (WireClient client = FIXTURE.connectTo(0)) {
      long acceptedCount = 0;
      for (int index = 0; index < 4; index++) {
        String topic = names.getTopic(index);
        long startOffset =
            listOffset(client, topic, ListOffsetsRequest.EARLIEST_TIMESTAMP).offset();
        var result = fetchPartition(client, topic, startOffset);
        assertTrue(readValues(result).size() >= result.highWatermark() - startOffset, topic);
        acceptedCount += result.highWatermark();
      }
      assertTrue(acceptedCount > 0);
    }
  }

  /** Keeps the size field right, so that the parser and not the framing sees the damage. */
  private static byte[] mutateFrame(byte[] frame, SplittableRandom random) {
    int firstIndex = 12;
    byte[] mutated =
        random.nextInt(5) == 0
            ? Arrays.copyOf(frame, random.nextInt(firstIndex + 1, frame.length + 8))
            : frame;
    for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
      int[] values = {0, 1, -1, 0x7f, 0x80, random.nextInt()};
      int index = random.nextInt(firstIndex, mutated.length);
      Arrays.fill(
          mutated,
          index,
          Math.min(mutated.length, index + random.nextInt(1, 5)),
          (byte) values[random.nextInt(values.length)]);
    }
    return ByteBuffer.wrap(mutated).putInt(mutated.length - Integer.BYTES).array();
  }

  /** Returns after a response, a disconnect or {@code timeout}, since a valid request may wait. */
  private static void sendOnNewConnection(byte[] frame, Duration timeout) {
    Address address = FIXTURE.failover.cluster.getKafkaAddress(0);
    Socket socket =
        Assertions.assertDoesNotThrow(
            () -> new Socket(address.host(), address.port()), "the broker accepts connections");
    try (socket) {
      socket.setSoTimeout((int) timeout.toMillis());
      socket.setSoLinger(true, 0);
      socket.getOutputStream().write(frame);
      var _ = socket.getInputStream().read();
    } catch (IOException e) {
      // The timeout and a reset by the broker are both acceptable outcomes.
    }
  }

  private static Namespace createNamespace(String prefix) {
    var names = new Namespace(prefix, System.currentTimeMillis());
    IntStream.range(0, 4).forEach(index -> FIXTURE.createTopic(names.getTopic(index), 2).close());
    return names;
  }

  /** The first two are Produce and Fetch. */
  private static List<ApiVersionsResponseData.ApiVersion> listApis() {
    return List.copyOf(
        VALID_CLIENT
            .<ApiVersionsResponseData>callBroker(new ApiVersionsRequestData(), 0)
            .apiKeys());
  }

  private static void assertValidClientIsServed() {
    assertAppended(validOffset, produceBatch(VALID_CLIENT, "valid", createBatch("value")));
    assertEquals(
        List.of("value"), readValues(fetchPartition(VALID_CLIENT, "valid", validOffset++)));
    assertEquals(0, describePartition(VALID_CLIENT, "valid").leaderId());
  }
}
