package io.tidelog.system.protocol;

import static io.tidelog.system.protocol.ProtocolFixture.FETCH_VERSION;
import static io.tidelog.system.protocol.ProtocolFixture.PRODUCE_VERSION;
import static io.tidelog.system.protocol.ProtocolFixture.assertAppended;
import static io.tidelog.system.protocol.ProtocolFixture.produceBatch;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.broker.BrokerMemory;
import io.tidelog.broker.network.ListenerSettings;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.ClusterDefinition;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cloud.s3.ObjectFault;
import io.tidelog.common.Address;
import io.tidelog.common.settings.Settings;
import io.tidelog.log.LogSettings;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import io.tidelog.tools.client.KafkaConnection;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Fills the caches and the budgets of an owner, a home and a reader at once, and uploads the
 * backlog of an outage meanwhile. With -Dmemory.bytes=6GiB, it needs 12 GiB of memory.
 */
class DirectMemoryTest {
  private static final String MEMORY_BYTES = System.getProperty("memory.bytes", "1536MiB");
  private static final Settings SCALED =
      new BrokerMemory(new Settings(Map.of("memory.bytes", MEMORY_BYTES))).getScaledSettings();
  private static final long RESPONSE_BYTES =
      SCALED.getValue(ListenerSettings.RESPONSE_MEMORY_BYTES);
  private static final int VALUE_BYTES = 900_000;

  /** One and a half hot caches. */
  private static final int BATCH_COUNT =
      (int) (SCALED.getValue(LogSettings.HOT_CACHE_BYTES) * 3 / 2 / VALUE_BYTES);

  @AutoClose private final TestCluster cluster = TestCluster.reserveCluster();
  private final List<WireClient> clients = new ArrayList<>();
  private final byte[] value = new byte[VALUE_BYTES];
  private long endOffset;

  @AfterEach
  void closeClients() {
    clients.forEach(WireClient::close);
    clients.clear();
  }

  @Test
  void servesProducersAndConsumersWhileAllBudgetsAreFull() throws IOException {
    new SplittableRandom(1).nextBytes(value);
    startCluster();
    LocalNode owner = cluster.getBroker(0);
    LocalNode home = cluster.getBroker(1);
    LocalNode reader = cluster.getCluster().getNode(Role.READER, 0);
    List<LocalNode> nodes = List.of(owner, home, reader);
    try (var admin = cluster.createKafkaAdmin();
        var objects = cluster.createObjectServiceAdmin();
        var producer = new WireClient(cluster.getKafkaAddress(0))) {
      KafkaClients.getResult(
          admin.createTopics(List.of(new NewTopic("events", Map.of(0, List.of(0))))).all());
      TestCluster.waitUntil(
          "broker 0 owns the partition",
          () -> ProtocolFixture.fetchPartition(producer, "events", 0).errorCode() == 0);
      produceBatches(producer);

      fillBudgets(owner, home, reader);
      objects.setFaultProbability(ObjectFault.UNAVAILABLE, 1);
      produceBatches(producer);
      objects.setFaultProbability(ObjectFault.UNAVAILABLE, 0);
      fillBudgets(owner, home, reader);
      TestCluster.waitUntil(
          "the backlog is uploaded",
          () -> {
            nodes.forEach(DirectMemoryTest::assertResponsesAreBounded);
            return getMetric(owner, "tidelog_log_unuploaded_bytes") == 0;
          });
    }

    closeClients();
    for (LocalNode node : nodes) {
      TestCluster.waitUntil(
          node + " has released its buffers",
          () -> getMetric(node, "tidelog_kafka_buffered_bytes") == 0);
      assertReadable(openClient(node, node.equals(home)));
      assertFalse(Files.readString(node.getLogFile()).contains("OutOfMemoryError"), node::toString);
    }
  }

  private void startCluster() {
    var settings = new HashMap<>(TestCluster.FAST_SETTINGS);
    settings.keySet().removeAll(List.of("cache.hot.bytes", "cache.cold.bytes"));
    settings.putAll(
        Map.of(
            "memory.bytes", MEMORY_BYTES,
            "wal.capacity.bytes", "" + 8 * SCALED.getValue(LogSettings.HOT_CACHE_BYTES),
            "flush.interval.ms", "1000",
            "balancer.enabled", "false",
            "broker.suspicion.timeout.ms", "60000",
            "broker.session.timeout.ms", "60000",
            "wal.stall.timeout.ms", "60000"));
    LocalCluster.createCluster(
            cluster.getDirectory(),
            ClusterDefinition.of(cluster.getBasePort(), 2, 1, settings)
                .withNodeCount(Role.READER, 1))
        .startCluster();
  }

  private void produceBatches(WireClient producer) {
    for (int count = 0; count < BATCH_COUNT; count++) {
      assertAppended(endOffset++, produceBatch(producer, "events", createBatch()));
    }
  }

  private MemoryRecords createBatch() {
    return MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(value));
  }

  /** Each node gets clients that never read, for three times its response memory. */
  private void fillBudgets(LocalNode owner, LocalNode home, LocalNode reader) throws IOException {
    long clientCount = 3 * RESPONSE_BYTES / VALUE_BYTES;
    byte[] produceRequest =
        WireClient.encodeRequest(
            new RequestHeader(
                ApiKeys.PRODUCE, (short) PRODUCE_VERSION, KafkaConnection.DEFAULT_CLIENT_ID, 0),
            Batches.createProduceRequest("events", createBatch()));
    for (LocalNode node : List.of(owner, reader, home)) {
      for (long index = 0; index < clientCount; index++) {
        var request =
            Batches.createFetchRequest("events", index * endOffset / clientCount, 1)
                .setMinBytes(1)
                .setMaxWaitMs(20_000);
        WireClient client = openClient(node, node.equals(home));
        // The kernel accepts the first responses.
        for (int count = 0; count < 6; count++) {
          client.sendRequest(request, FETCH_VERSION);
        }
      }
      // A request of 300 KB makes the broker allocate memory for all of it.
      for (long index = 0; index < clientCount / 6; index++) {
        openClient(node, false).sendBytes(Arrays.copyOf(produceRequest, 300_000));
      }
      TestCluster.waitUntil(
          node + " has unsent responses",
          () -> getResponseBytes(node) > RESPONSE_BYTES * (node.equals(home) ? 0.25 : 0.5));
    }
  }

  private WireClient openClient(LocalNode node, boolean homed) throws IOException {
    Address address = node.getAddress(ListenerSettings.KAFKA_PORT);
    var socket = new Socket();
    socket.setReceiveBufferSize(32 << 10);
    socket.setSendBufferSize(1 << 20);
    socket.connect(new InetSocketAddress(address.host(), address.port()));
    clients.add(new WireClient(socket));
    if (homed) {
      clients.getLast().setClientId("homed");
    }
    return clients.getLast();
  }

  private void assertReadable(WireClient client) {
    for (long offset : List.of(0L, endOffset / 2, endOffset - 1)) {
      var request =
          Batches.createFetchRequest("events", offset, 1).setMinBytes(1).setMaxWaitMs(1000);
      TestCluster.waitUntil(
          "offset=" + offset + " is read",
          () -> {
            var result =
                Batches.getOnlyResult(client.<FetchResponseData>callBroker(request, FETCH_VERSION));
            var records = ((MemoryRecords) result.records()).records().iterator();
            if (!records.hasNext()) {
              return false;
            }
            var record = records.next();
            assertEquals(offset, record.offset());
            assertEquals(new SimpleRecord(value).value(), record.value());
            return true;
          });
    }
  }

  private static void assertResponsesAreBounded(LocalNode node) {
    double usedBytes = getResponseBytes(node);
    // Each network thread may admit a batch at the same time.
    assertTrue(
        usedBytes < RESPONSE_BYTES + 16L * VALUE_BYTES, node + " has usedBytes=" + usedBytes);
  }

  private static double getResponseBytes(LocalNode node) {
    return getMetric(node, "tidelog_kafka_buffered_bytes", "direction=\"response\"");
  }

  private static double getMetric(LocalNode node, String name, String... labels) {
    return assertDoesNotThrow(node::scrapeMetrics).getSum(name, labels);
  }
}
