package io.tidelog.system.failover;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.system.CommandRun;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.Programs;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import io.tidelog.system.failover.RecordingProducer.Library;
import io.tidelog.tools.client.ConsumerClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The operator's command for a broker and a volume that are both gone. */
class AbandonWalTest {
  private static final String TOPIC = "telemetry";

  @Test
  void statesLostOffsetsAndReusesNoneOfThem() throws Exception {
    try (var fixture = new FailoverFixture(3, Map.of())) {
      fixture.restoreBrokers();
      var _ = fixture.createTopic(TOPIC, 1, 0);
      sendRecord(fixture, "kept");
      fixture.moveTopic(TOPIC, 2);
      sendRecord(fixture, "lost");
      Wal wal = fixture.getWal(2).wal();
      runAbandonWal(fixture, 1, wal.walEpoch(), "--confirm").assertErrorContains("still writes it");

      fixture.setVolumeStalled(wal, true);
      fixture.getBroker(2).killProcess();
      var _ = fixture.waitForRecoverer(wal, 2);
      runAbandonWal(fixture, 1, wal.walEpoch(), "--confirm").assertErrorContains("still exists");
      assertTrue(fixture.volumes.destroyVolume(wal.volumeId()));
      String preview = runAbandonWal(fixture, 0, wal.walEpoch()).getOutput();

      assertEquals(
          """
          telemetry-0 loses every record from offset 1 and its producer state; it continues at offset 1073741825.
          Nothing was changed. Add --confirm to discard these offsets.
          """,
          preview);
      assertEquals(List.of(-1), fixture.getLeaderIds(TOPIC));
      var _ = runAbandonWal(fixture, 0, wal.walEpoch(), "--confirm");
      sendRecord(fixture, "next");
      assertEquals(List.of("0=kept", "0=kept", "1073741825=next"), readRecords(fixture, 3));
      fixture.waitUntilRemoved(wal);
      assertEquals(List.of("0=kept", "0=kept", "1073741825=next"), readRecords(fixture, 3));
    }
  }

  @Test
  void reportsTheLossToConsumersInsideTheLostRange() throws Exception {
    try (var fixture = new FailoverFixture(3, Map.of());
        var consumer =
            KafkaClients.createConsumer(
                fixture.cluster.getBootstrap(), Map.of("auto.offset.reset", "none"))) {
      fixture.restoreBrokers();
      var _ = fixture.createTopic(TOPIC, 1, 0);
      sendRecord(fixture, "kept");
      fixture.moveTopic(TOPIC, 2);
      fixture.setObjectStoreAvailable(false);
      sendRecord(fixture, "lost");
      var partition = new TopicPartition(TOPIC, 0);
      consumer.assign(List.of(partition));
      consumer.seek(partition, 1);
      assertEquals("lost", KafkaClients.pollRecords(consumer, 1).getFirst().value());
      consumer.pause(List.of(partition));

      abandonWalOfBroker2(fixture);
      sendRecord(fixture, "next");

      consumer.resume(List.of(partition));
      var truncation =
          assertThrows(LogTruncationException.class, () -> KafkaClients.pollRecords(consumer, 1));
      assertEquals(1, truncation.divergentOffsets().get(partition).offset());
      assertReplayEndsWithError(fixture);
      for (Library library : Library.values()) {
        for (long offset = 0; offset <= 2; offset++) {
          List<String> prefix = offset == 0 ? List.of("kept") : List.of();
          try (ConsumerClient client = createConsumer(fixture, library, null, offset)) {
            List<String> values = new ArrayList<>();
            var error = assertThrows(KafkaException.class, () -> pollUntil(client, "next", values));
            assertTrue(error.getMessage().contains("out of range"), error::toString);
            assertEquals(prefix, values);
          }
          try (ConsumerClient client = createConsumer(fixture, library, "earliest", offset)) {
            List<String> values = new ArrayList<>();
            pollUntil(client, "next", values);
            assertEquals(
                Collections.nCopies(prefix.size() + 1, "kept"),
                values.subList(0, values.indexOf("next")));
          }
        }
        try (ConsumerClient client = createConsumer(fixture, library, "latest", 1)) {
          do {
            sendRecord(fixture, "later");
          } while (client.pollRecords(Duration.ofMillis(200)).isEmpty());
        }
      }
    }
  }

  @Test
  void keepsThePositionAtTheEndOfALostSealedTail() throws Exception {
    try (var fixture = new FailoverFixture(3, Map.of());
        var consumer =
            KafkaClients.createConsumer(
                fixture.cluster.getBootstrap(), Map.of("auto.offset.reset", "none"))) {
      fixture.restoreBrokers();
      var _ = fixture.createTopic(TOPIC, 1, 2);
      fixture.setObjectStoreAvailable(false);
      sendRecord(fixture, "lost");
      int lostEpoch = fixture.getPartitions(TOPIC).getFirst().leaderEpoch();
      fixture.moveTopic(TOPIC, 0);
      sendRecord(fixture, "next");

      abandonWalOfBroker2(fixture);

      var partition = new TopicPartition(TOPIC, 0);
      consumer.assign(List.of(partition));
      consumer.seek(partition, new OffsetAndMetadata(1, Optional.of(lostEpoch), ""));
      assertEquals("next", KafkaClients.pollRecords(consumer, 1).getFirst().value());
    }
  }

  @Test
  void reportsNoLostEpochWithALaterLastStableOffset() throws Exception {
    try (var fixture = new FailoverFixture(3, Map.of());
        var admin = fixture.cluster.createKafkaAdmin();
        var producer =
            KafkaClients.createProducer(
                fixture.cluster.getBootstrap(), Map.of("transactional.id", "open"))) {
      fixture.restoreBrokers();
      var _ = fixture.createTopic(TOPIC, 1, 2);
      int lostEpoch = fixture.getPartitions(TOPIC).getFirst().leaderEpoch();
      abandonWalOfBroker2(fixture);
      producer.initTransactions();
      producer.beginTransaction();
      long offset = producer.send(new ProducerRecord<>(TOPIC, "open")).get().offset();

      var partition = new TopicPartition(TOPIC, 0);
      var result =
          admin
              .listOffsets(
                  Map.of(partition, OffsetSpec.latest()),
                  new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
              .partitionResult(partition)
              .get();
      assertEquals(offset, result.offset());
      assertEquals(Optional.of(lostEpoch + 1), result.leaderEpoch());
    }
  }

  @Test
  void refusesAWalThatItsWriterCanStillUpload() throws Exception {
    try (var fixture = new FailoverFixture(3, Map.of())) {
      fixture.restoreBrokers();
      var _ = fixture.createTopic(TOPIC, 1, 2);
      fixture.setObjectStoreAvailable(false);
      sendRecord(fixture, "cached");
      Wal wal = fixture.getWal(2).wal();
      assertTrue(fixture.volumes.destroyVolume(wal.volumeId()));
      sendRecord(fixture, "next");

      runAbandonWal(fixture, 1, wal.walEpoch(), "--confirm").assertErrorContains("from its memory");

      fixture.setObjectStoreAvailable(true);
      fixture.waitUntilRemoved(wal);
      assertEquals(List.of("0=cached", "1=next"), readRecords(fixture, 2));
    }
  }

  @Test
  void refusesAWalThatARunningBrokerHasRecovered() throws Exception {
    try (var fixture = new FailoverFixture(3, Map.of())) {
      fixture.restoreBrokers();
      var _ = fixture.createTopic(TOPIC, 1, 2);
      fixture.setObjectStoreAvailable(false);
      sendRecord(fixture, "recovered");
      Wal wal = fixture.getWal(2).wal();
      fixture.getBroker(2).killProcess();
      sendRecord(fixture, "next");
      assertTrue(fixture.volumes.destroyVolume(wal.volumeId()));

      runAbandonWal(fixture, 1, wal.walEpoch(), "--confirm").assertErrorContains("from its memory");
    }
  }

  @Test
  void needsNoForceWhileTheListingOmitsNewVolumes() {
    try (var fixture = new FailoverFixture(3, Map.of("volume.listing.delay.ms", "600000"))) {
      fixture.restoreBrokers();
      var _ = fixture.createTopic(TOPIC, 1, 2);

      fixture.waitUntilRemoved(abandonWalOfBroker2(fixture));
    }
  }

  @Test
  void replaysACompactedTopicOnceAndStartsAfterALostBeginning() throws Exception {
    try (var fixture = new FailoverFixture(3, Map.of());
        var admin = Admin.create(Map.of("bootstrap.servers", fixture.cluster.getBootstrap()))) {
      fixture.restoreBrokers();
      var _ = fixture.createTopic(TOPIC, 1, 0);
      var _ = fixture.createTopic("unuploaded", 1, 2);
      var compact = new AlterConfigOp(new ConfigEntry("cleanup.policy", "compact"), OpType.SET);
      admin
          .incrementalAlterConfigs(
              Map.of(new ConfigResource(ConfigResource.Type.TOPIC, TOPIC), List.of(compact)))
          .all()
          .get();
      sendRecord(fixture, "kept");
      fixture.moveTopic(TOPIC, 2);
      fixture.setObjectStoreAvailable(false);
      sendRecord(fixture, "lost");

      abandonWalOfBroker2(fixture);
      sendRecord(fixture, "next");

      for (Library library : Library.values()) {
        try (ConsumerClient client = createConsumer(fixture, library, "earliest", 0)) {
          List<String> values = new ArrayList<>();
          pollUntil(client, "next", values);
          assertEquals(List.of("kept", "kept", "next"), values);
        }
      }
      assertReplayEndsWithError(fixture);
      assertRestorationFailsOnlyInsideTheRange(fixture, "app-StateUpdater-1-restore-consumer");
      assertRestorationFailsOnlyInsideTheRange(fixture, "app-global-consumer");
      var partition = new TopicPartition("unuploaded", 0);
      assertEquals(
          Wal.LOST_OFFSET_COUNT,
          admin
              .listOffsets(Map.of(partition, OffsetSpec.earliest()))
              .partitionResult(partition)
              .get()
              .offset());
    }
  }

  @Test
  void reportsALostRangeBehindCompactedOffsetsToKafkaJs() throws Exception {
    Path nodeModules = Path.of("../.tools/node_modules").toAbsolutePath();
    Programs.requirePrecondition(
        Files.exists(nodeModules.resolve("kafkajs")),
        "KafkaJS is not installed; see .ci/install-clients");
    var settings =
        Map.of(
            "flush.interval.ms",
            "200",
            "history.poll.interval.ms",
            "200",
            "history.index.interval.ms",
            "200");
    try (var fixture = new FailoverFixture(3, settings);
        var admin = fixture.cluster.createKafkaAdmin()) {
      fixture.restoreBrokers();
      var _ = fixture.createTopic(TOPIC, 1, 0);
      sendRecord(fixture, "kept");
      sendRecord(fixture, "replaced");
      fixture.moveTopic(TOPIC, 2);
      abandonWalOfBroker2(fixture);
      sendRecord(fixture, "replaced");
      var changes =
          List.of(
              new AlterConfigOp(new ConfigEntry("cleanup.policy", "compact"), OpType.SET),
              new AlterConfigOp(new ConfigEntry("max.compaction.lag.ms", "100"), OpType.SET));
      admin
          .incrementalAlterConfigs(
              Map.of(new ConfigResource(ConfigResource.Type.TOPIC, TOPIC), changes))
          .all()
          .get();
      TestCluster.waitUntil(
          "offset 1 is compacted away", () -> !readRecords(fixture, 2).contains("1=replaced"));

      var builder =
          new ProcessBuilder(
              "node",
              "src/test/resources/clients/kafkajs_client.js",
              "consume",
              fixture.cluster.getBootstrap(),
              TOPIC);
      builder.environment().put("NODE_PATH", nodeModules.toString());
      try (var consumer = CommandRun.startCommand(builder)) {
        consumer.waitForOutput("replaced");
        consumer.assertErrorContains("Offset out of range");
      }
    }
  }

  @Test
  void keepsUploadedCommitsAndDropsPendingOnes() throws Exception {
    var partition = new TopicPartition(TOPIC, 0);
    try (var fixture = new FailoverFixture(3, Map.of("flush.interval.ms", "200"));
        var producer =
            KafkaClients.createProducer(
                fixture.cluster.getBootstrap(), Map.of("transactional.id", "pipeline"));
        var consumer =
            KafkaClients.createConsumer(
                fixture.cluster.getBootstrap(), Map.of("group.id", "group"))) {
      fixture.restoreBrokers();
      var _ = fixture.createTopic(TOPIC, 1, 0);
      consumer.commitSync(Map.of(partition, new OffsetAndMetadata(5)));
      fixture.moveTopic(Topic.CONSUMER_OFFSETS, 2);
      ConsumerGroupMetadata group = consumer.groupMetadata();
      producer.initTransactions();
      producer.beginTransaction();
      producer.sendOffsetsToTransaction(Map.of(partition, new OffsetAndMetadata(7)), group);
      producer.commitTransaction();
      producer.beginTransaction();
      producer.sendOffsetsToTransaction(Map.of(partition, new OffsetAndMetadata(9)), group);
      TestCluster.waitUntil(
          "three commits and one marker are uploaded",
          () ->
              fixture.admin.listWalPartitions(fixture.getWal(2).wal().walEpoch()).stream()
                  .filter(
                      owned ->
                          fixture
                              .admin
                              .fetchView()
                              .findTopic(owned.partitionId())
                              .name()
                              .equals(Topic.CONSUMER_OFFSETS))
                  .anyMatch(owned -> owned.tails().getFirst().startOffset() >= 4));

      var _ = abandonWalOfBroker2(fixture);

      assertEquals(7, consumer.committed(Set.of(partition)).get(partition).offset());
      producer.close(Duration.ZERO);
    }
  }

  @Test
  void abortsTransactionsWhoseMarkerOrCoordinatorIsLost() throws Exception {
    try (var fixture = new FailoverFixture(3, Map.of("flush.interval.ms", "200"));
        var aborting =
            KafkaClients.createProducer(
                fixture.cluster.getBootstrap(), Map.of("transactional.id", "aborting"));
        var orphaned =
            KafkaClients.createProducer(
                fixture.cluster.getBootstrap(), Map.of("transactional.id", "orphaned"));
        var consumer =
            KafkaClients.createConsumer(
                fixture.cluster.getBootstrap(),
                Map.of("isolation.level", "read_committed", "auto.offset.reset", "earliest"))) {
      fixture.restoreBrokers();
      var _ = fixture.createTopic(TOPIC, 1, 2);
      var _ = fixture.createTopic("healthy", 1, 0);
      for (var producer : List.of(aborting, orphaned)) {
        producer.initTransactions();
        producer.beginTransaction();
      }
      fixture.moveTopic(Topic.TRANSACTION_STATE, 2);
      aborting.send(new ProducerRecord<>(TOPIC, "aborted")).get();
      orphaned.send(new ProducerRecord<>("healthy", "orphaned")).get();
      TestCluster.waitUntil(
          "the record is uploaded",
          () ->
              fixture
                      .admin
                      .listWalPartitions(fixture.getWal(2).wal().walEpoch())
                      .getFirst()
                      .tails()
                      .getFirst()
                      .startOffset()
                  == 1);
      fixture.setObjectStoreAvailable(false);
      aborting.abortTransaction();

      Wal wal = abandonWalOfBroker2(fixture);
      try (var producer = KafkaClients.createProducer(fixture.cluster.getBootstrap(), Map.of())) {
        producer.send(new ProducerRecord<>(TOPIC, "next")).get();
        producer.send(new ProducerRecord<>("healthy", "next")).get();
      }

      consumer.assign(List.of(new TopicPartition(TOPIC, 0), new TopicPartition("healthy", 0)));
      for (int round = 0; round < 2; round++) {
        consumer.seekToBeginning(List.of());
        assertEquals(
            List.of("next", "next"),
            KafkaClients.pollRecords(consumer, 2).stream().map(ConsumerRecord::value).toList());
        fixture.waitUntilRemoved(wal);
      }
      orphaned.close(Duration.ZERO);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void refusesToCommitATransactionThatWasOpenAtTheLoss(boolean sealed, boolean deletesLostRange)
      throws Exception {
    try (var fixture = new FailoverFixture(3, Map.of());
        var producer =
            KafkaClients.createProducer(
                fixture.cluster.getBootstrap(),
                Map.of("transactional.id", "open", "transaction.timeout.ms", "600000"));
        var consumer =
            KafkaClients.createConsumer(
                fixture.cluster.getBootstrap(),
                Map.of("isolation.level", "read_committed", "auto.offset.reset", "earliest"))) {
      fixture.restoreBrokers();
      var _ = fixture.createTopic(TOPIC, 1, 2);
      var _ = fixture.createTopic("healthy", 1, 0);
      producer.initTransactions();
      fixture.moveTopic(Topic.TRANSACTION_STATE, 0);
      fixture.setObjectStoreAvailable(false);
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(TOPIC, "lost")).get();
      producer.send(new ProducerRecord<>("healthy", "partial")).get();
      if (sealed) {
        fixture.moveTopic(TOPIC, 1);
      }

      var _ = abandonWalOfBroker2(fixture);
      long offset = producer.send(new ProducerRecord<>(TOPIC, "partial")).get().offset();
      if (deletesLostRange) {
        try (Admin admin =
            Admin.create(Map.of("bootstrap.servers", fixture.cluster.getBootstrap()))) {
          admin
              .deleteRecords(
                  Map.of(new TopicPartition(TOPIC, 0), RecordsToDelete.beforeOffset(offset)))
              .all()
              .get();
        }
      }
      fixture.moveTopic(Topic.TRANSACTION_STATE, 1);
      assertEquals(
          Errors.INVALID_PRODUCER_ID_MAPPING, commitAsEarlierJavaClient(fixture, "producer"));
      assertEquals(
          Errors.PRODUCER_FENCED,
          commitAsEarlierJavaClient(fixture, "app-StreamThread-1-producer"));
      assertThrows(TransactionAbortableException.class, producer::commitTransaction);

      producer.abortTransaction();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(TOPIC, "whole")).get();
      producer.send(new ProducerRecord<>("healthy", "whole")).get();
      producer.commitTransaction();
      consumer.assign(List.of(new TopicPartition("healthy", 0)));
      assertEquals("whole", KafkaClients.pollRecords(consumer, 1).getFirst().value());
    }
  }

  /** Sends version 3 of EndTxn, for which TRANSACTION_ABORTABLE is fatal, to broker 1. */
  private static Errors commitAsEarlierJavaClient(FailoverFixture fixture, String clientId)
      throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", fixture.cluster.getBootstrap()));
        var client = new WireClient(fixture.cluster.getKafkaAddress(1))) {
      var transaction = admin.describeTransactions(List.of("open")).description("open").get();
      var _ =
          client.callBroker(
              new ApiVersionsRequestData()
                  .setClientSoftwareName("apache-kafka-java")
                  .setClientSoftwareVersion("2.8.2"),
              3);
      var commit =
          new EndTxnRequestData()
              .setTransactionalId("open")
              .setProducerId(transaction.producerId())
              .setProducerEpoch((short) transaction.producerEpoch())
              .setCommitted(true);
      var error = new AtomicReference<Errors>();
      TestCluster.waitUntil(
          "EndTxn has no retriable error",
          () -> {
            var header = new RequestHeader(ApiKeys.END_TXN, (short) 3, clientId, 0);
            client.sendBytes(WireClient.encodeRequest(header, commit));
            var response =
                (EndTxnResponseData)
                    AbstractResponse.parseResponse(client.receiveFrame(), header).data();
            error.set(Errors.forCode(response.errorCode()));
            return !(error.get().exception() instanceof RetriableException);
          });
      return error.get();
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "rolling.release.launcher", matches = ".+")
  void refusesThatCommitUnderAControllerOfThePreviousRelease() throws Exception {
    try (var fixture = new FailoverFixture(3, Map.of());
        var admin = fixture.cluster.createClusterAdmin();
        var producer =
            KafkaClients.createProducer(
                fixture.cluster.getBootstrap(),
                Map.of("transactional.id", "open", "transaction.timeout.ms", "600000"))) {
      // This is the level during an upgrade. The controller stores it in a snapshot when it stops.
      admin.submitCommand(
          new TopicCommand.UpdateEntries(
              ActiveFeatureLevel.createEntry(FeatureLevel.INITIAL), List.of()));
      // The previous release does not know this key.
      fixture.cluster.getCluster().removeOverride("kafka.routing.owner.client.ids");
      var _ =
          CommandRun.startCommand(
                  new ProcessBuilder(
                      System.getProperty("rolling.release.launcher"),
                      "restart",
                      "controller",
                      "--all",
                      "--dir=" + fixture.cluster.getDirectory()))
              .assertExitCode(0);
      fixture.restoreBrokers();
      var _ = fixture.createTopic(TOPIC, 1, 2);
      producer.initTransactions();
      fixture.moveTopic(Topic.TRANSACTION_STATE, 1);
      fixture.setObjectStoreAvailable(false);
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(TOPIC, "lost")).get();

      Wal wal = abandonWalOfBroker2(fixture);
      // The coordinator has no role in the partition after this move and the lost WAL's removal.
      fixture.moveTopic(TOPIC, 0);
      TestCluster.waitUntil(
          "the lost WAL is removed", () -> !admin.fetchView().wals().containsKey(wal.walEpoch()));
      assertThrows(TransactionAbortableException.class, producer::commitTransaction);

      producer.abortTransaction();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(TOPIC, "whole")).get();
      producer.commitTransaction();
    }
  }

  /**
   * The broker sees the same requests whether the application gets the first error or discards it.
   */
  private static void assertReplayEndsWithError(FailoverFixture fixture) {
    var partition = new TopicPartition(TOPIC, 0);
    try (var consumer =
        KafkaClients.createConsumer(
            fixture.cluster.getBootstrap(), Map.of("auto.offset.reset", "none"))) {
      consumer.assign(List.of(partition));
      for (int replay = 0; replay < 2; replay++) {
        consumer.seek(partition, 0);
        assertEquals("kept", KafkaClients.pollRecords(consumer, 1).getLast().value());
        assertThrows(OffsetOutOfRangeException.class, () -> KafkaClients.pollRecords(consumer, 1));
      }
      consumer.seekToBeginning(List.of(partition));
      assertEquals(0, consumer.position(partition));
    }
  }

  /** Reads as Kafka Streams restores a store: from a checkpoint after a lost record, and anew. */
  private static void assertRestorationFailsOnlyInsideTheRange(
      FailoverFixture fixture, String clientId) {
    var partition = new TopicPartition(TOPIC, 0);
    Map<String, Object> config = Map.of("auto.offset.reset", "none", "client.id", clientId);
    try (var consumer = KafkaClients.createConsumer(fixture.cluster.getBootstrap(), config)) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 2);
      assertThrows(OffsetOutOfRangeException.class, () -> KafkaClients.pollRecords(consumer, 1));
    }
    try (var consumer = KafkaClients.createConsumer(fixture.cluster.getBootstrap(), config)) {
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      assertEquals(
          List.of("kept", "next"),
          KafkaClients.pollRecords(consumer, 2).stream().map(record -> record.value()).toList());
    }
  }

  /** Without a {@code resetPolicy}, the consumer reports an offset that is out of range. */
  private static ConsumerClient createConsumer(
      FailoverFixture fixture, Library library, String resetPolicy, long offset) {
    Map<String, Object> config =
        new HashMap<>(
            Map.of("bootstrap.servers", fixture.cluster.getBootstrap(), "group.id", "readers"));
    if (resetPolicy != null) {
      config.put("auto.offset.reset", resetPolicy);
    }
    ConsumerClient client = RecordingProducer.loadLibrary(library).createConsumer(config);
    client.assignPositions(Map.of(new TopicPartition(TOPIC, 0), offset));
    return client;
  }

  private static void pollUntil(ConsumerClient client, String lastValue, List<String> values) {
    while (!values.contains(lastValue)) {
      client.pollRecords(Duration.ofMillis(100)).values().stream()
          .flatMap(List::stream)
          .forEach(record -> values.add(StandardCharsets.UTF_8.decode(record.value()).toString()));
    }
  }

  @CanIgnoreReturnValue
  static Wal abandonWalOfBroker2(FailoverFixture fixture) {
    Wal wal = fixture.getWal(2).wal();
    fixture.setVolumeStalled(wal, true);
    fixture.getBroker(2).killProcess();
    var _ = fixture.waitForRecoverer(wal, 2);
    assertTrue(fixture.volumes.destroyVolume(wal.volumeId()));
    var _ = runAbandonWal(fixture, 0, wal.walEpoch(), "--confirm");
    fixture.setObjectStoreAvailable(true);
    return wal;
  }

  private static CommandRun runAbandonWal(
      FailoverFixture fixture, int expectedExitCode, Object... arguments) {
    List<Object> command =
        new ArrayList<>(List.of("abandon-wal", "--dir", fixture.cluster.getDirectory()));
    command.addAll(List.of(arguments));
    return CommandRun.runCommand(expectedExitCode, command.toArray());
  }

  private static void sendRecord(FailoverFixture fixture, String value)
      throws ExecutionException, InterruptedException {
    try (var producer = KafkaClients.createProducer(fixture.cluster.getBootstrap(), Map.of())) {
      producer.send(new ProducerRecord<>(TOPIC, value, value)).get();
    }
  }

  private static List<String> readRecords(FailoverFixture fixture, int recordCount) {
    return KafkaClients.readRecords(fixture.cluster.getBootstrap(), TOPIC, recordCount).stream()
        .map(record -> record.offset() + "=" + record.value())
        .toList();
  }
}
