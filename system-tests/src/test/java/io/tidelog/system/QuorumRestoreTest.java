package io.tidelog.system;

import static io.tidelog.system.CommandRun.runCommand;
import static io.tidelog.system.QuorumRepairTest.waitForOutput;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.EventLoopGroup;
import io.tidelog.cli.admin.QuorumClient;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cloud.s3.ObjectFault;
import io.tidelog.cloud.volume.VolumeBackend;
import io.tidelog.cloud.volume.VolumeManager.VolumeDescription;
import io.tidelog.common.settings.Settings;
import io.tidelog.emulator.volume.VolumeServiceAdmin;
import io.tidelog.rpc.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The loss of all controller disks, with real processes and clients. */
class QuorumRestoreTest {
  private static final TopicPartition PAYMENTS = new TopicPartition("payments", 0);
  private static final Pattern MIRROR_VOLUMES = Pattern.compile("volumes \\[([^,]+, [^,]+),");

  @Test
  void losesNothingAfterATotalLossDuringMovesAndAnObjectStoreOutage() throws IOException {
    try (var cluster = TestCluster.startCluster(2, 3, Map.of("flush.interval.ms", "200"));
        var objects = cluster.createObjectServiceAdmin();
        var committing = createTransactionalProducer(cluster, "committing");
        var aborting = createTransactionalProducer(cluster, "aborting")) {
      Path directory = cluster.getDirectory();
      var earlierTopic = new VerifiedTopic(cluster.getBootstrap(), "earlier", 4);
      earlierTopic.produceRecords(1_000);

      objects.setFaultProbability(ObjectFault.UNAVAILABLE, 1);
      var laterTopic = new VerifiedTopic(cluster.getBootstrap(), "later", 8);
      earlierTopic.produceRecords(1_000);
      try (Admin admin = cluster.createKafkaAdmin()) {
        KafkaClients.getResult(
            admin.createTopics(List.of(new NewTopic(PAYMENTS.topic(), 1, (short) 1))).all());
        KafkaClients.getResult(
            admin
                .alterConsumerGroupOffsets("group", Map.of(PAYMENTS, new OffsetAndMetadata(1)))
                .all());
      }
      committing.initTransactions();
      aborting.initTransactions();
      beginAndSend(committing, "committed before");
      committing.commitTransaction();
      beginAndSend(aborting, "aborted after");
      beginAndSend(committing, "committed after");

      // The load's idempotent producer retries its batches across the loss.
      try (var _ = laterTopic.startLoad(Duration.ofMillis(10))) {
        laterTopic.waitForAcknowledgements(50);
        movePartitions(cluster, "later", 0);
        laterTopic.waitForAcknowledgements(50);
        movePartitions(cluster, "later", 1);
        cluster.getCluster().getNodes(Role.BROKER).forEach(LocalNode::killProcess);
        loseControllers(cluster);

        try (var restore = CommandRun.startCommand(Map.of(), createRestoreArguments(cluster))) {
          TestCluster.waitUntil(
              "the restore waits for the bucket",
              () -> restore.getError().contains("Cannot list the bucket"));
          objects.setFaultProbability(ObjectFault.UNAVAILABLE, 0);
          restore.assertExitCode(0);
        }
        cluster.getCluster().startCluster();
        laterTopic.waitForAcknowledgements(50);
      }

      committing.commitTransaction();
      aborting.abortTransaction();
      earlierTopic.verifyRecords();
      laterTopic.verifyRecords();
      try (Admin admin = cluster.createKafkaAdmin();
          var consumer =
              KafkaClients.createConsumer(
                  cluster.getBootstrap(),
                  Map.of("isolation.level", "read_committed", "auto.offset.reset", "earliest"))) {
        consumer.assign(List.of(PAYMENTS));
        assertEquals(
            List.of("committed before", "committed after"),
            KafkaClients.pollRecords(consumer, 2).stream().map(ConsumerRecord::value).toList());
        assertEquals(
            1,
            KafkaClients.getResult(
                    admin.listConsumerGroupOffsets("group").partitionsToOffsetAndMetadata())
                .get(PAYMENTS)
                .offset());
      }
      runCommand(0, "quorum", "status", "--wait", "--dir", directory);
      runCommand(0, "history", "verify", "--read-data", "--dir", directory);
    }
  }

  @Test
  void emptyControllersRefuseToLeadAndRunningBrokersJoinTheRestoredOnes() throws IOException {
    try (var cluster = TestCluster.startCluster(1, Map.of())) {
      var topic = new VerifiedTopic(cluster.getBootstrap(), "events", 1);
      try (var _ = topic.startLoad(Duration.ofMillis(20))) {
        topic.waitForAcknowledgements(10);
        loseControllers(cluster);
        LocalNode controller = cluster.getCluster().getNode(Role.CONTROLLER, 0);
        controller.startProcess();

        waitForOutput(
            "the bucket belongs to a cluster", "quorum", "status", "--dir", cluster.getDirectory());

        loseControllers(cluster);
        runCommand(0, createRestoreArguments(cluster));
        controller.restartProcess();
        var laterTopic = new VerifiedTopic(cluster.getBootstrap(), "later", 1);
        laterTopic.produceRecords(10);
        laterTopic.verifyRecords();
      }
      topic.verifyRecords();
    }
  }

  @Test
  void refusesToFenceARunningControllerThatCannotReachTheMirror(@TempDir Path directory) {
    try (var cluster = TestCluster.startCluster(1, Map.of());
        var ports = PortRange.acquireRange()) {
      String unusedAddress = "127.0.0.1:" + ports.getBasePort();
      Map<String, String> environment = new HashMap<>();
      cluster
          .getCluster()
          .getClientEntries()
          .forEach(
              (key, value) ->
                  environment.put(
                      "TIDELOG_" + key.toUpperCase(Locale.ROOT).replace('.', '_'), value));
      environment.put("TIDELOG_CONTROLLER_ADDRESSES", unusedAddress);
      LocalNode controller = cluster.getCluster().getNode(Role.CONTROLLER, 0);
      controller.killProcess();
      cluster.getCluster().setOverride("controller/volume.service.addresses", unusedAddress);
      controller.startProcess();
      try (var quorum = new QuorumClient(cluster.getCluster().getClientSettings())) {
        TestCluster.waitUntil(
            "the controller answers", () -> quorum.describeMembers().getFirst().status() != null);
      }

      CommandRun.startCommand(environment, "quorum", "restore", "--into", directory)
          .assertExitCode(1)
          .assertErrorContains("Controller 0 is running at");
    }
  }

  @Test
  void refusesTheShortenedLogOfALoneControllerAndRestoresAStoppedCluster() throws IOException {
    try (var cluster = TestCluster.startCluster(1, Map.of())) {
      var topic = new VerifiedTopic(cluster.getBootstrap(), "damaged-entry", 1);
      topic.produceRecords(100);
      LocalNode controller = cluster.getCluster().getNode(Role.CONTROLLER, 0);
      controller.killProcess();
      try (var files = Files.walk(controller.getDataDirectory())) {
        Path log =
            files
                .filter(file -> file.toString().contains("log_inprogress"))
                .findFirst()
                .orElseThrow();
        String content = Files.readString(log, ISO_8859_1);
        Files.writeString(log, content.replace("damaged-entry", "Damaged-entry"), ISO_8859_1);
      }

      controller.startProcess();
      waitForOutput("log is damaged or older", "quorum", "status", "--dir", cluster.getDirectory());

      cluster.getCluster().stopCluster();
      loseControllers(cluster);
      runCommand(0, createRestoreArguments(cluster));
      cluster.getCluster().startCluster();
      topic.verifyRecords();
    }
  }

  @Test
  void refusesACopyOfALiveClusterAndLosesDataOnlyOnRequest(@TempDir Path copyDirectory)
      throws IOException {
    var settings = Map.of("flush.interval.ms", "200");
    try (var cluster = TestCluster.startCluster(1, settings);
        var copyPorts = PortRange.acquireRange()) {
      Path directory = cluster.getDirectory();
      var topic = new VerifiedTopic(cluster.getBootstrap(), "events", 1);
      topic.produceRecords(100);
      var copySettings = new Properties();
      copySettings.putAll(cluster.getCluster().getClientEntries());
      copySettings.setProperty("controller.addresses", "127.0.0.1:" + copyPorts.getBasePort());
      Path copyConfig = copyDirectory.resolve("copy.properties");
      try (var output = Files.newBufferedWriter(copyConfig)) {
        copySettings.store(output, null);
      }

      String refusal =
          runCommand(
                  1,
                  "quorum",
                  "restore",
                  "--into",
                  copyDirectory.resolve("data"),
                  "--config",
                  copyConfig)
              .assertErrorContains("is running")
              .getError();

      new VerifiedTopic(cluster.getBootstrap(), "later", 1).produceRecords(1);
      loseControllers(cluster);
      topic.produceRecords(50);
      cluster.getBroker(0).killProcess();
      try (var volumes = new VolumeServiceAdmin(cluster.getCluster().getClientSettings())) {
        String volumeIds =
            MIRROR_VOLUMES.matcher(refusal).results().findFirst().orElseThrow().group(1);
        for (String volumeId : volumeIds.split(", ", 0)) {
          assertTrue(volumes.destroyVolume(volumeId));
        }
      }

      runCommand(1, createRestoreArguments(cluster)).assertErrorContains("--accept-data-loss");
      String report =
          runCommand(0, createRestoreArguments(cluster, "--accept-data-loss")).getOutput();

      assertTrue(report.contains("events-0 recovers offsets 0-99 "), report);
      cluster.getCluster().startCluster();
      topic.produceRecords(10);
      long nextOffset = 100 + (1L << 32);
      assertEquals(
          99, KafkaClients.readRecords(cluster.getBootstrap(), "events", 100).get(99).offset());
      try (var consumer = KafkaClients.createConsumer(cluster.getBootstrap(), Map.of())) {
        var partition = new TopicPartition("events", 0);
        assertEquals(Map.of(partition, nextOffset + 10), consumer.endOffsets(List.of(partition)));
      }
      verifyAddedPartition(cluster);
      runCommand(0, "history", "verify", "--read-data", "--dir", directory);
    }
  }

  @Test
  void aRepeatedLossyRestoreReportsTheLossAndKeepsATransactionWithoutItsMarker()
      throws IOException {
    try (var cluster = TestCluster.startCluster(1, Map.of("flush.interval.ms", "200"));
        var volumes = new VolumeServiceAdmin(cluster.getCluster().getClientSettings())) {
      var producer = createTransactionalProducer(cluster, "writer");
      try (Admin kafkaAdmin = cluster.createKafkaAdmin();
          var admin = cluster.createClusterAdmin()) {
        KafkaClients.getResult(
            kafkaAdmin.createTopics(List.of(new NewTopic(PAYMENTS.topic(), 1, (short) 1))).all());
        producer.initTransactions();
        beginAndSend(producer, "without marker");
        long walEpoch = admin.describeCluster().wals().getFirst().wal().walEpoch();
        TestCluster.waitUntil(
            "the transaction's record is uploaded",
            () ->
                admin.listWalPartitions(walEpoch).stream()
                    .anyMatch(partition -> !partition.tails().getLast().openAtStart().isEmpty()));
        cluster.getBroker(0).killProcess();
      } finally {
        producer.close(Duration.ZERO);
      }
      loseControllers(cluster);
      listMirrorVolumeIds(cluster).stream()
          .skip(1)
          .forEach(volumeId -> assertTrue(volumes.destroyVolume(volumeId)));

      for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
        loseControllers(cluster);
        String report =
            runCommand(0, createRestoreArguments(cluster, "--accept-data-loss")).getOutput();
        assertFalse(report.contains("no acknowledged record is lost"), report);
        assertTrue(
            report.contains("payments-0 recovers offsets 0-0 and continues at offset 4294967297."),
            report);
        assertTrue(report.contains("from offset 0, which counts as committed"), report);
      }
      cluster.getCluster().startCluster();
      try (var consumer =
          KafkaClients.createConsumer(
              cluster.getBootstrap(),
              Map.of("isolation.level", "read_committed", "auto.offset.reset", "earliest"))) {
        consumer.assign(List.of(PAYMENTS));
        assertEquals("without marker", KafkaClients.pollRecords(consumer, 1).getFirst().value());
      }
    }
  }

  @Test
  void aRunningBrokerRefusesTheControllerOfAnotherCluster() throws IOException {
    try (var cluster = TestCluster.startCluster(1, Map.of())) {
      loseControllers(cluster);
      LocalNode objectService = cluster.getCluster().getNode(Role.OBJECT_SERVICE, 0);
      objectService.killProcess();
      Utils.delete(objectService.getDataDirectory().toFile());

      objectService.restartProcess();
      cluster.getCluster().getNode(Role.CONTROLLER, 0).restartProcess();

      TestCluster.waitUntil(
          "the broker logs its refusal",
          () -> cluster.getBroker(0).readLogTail().contains("Refused the controller"));
      try (var admin = cluster.createClusterAdmin()) {
        assertEquals(List.of(), admin.describeCluster().brokers());
      }
    }
  }

  private static Object[] createRestoreArguments(TestCluster cluster, String... options) {
    Path dataDirectory =
        cluster.getCluster().getNodes(Role.CONTROLLER).getLast().getDataDirectory();
    return Stream.concat(
            Stream.of(
                "quorum", "restore", "--into", dataDirectory, "--dir", cluster.getDirectory()),
            Stream.of(options))
        .toArray();
  }

  /** The lost decisions may have added the partition before, and assigned its first offsets. */
  private static void verifyAddedPartition(TestCluster cluster) {
    var partition = new TopicPartition("events", 1);
    try (Admin admin = cluster.createKafkaAdmin()) {
      KafkaClients.getResult(
          admin.createPartitions(Map.of("events", NewPartitions.increaseTo(2))).all());
    }
    try (var producer = KafkaClients.createProducer(cluster.getBootstrap(), Map.of())) {
      assertEquals(
          (1L << 32),
          KafkaClients.getResult(producer.send(new ProducerRecord<>("events", 1, "key", "added")))
              .offset());
    }
    cluster.getBroker(0).killProcess();
    cluster.getBroker(0).restartProcess();
    try (var consumer =
        KafkaClients.createConsumer(
            cluster.getBootstrap(), Map.of("auto.offset.reset", "earliest"))) {
      consumer.assign(List.of(partition));
      assertEquals("added", KafkaClients.pollRecords(consumer, 1).getFirst().value());
    }
  }

  private static List<String> listMirrorVolumeIds(TestCluster cluster) {
    Settings settings = cluster.getCluster().getClientSettings();
    EventLoopGroup group = Transport.createGroup("volumes", 1);
    try (var manager = VolumeBackend.loadBackend(settings).openManager(settings, group.next())) {
      Supplier<List<String>> listIds =
          () ->
              manager.listVolumes().join().stream()
                  .filter(volume -> volume.clientToken().startsWith("mirror-"))
                  .map(VolumeDescription::volumeId)
                  .toList();
      TestCluster.waitUntil("the mirror is listed", () -> listIds.get().size() == 3);
      return listIds.get();
    } finally {
      Transport.closeGroup(group);
    }
  }

  private static void loseControllers(TestCluster cluster) throws IOException {
    for (LocalNode controller : cluster.getCluster().getNodes(Role.CONTROLLER)) {
      controller.killProcess();
      Utils.delete(controller.getDataDirectory().toFile());
    }
  }

  private static void movePartitions(TestCluster cluster, String topic, int brokerId) {
    var target = Optional.of(new NewPartitionReassignment(List.of(brokerId)));
    try (Admin admin = cluster.createKafkaAdmin()) {
      KafkaClients.getResult(
          admin
              .alterPartitionReassignments(
                  IntStream.range(0, 8)
                      .boxed()
                      .collect(
                          Collectors.toMap(index -> new TopicPartition(topic, index), _ -> target)))
              .all());
    }
  }

  private static KafkaProducer<String, String> createTransactionalProducer(
      TestCluster cluster, String transactionalId) {
    return KafkaClients.createProducer(
        cluster.getBootstrap(),
        Map.of("transactional.id", transactionalId, "transaction.timeout.ms", "600000"));
  }

  private static void beginAndSend(KafkaProducer<String, String> producer, String value) {
    producer.beginTransaction();
    KafkaClients.getResult(producer.send(new ProducerRecord<>(PAYMENTS.topic(), value)));
  }
}
