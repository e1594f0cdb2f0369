package io.tidelog.system.upgrade;

import static io.tidelog.system.KafkaClients.createConsumer;
import static io.tidelog.system.KafkaClients.createProducer;
import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.KafkaClients.pollRecords;
import static io.tidelog.system.KafkaClients.pollToEnd;
import static io.tidelog.system.KafkaClients.readRecords;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.admin.Polling;
import io.tidelog.system.CommandRun;
import io.tidelog.system.Programs;
import io.tidelog.system.TestCluster;
import io.tidelog.system.protocol.differential.ReferenceKafka;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the code blocks of docs/migration.md with Apache Kafka, its tools and MirrorMaker. */
class MigrationGuideTest {
  private static final Path LIBRARY_DIRECTORY =
      Path.of("..", ".tools", "kafka-peer", "lib").toAbsolutePath();
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int RECORD_COUNT = 100;
  private static final TopicPartition EVENTS = new TopicPartition("app-1.events", 0);
  private static final String REWOUND_GROUP = "rewound-group";
  private static final Map<String, String> CLASS_BY_TOOL =
      Map.of(
          "kafka-configs.sh", "tools.ConfigCommand",
          "kafka-topics.sh", "tools.TopicCommand",
          "kafka-get-offsets.sh", "tools.GetOffsetShell",
          "kafka-console-consumer.sh", "tools.consumer.ConsoleConsumer",
          "kafka-console-producer.sh", "tools.ConsoleProducer",
          "kafka-consumer-groups.sh", "tools.consumer.group.ConsumerGroupCommand",
          "connect-mirror-maker.sh", "connect.mirror.MirrorMaker");

  @TempDir Path directory;
  private ReferenceKafka kafka;
  private TestCluster cluster;
  private Admin kafkaAdmin;
  private Admin tidelogAdmin;
  private Process mirrorMaker;

  @BeforeEach
  void startClusters() throws IOException {
    Programs.requirePrecondition(Files.isDirectory(LIBRARY_DIRECTORY), "Run .ci/install-findings");
    ReferenceKafka.requireInstallation();
    kafka = new ReferenceKafka(directory);
    cluster = TestCluster.startCluster(1, Map.of());
    kafkaAdmin = Admin.create(Map.of("bootstrap.servers", kafka.getBootstrap()));
    tidelogAdmin = cluster.createKafkaAdmin();
    String guide =
        Files.readString(Path.of("../docs/migration.md"))
            .replace("kafka.example.com:9092", kafka.getBootstrap())
            .replace("tidelog.example.com:9092", cluster.getBootstrap())
            .replace("127.0.0.1:8083", "127.0.0.1:0");
    writeScript("prepare-cluster", "#!/bin/sh -e\n" + findBlocks(guide, "sh").getFirst());
    writeScript("check-copy", findBlocks(guide, "bash").get(0));
    writeScript("add-missing-offsets", findBlocks(guide, "bash").get(1));
    writeScript("exclude-from-mirror", findBlocks(guide, "bash").get(2));
    writeScript("reset-copy", findBlocks(guide, "bash").getLast());
    Files.writeString(directory.resolve("mm2.properties"), findBlocks(guide, "properties").get(0));
    for (var tool : CLASS_BY_TOOL.entrySet()) {
      writeScript(
          tool.getKey(),
          """
          #!/bin/sh
          exec '%s/bin/java' -Xmx512m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 \
          -Dorg.slf4j.simpleLogger.defaultLogLevel=error -cp '%s/*' org.apache.kafka.%s "$@"
          """
              .formatted(System.getProperty("java.home"), LIBRARY_DIRECTORY, tool.getValue()));
    }
  }

  @AfterEach
  void stopClusters() throws Exception {
    stopMirrorMaker();
    for (var resource : new AutoCloseable[] {kafkaAdmin, tidelogAdmin, cluster, kafka}) {
      if (resource != null) {
        resource.close();
      }
    }
  }

  @Test
  void setsThePositionsOfRewoundAndLateGroupsOrFails() throws IOException {
    createTopic(EVENTS.topic(), RECORD_COUNT);
    commitOnKafka(REWOUND_GROUP, RECORD_COUNT);
    assertExitCode(0, runScript("prepare-cluster"));
    startMirrorMaker();
    Polling.waitUntil(
        "the position is mirrored",
        TIMEOUT,
        () -> getMirroredOffset(REWOUND_GROUP) >= RECORD_COUNT);
    long mirroredOffset = getMirroredOffset(REWOUND_GROUP);
    assertExitCode(0, runScript("add-missing-offsets", REWOUND_GROUP));
    assertEquals(
        mirroredOffset, getMirroredOffset(REWOUND_GROUP), "A position at the end must not change");

    commitOnKafka(REWOUND_GROUP, 40);
    Polling.waitUntil(
        "add-missing-offsets succeeds",
        TIMEOUT,
        () -> hasSucceeded(runScript("add-missing-offsets", REWOUND_GROUP, EVENTS.topic())));
    try (var consumer = createConsumer(cluster.getBootstrap(), Map.of())) {
      consumer.assign(List.of(EVENTS));
      consumer.seek(EVENTS, getMirroredOffset(REWOUND_GROUP));
      assertTrue(getMirroredOffset(REWOUND_GROUP) < RECORD_COUNT, "The position was not lowered");
      int firstValue = Integer.parseInt(pollRecords(consumer, 1).getFirst().value());
      assertTrue(firstValue <= 40, "The group resumes at value=" + firstValue);
    }

    // MirrorMaker listed the groups before this one existed.
    commitOnKafka("late-group", RECORD_COUNT);
    Polling.waitUntil(
        "add-missing-offsets succeeds",
        TIMEOUT,
        () -> hasSucceeded(runScript("add-missing-offsets", "late-group")));
    assertTrue(getMirroredOffset("late-group") >= RECORD_COUNT, "The late group would start over");

    stopMirrorMaker();
    commitOnKafka("unmirrored-group", RECORD_COUNT);
    CommandRun untranslated = runScript("add-missing-offsets", "unmirrored-group");
    assertExitCode(1, untranslated);
    untranslated.assertErrorContains("has not translated offset 100");
    assertEquals(-1, getMirroredOffset("unmirrored-group"));

    commitOnKafka(REWOUND_GROUP, 0);
    // A run that is too slow to read the checkpoints sets position 0, which is right too.
    Polling.waitUntil(
        "add-missing-offsets refuses the outdated checkpoint",
        TIMEOUT,
        () -> {
          CommandRun run = runScript("add-missing-offsets", REWOUND_GROUP);
          if (hasSucceeded(run)) {
            assertEquals(0, getMirroredOffset(REWOUND_GROUP), run::toString);
            return false;
          }
          assertExitCode(1, run);
          run.assertErrorContains("rewound or deleted on Kafka");
          return true;
        });
  }

  @Test
  void refusesTheCopyOfATopicThatWasRecreatedOnKafka() throws IOException {
    createTopic("unchanged", RECORD_COUNT);
    createTopic("same-length", RECORD_COUNT);
    assertExitCode(0, runScript("prepare-cluster"));
    createTopic("unrecorded", RECORD_COUNT);
    createTopic("emptied", RECORD_COUNT);
    startMirrorMaker();
    waitForCopies("unchanged", "same-length", "unrecorded", "emptied");
    stopMirrorMaker();

    getResult(kafkaAdmin.deleteTopics(List.of("same-length", "unrecorded", "emptied")).all());
    createTopic("emptied", 0);
    createTopic("same-length", RECORD_COUNT);
    createTopic("unrecorded", RECORD_COUNT / 2);
    for (String topic : List.of("same-length", "unrecorded")) {
      CommandRun check = runScript("check-copy", topic);
      assertExitCode(1, check);
      assertTrue(check.getOutput().contains(topic + " was re-created"), check::toString);
    }

    assertExitCode(0, runScript("reset-copy", "emptied"));
    assertExitCode(0, runScript("reset-copy", "unrecorded"));
    startMirrorMaker();
    waitForCopies("unrecorded", "emptied");
    assertEquals(
        IntStream.range(0, RECORD_COUNT / 2).mapToObj(String::valueOf).toList(),
        readRecords(cluster.getBootstrap(), "unrecorded", RECORD_COUNT / 2).stream()
            .map(ConsumerRecord::value)
            .toList());

    stopMirrorMaker();
    waitForCopy("emptied");
    try (var producer = createProducer(kafka.getBootstrap(), Map.of())) {
      getResult(producer.send(new ProducerRecord<>("emptied", "not copied")));
    }
    assertExitCode(1, runScript("check-copy", "emptied"));
  }

  @Test
  void keepsTheTimestampsAndLaterChangesOfASwitchedTopic() throws IOException {
    String switchedGroup = "readers (a+b)\\c";
    // An unescaped pattern for EVENTS would match this name.
    String remainingTopic = "app-1-events";
    createTopic(EVENTS.topic(), RECORD_COUNT);
    commitOnKafka(switchedGroup, RECORD_COUNT);
    var defaults = new ConfigResource(ConfigResource.Type.BROKER, "");
    setConfig(defaults, "log.message.timestamp.type", "LogAppendTime");
    setConfig(defaults, "log.message.timestamp.before.max.ms", "1");
    assertExitCode(0, runScript("prepare-cluster"));
    startMirrorMaker();
    Polling.waitUntil(
        "the position is mirrored",
        TIMEOUT,
        () -> getMirroredOffset(switchedGroup) >= RECORD_COUNT);
    assertEquals(readTimestamps(kafka.getBootstrap()), readTimestamps(cluster.getBootstrap()));

    stopMirrorMaker();
    assertExitCode(0, runScript("exclude-from-mirror", EVENTS.topic(), switchedGroup));
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, EVENTS.topic());
    setConfig(topic, "retention.ms", "-1");
    getResult(
        tidelogAdmin
            .alterConsumerGroupOffsets(switchedGroup, Map.of(EVENTS, new OffsetAndMetadata(0)))
            .all());

    // MirrorMaker synchronizes the topic settings at its start, and all groups together.
    createTopic(remainingTopic, RECORD_COUNT);
    var remaining = new TopicPartition(remainingTopic, 0);
    commitOnKafka("remaining-group", remaining, RECORD_COUNT);
    startMirrorMaker();
    Polling.waitUntil(
        "the remaining group is mirrored",
        TIMEOUT,
        () -> getMirroredOffset("remaining-group", remaining) >= RECORD_COUNT);
    assertEquals(0, getMirroredOffset(switchedGroup));
    assertEquals(
        "-1",
        getResult(tidelogAdmin.describeConfigs(List.of(topic)).all())
            .get(topic)
            .get("retention.ms")
            .value());
  }

  @Test
  void comparesTheClustersInsteadOfTrustingMirrorMaker() throws IOException {
    createTopic(EVENTS.topic(), RECORD_COUNT);
    assertExitCode(0, runScript("prepare-cluster"));
    startMirrorMaker();
    waitForCopy(EVENTS.topic());
    stopMirrorMaker();
    assertGroupsAtTheEndGetTheRecordedEnd();
    assertDifferingCopiesAreRefused();
  }

  private void assertGroupsAtTheEndGetTheRecordedEnd() {
    long copiedEnd;
    try (var consumer = createConsumer(cluster.getBootstrap(), Map.of("group.id", "outdated"))) {
      copiedEnd = consumer.endOffsets(List.of(EVENTS)).get(EVENTS);
      consumer.commitSync(Map.of(EVENTS, new OffsetAndMetadata(2 * copiedEnd)));
    }
    try (var producer = createProducer(cluster.getBootstrap(), Map.of())) {
      getResult(producer.send(new ProducerRecord<>(EVENTS.topic(), "after the switch")));
    }
    for (String group : List.of("outdated", "untranslated,with-comma")) {
      commitOnKafka(group, RECORD_COUNT);
      assertExitCode(0, runScript("add-missing-offsets", group, EVENTS.topic()));
      assertEquals(copiedEnd, getMirroredOffset(group), group);
    }
  }

  private void assertDifferingCopiesAreRefused() throws IOException {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, EVENTS.topic());
    setConfig(topic, "retention.ms", "86400000");
    assertCopyIsRefused("settings of " + EVENTS.topic() + " differ");
    setConfig(topic, "retention.ms", "604800000");

    writeTombstonesToAnotherPartition(EVENTS.topic());
    assertCopyIsRefused("in two partitions");

    getResult(kafkaAdmin.deleteTopics(List.of(EVENTS.topic())).all());
    createTopic(EVENTS.topic(), RECORD_COUNT);
    Files.writeString(directory.resolve("kafka-topics.txt"), "");
    assertCopyIsRefused("first records differ");
  }

  /** Repeats check-copy, because a run whose reads time out fails with another message. */
  private void assertCopyIsRefused(String expectedMessage) {
    Polling.waitUntil(
        "check-copy reports: " + expectedMessage,
        TIMEOUT,
        () -> {
          CommandRun check = runScript("check-copy", EVENTS.topic());
          assertExitCode(1, check);
          return check.toString().contains(expectedMessage);
        });
  }

  private void setConfig(ConfigResource resource, String name, String value) {
    var operation = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
    getResult(tidelogAdmin.incrementalAlterConfigs(Map.of(resource, List.of(operation))).all());
  }

  private static List<Long> readTimestamps(String bootstrap) {
    return readRecords(bootstrap, EVENTS.topic(), RECORD_COUNT).stream()
        .map(ConsumerRecord::timestamp)
        .toList();
  }

  private void writeTombstonesToAnotherPartition(String topic) {
    String offsetsTopic = "mm2-offsets.kafka.internal";
    try (var consumer = createConsumer(cluster.getBootstrap(), Map.of());
        var producer = createProducer(cluster.getBootstrap(), Map.of())) {
      var partitions =
          consumer.partitionsFor(offsetsTopic).stream()
              .map(partition -> new TopicPartition(offsetsTopic, partition.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      for (var record : pollToEnd(consumer, consumer.endOffsets(partitions)::get)) {
        if (record.key().contains('"' + topic + '"')) {
          int partition = (record.partition() + 1) % partitions.size();
          getResult(
              producer.send(new ProducerRecord<>(offsetsTopic, partition, record.key(), null)));
        }
      }
    }
  }

  private void waitForCopies(String... topics) {
    Stream.of(topics)
        .map(
            topic ->
                CompletableFuture.runAsync(() -> waitForCopy(topic), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void waitForCopy(String topic) {
    Polling.waitUntil(
        "check-copy accepts " + topic, TIMEOUT, () -> hasSucceeded(runScript("check-copy", topic)));
  }

  private void createTopic(String topic, int recordCount) {
    getResult(kafkaAdmin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all());
    try (var producer = createProducer(kafka.getBootstrap(), Map.of())) {
      for (int index = 0; index < recordCount; index++) {
        getResult(producer.send(new ProducerRecord<>(topic, String.valueOf(index))));
      }
    }
  }

  private void commitOnKafka(String group, long offset) {
    commitOnKafka(group, EVENTS, offset);
  }

  private void commitOnKafka(String group, TopicPartition partition, long offset) {
    try (var consumer = createConsumer(kafka.getBootstrap(), Map.of("group.id", group))) {
      consumer.commitSync(Map.of(partition, new OffsetAndMetadata(offset)));
    }
  }

  private long getMirroredOffset(String group) {
    return getMirroredOffset(group, EVENTS);
  }

  private long getMirroredOffset(String group, TopicPartition partition) {
    var offset =
        getResult(tidelogAdmin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata())
            .get(partition);
    return offset == null ? -1 : offset.offset();
  }

  private void startMirrorMaker() throws IOException {
    mirrorMaker =
        createCommand("connect-mirror-maker.sh", "mm2.properties", "--clusters", "tidelog")
            .redirectErrorStream(true)
            .redirectOutput(new File("target/mirror-maker.log"))
            .start();
  }

  private void stopMirrorMaker() {
    if (mirrorMaker != null) {
      mirrorMaker.destroyForcibly().onExit().join();
    }
  }

  private CommandRun runScript(String... arguments) {
    try (CommandRun run = CommandRun.startCommand(createCommand(arguments))) {
      run.getProcess().onExit().orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
      return run;
    }
  }

  private ProcessBuilder createCommand(String... arguments) {
    var builder = new ProcessBuilder(arguments).directory(directory.toFile());
    builder.command().set(0, directory.resolve(arguments[0]).toString());
    builder.environment().put("PATH", directory + File.pathSeparator + System.getenv("PATH"));
    return builder;
  }

  private void writeScript(String name, String text) throws IOException {
    assertTrue(Files.writeString(directory.resolve(name), text).toFile().setExecutable(true));
  }

  private static boolean hasSucceeded(CommandRun run) {
    System.out.println(run);
    return run.getProcess().exitValue() == 0;
  }

  private static void assertExitCode(int expectedExitCode, CommandRun run) {
    assertEquals(expectedExitCode, run.getProcess().exitValue(), run::toString);
  }

  static List<String> findBlocks(String guide, String language) {
    return Pattern.compile("(?ms)^```" + language + "\n(.*?)^```")
        .matcher(guide)
        .results()
        .map(block -> block.group(1))
        .toList();
  }
}
