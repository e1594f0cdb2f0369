package io.tidelog.system.protocol;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.protocol.ProtocolFixture.assertAppended;
import static io.tidelog.system.protocol.ProtocolFixture.produceBatch;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.supervisor.SupervisorSettings;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The largest batch is the lower of max.message.bytes and what the WAL can store. */
class BatchSizeLimitTest {
  private static final String CAPACITY_KEY = SupervisorSettings.WAL_CAPACITY_BYTES.key();
  private static final long MIN_CAPACITY_BYTES = 64 << 20;
  private static final int DEFAULT_LIMIT_BYTES = 1_048_588;

  /** A quarter of the data ring's 23 segments of 2 MiB, less an entry's header. */
  private static final int WAL_LIMIT_BYTES = (23 << 21) / 4 - 8;

  @AutoClose
  private static final ProtocolFixture FIXTURE =
      new ProtocolFixture(1, Map.of(CAPACITY_KEY, Long.toString(MIN_CAPACITY_BYTES)));

  @Test
  void refusesAWalThatCannotStoreTheLargestDefaultBatch() {
    var settings = new Settings(Map.of(CAPACITY_KEY, Long.toString(MIN_CAPACITY_BYTES - 1)));
    assertThrows(
        ConfigurationException.class,
        () -> settings.getValue(SupervisorSettings.WAL_CAPACITY_BYTES));
    try (WireClient client = FIXTURE.createTopic("default", 1)) {
      assertAppended(0, produceBatch(client, "default", createBatch(DEFAULT_LIMIT_BYTES)));
    }
  }

  @Test
  void acceptsATopicLimitAboveTheWalAndRefusesOnlyTheOversizedBatch() {
    var topic =
        new NewTopic("created", 1, (short) 1)
            .configs(Map.of(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, "" + Integer.MAX_VALUE));
    getResult(FIXTURE.admin.createTopics(List.of(topic)).all());
    try (WireClient client = FIXTURE.createTopic("other", 1)) {
      MemoryRecords batch = createBatch(WAL_LIMIT_BYTES);
      TestCluster.waitUntil(
          "the broker appends the batch",
          () -> produceBatch(client, "created", batch).baseOffset() == 0);
      var refusal = produceBatch(client, "created", createBatch(WAL_LIMIT_BYTES + 1));
      assertEquals(Errors.MESSAGE_TOO_LARGE.code(), refusal.errorCode());
      assertTrue(refusal.errorMessage().contains(WAL_LIMIT_BYTES + " bytes"), refusal::toString);
    }
  }

  @Test
  void raisesTheLimitOfATopicUpToTheWal() {
    try (WireClient client = FIXTURE.createTopic("altered", 1)) {

      setLimit("altered", WAL_LIMIT_BYTES);
      MemoryRecords batch = createBatch(WAL_LIMIT_BYTES);
      TestCluster.waitUntil(
          "the broker appends the batch",
          () -> produceBatch(client, "altered", batch).baseOffset() == 0);
    }
  }

  private static void setLimit(String topic, int limitBytes) {
    var operation =
        new AlterConfigOp(
            new ConfigEntry(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, Integer.toString(limitBytes)),
            AlterConfigOp.OpType.SET);
    getResult(
        FIXTURE
            .admin
            .incrementalAlterConfigs(
                Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(operation)))
            .all());
  }

  private static MemoryRecords createBatch(int sizeBytes) {
    int overheadBytes = Batches.createBatch("x".repeat(sizeBytes)).sizeInBytes() - sizeBytes;
    MemoryRecords batch = Batches.createBatch("x".repeat(sizeBytes - overheadBytes));
    // The two length fields are varints, which can be shorter in the second batch.
    batch = Batches.createBatch("x".repeat(2 * sizeBytes - overheadBytes - batch.sizeInBytes()));
    assertEquals(sizeBytes, batch.sizeInBytes());
    return batch;
  }
}
