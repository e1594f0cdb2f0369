package io.tidelog.system.upgrade;

import static io.tidelog.system.CommandRun.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.ClusterDefinition;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterStatus.BrokerStatus;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.LinkCredentials;
import io.tidelog.metadata.model.LinkEntries;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicLink;
import io.tidelog.metadata.model.TopicView;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.LinkCommand;
import io.tidelog.system.CommandRun;
import io.tidelog.system.TestCluster;
import io.tidelog.system.protocol.differential.ReferenceKafka;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Starts the current code on the data directories of a cluster that an earlier release ran. */
class UpgradeTest {
  enum StopMethod {
    KILL,
    DOWN
  }

  private static final Path FIXTURE_DIRECTORY = Path.of("src/test/fixtures");
  private static final String DATA_FILE_NAME = "data.zip.gz";
  private static final String CONTENT_FILE_NAME = "content.txt";
  private static final int BROKER_COUNT = 2;
  private static final int CONTROLLER_COUNT = 3;
  private static final int REPLICA_COUNT = 3;
  private static final long WAL_CAPACITY_BYTES = 64 << 20;
  private static final String LINK_NAME = "migration";

  /** The fixtures of the releases before feature level 2. */
  private static final Set<String> UNREPLICATED_FIXTURES = Set.of("format-1", "format-2", "0.3.0");

  /** Nothing expires as the fixture ages, and a short run has snapshots and index pages. */
  private static final Map<String, String> SETTINGS =
      Map.ofEntries(
          Map.entry("kafka.sasl.mechanisms", "SCRAM-SHA-256"),
          Map.entry("offsets.retention.minutes", "2147483647"),
          Map.entry("wal.capacity.bytes", "" + WAL_CAPACITY_BYTES),
          Map.entry("wal.overflow.factor", "5"),
          Map.entry("cache.hot.bytes", "67108864"),
          Map.entry("object.service.latency.ms", "0"),
          Map.entry("controller.snapshot.interval.entries", "32"),
          Map.entry("controller.backup.interval.ms", "1000"),
          Map.entry("flush.interval.ms", "200"),
          Map.entry("balancer.enabled", "false"),
          Map.entry("history.compaction.interval.ms", "200"),
          Map.entry("history.index.fold.extent.count", "1"),
          Map.entry("history.index.interval.ms", "200"),
          Map.entry("history.poll.interval.ms", "100"));

  @AutoClose private final TestCluster cluster = TestCluster.reserveCluster();
  @TempDir private Path sourceDirectory;

  static List<Path> listFixtures() throws IOException {
    try (Stream<Path> directories = Files.list(FIXTURE_DIRECTORY)) {
      return directories.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void opensWhatAReleaseStored(Path fixture) throws IOException {
    boolean replicated = !UNREPLICATED_FIXTURES.contains(fixture.getFileName().toString());
    LocalCluster.createCluster(
        cluster.getDirectory(),
        ClusterDefinition.of(
                cluster.getBasePort(), BROKER_COUNT, CONTROLLER_COUNT, TestCluster.FAST_SETTINGS)
            .withStandIns(Role.VOLUME_SERVICE, replicated ? REPLICA_COUNT : 1)
            .withSettings(SETTINGS)
            .withSettings(Map.of("kafka.admin.password", UpgradeWorkload.PASSWORD)));
    ClusterArchive.extractArchive(fixture.resolve(DATA_FILE_NAME), cluster.getDirectory());
    verifyUpgrade(Files.readString(fixture.resolve(CONTENT_FILE_NAME)), replicated);
    // Only the upgrade from 0.1.0 has no rollback, and so needs no finish-upgrade.
    try (var admin = cluster.createClusterAdmin()) {
      assertEquals(
          fixture.endsWith("format-1")
              ? FeatureLevel.getSupportedLevel()
              : replicated ? FeatureLevel.REPLICATED_WAL : FeatureLevel.MINIMUM,
          ActiveFeatureLevel.getLevel(admin.fetchView().entries()));
      if (replicated) {
        verifyBacklogAndLink();
      }
      if (fixture.endsWith("0.3.0") || fixture.endsWith("0.4.0")) {
        try (var workload = new UpgradeWorkload(cluster.getBootstrap())) {
          assertThrows(UnsupportedVersionException.class, workload::createShareGroup);
        }
        runCommand(0, "finish-upgrade", "--dir", cluster.getDirectory());
        createPromotedTopic(admin, "linked");
        try (var workload = new UpgradeWorkload(cluster.getBootstrap())) {
          workload.verifyStoredTransactionalIdWritesTo("linked");
          workload.createShareGroup();
        }
      }
    }
  }

  /** Needs no source: the link fails over before it has copied anything. */
  private void createPromotedTopic(ClusterAdmin admin, String name) {
    UUID linkId = UUID.randomUUID();
    UUID topicId = UUID.randomUUID();
    var options = new Link.Options(cluster.getBootstrap(), name, 0, false, Set.of());
    var topic = new LinkCommand.SourceTopic(topicId, name, 1, Map.of(), 1, 1_000_000, List.of(), 0);
    var promotion = new TopicLink.Promotion(List.of(0L), List.of(100L));
    for (LinkCommand command :
        List.of(
            new LinkCommand.CreateLink(linkId, name, "source", options, LinkCredentials.NONE),
            new LinkCommand.MirrorTopics(linkId, List.of(topic)),
            new LinkCommand.PromoteTopics(name, 0, Map.of(topicId, promotion), true))) {
      assertEquals(CommandResult.Status.OK, admin.submitCommand(command).status());
    }
  }

  /** Also adds the fixture that the system property {@code fixture.name} names. */
  @ParameterizedTest
  @EnumSource
  @EnabledIfSystemProperty(named = "release.launcher", matches = ".+")
  void upgradesAnInstalledRelease(StopMethod stopMethod) throws IOException {
    runReleaseWorkload(REPLICA_COUNT);
    runReleaseLink();
    String content;
    try (var workload = new UpgradeWorkload(cluster.getBootstrap())) {
      workload.createBacklogTopic();
      content = workload.describeContent();
      cluster.getCluster().getNode(Role.OBJECT_SERVICE, 0).killProcess();
      workload.writeBacklog(WAL_CAPACITY_BYTES);
    }
    try (var admin = cluster.createClusterAdmin()) {
      assertTrue(
          admin.describeCluster().wals().stream()
              .map(ClusterStatus.WalStatus::wal)
              .anyMatch(
                  wal ->
                      wal.capacityBytes() > WAL_CAPACITY_BYTES
                          && wal.getVolumeIds().size() == REPLICA_COUNT));
    }
    switch (stopMethod) {
      case KILL -> cluster.getCluster().getNodes().forEach(LocalNode::killProcess);
      case DOWN -> runRelease("down", "--dir", cluster.getDirectory());
    }
    String fixtureName = System.getProperty("fixture.name");
    if (fixtureName != null && stopMethod == StopMethod.KILL) {
      Path fixture = Files.createDirectory(FIXTURE_DIRECTORY.resolve(fixtureName));
      ClusterArchive.writeArchive(cluster.getDirectory(), fixture.resolve(DATA_FILE_NAME));
      Files.writeString(fixture.resolve(CONTENT_FILE_NAME), content);
    }
    verifyUpgrade(content);
    verifyBacklogAndLink();
  }

  /** Leaves a paused link whose source is gone, with a promoted topic and a copied one. */
  private void runReleaseLink() throws IOException {
    String target = "--dir=" + cluster.getDirectory();
    try (var source = new ReferenceKafka(sourceDirectory);
        var workload = new UpgradeWorkload(cluster.getBootstrap())) {
      UpgradeWorkload.writeLinkSource(source.getBootstrap());
      runRelease("link", "create", LINK_NAME, "--source", source.getBootstrap(), target);
      workload.waitForLinkedTopics();
      runRelease("link", "promote", LINK_NAME, "--topics", UpgradeWorkload.PROMOTED_TOPIC, target);
      runRelease("link", "pause", LINK_NAME, target);
    }
  }

  private void verifyBacklogAndLink() {
    try (var workload = new UpgradeWorkload(cluster.getBootstrap());
        var admin = cluster.createClusterAdmin()) {
      workload.verifyBacklog(WAL_CAPACITY_BYTES);
      workload.verifyLinkedTopics();
      ClusterView view = admin.fetchView();
      assertEquals(Link.Phase.PAUSED, LinkEntries.findLink(view.entries(), LINK_NAME).phase());
      assertEquals(
          Map.of(
              UpgradeWorkload.COPIED_TOPIC, TopicLink.State.MIRRORING,
              UpgradeWorkload.PROMOTED_TOPIC, TopicLink.State.PROMOTED),
          view.streamVisibleTopics()
              .map(TopicView::topic)
              .filter(topic -> topic.link() != null)
              .collect(Collectors.toMap(Topic::name, topic -> topic.link().state())));
    }
  }

  /** The release must be of feature level 2 or later. */
  @Test
  @EnabledIfSystemProperty(named = "rolling.release.launcher", matches = ".+")
  void upgradesAnInstalledReleaseNodeByNodeUnderLoad() {
    String content = runReleaseWorkload(REPLICA_COUNT);
    String target = "--dir=" + cluster.getDirectory();
    try (var workload = new UpgradeWorkload(cluster.getBootstrap())) {
      workload.verifyLoadDuring(
          () -> {
            runCommand(0, "restart", Role.CONTROLLER, "--all", target);
            runCommand(0, "restart", Role.VOLUME_SERVICE, 0, target);
            runCommand(0, "restart", Role.BROKER, 0, target);
            runCommand(0, "move", "events", 0, 0, target);

            // The release recovers the current code's WAL, and starts from its other files.
            cluster.getBroker(0).killProcess();
            runRelease("restart", Role.BROKER, 0, target);
            runRelease("restart", Role.VOLUME_SERVICE, 0, target);
            runRelease("restart", Role.CONTROLLER, "--all", target);

            for (Role role :
                List.of(Role.CONTROLLER, Role.VOLUME_SERVICE, Role.OBJECT_SERVICE, Role.BROKER)) {
              runCommand(0, "restart", role, "--all", target);
            }
            runCommand(0, "finish-upgrade", target);
          });
    }
    cluster.getCluster().stopCluster();
    verifyUpgrade(content);
  }

  /** The order of {@code helm upgrade}. Each drain needs uploads and handoffs. */
  @Test
  @EnabledIfSystemProperty(named = "rolling.release.launcher", matches = ".+")
  void upgradesTheBrokersBeforeTheControllersUnderLoad() {
    String content = runReleaseWorkload(1);
    String target = "--dir=" + cluster.getDirectory();
    try (var workload = new UpgradeWorkload(cluster.getBootstrap())) {
      workload.verifyLoadDuring(
          () -> {
            runCommand(0, "restart", Role.BROKER, "--all", target);
            runCommand(0, "restart", Role.BROKER, 0, target);
            cluster.getBroker(1).killProcess();
            runCommand(0, "restart", Role.BROKER, 1, target);
            runCommand(1, "finish-upgrade", target);
            for (Role role : List.of(Role.CONTROLLER, Role.VOLUME_SERVICE, Role.OBJECT_SERVICE)) {
              runCommand(0, "restart", role, "--all", target);
            }
            runCommand(0, "finish-upgrade", target);
          });
    }
    cluster.getCluster().stopCluster();
    verifyUpgrade(content);
  }

  /** Leaves every kind of state both in objects and in WALs, and returns its description. */
  private String runReleaseWorkload(int volumeServiceCount) {
    // An earlier release may not know every key of TestCluster.FAST_SETTINGS.
    List<Object> options =
        new ArrayList<>(
            List.of(
                "up",
                "--dir",
                cluster.getDirectory(),
                "--port",
                cluster.getBasePort(),
                "--detach",
                "--volume-services",
                volumeServiceCount,
                "--brokers",
                BROKER_COUNT));
    SETTINGS.forEach((key, value) -> options.addAll(List.of("--set", key + "=" + value)));
    runRelease(options.toArray());
    try (var workload = new UpgradeWorkload(cluster.getBootstrap())) {
      workload.createResources();
      workload.writePhase("objects");
      TestCluster.waitUntil("everything is uploaded", () -> !hasReleaseUnuploadedBytes());
      runRelease("down", "--dir", cluster.getDirectory());
      runRelease(
          "up", "--detach", "--dir", cluster.getDirectory(), "--set", "flush.interval.ms=600000");
      workload.writePhase("sealed-tail");
      for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
        runRelease("move", "events", 0, brokerId, "--dir", cluster.getDirectory());
        workload.writePhase("tail-" + brokerId);
      }
      workload.finishWrites();
      TestCluster.waitUntil("the WALs hold records", this::hasReleaseUnuploadedBytes);
      return workload.describeContent();
    }
  }

  private void verifyUpgrade(String expectedContent) {
    verifyUpgrade(expectedContent, /* mayHaveMoved= */ false);
  }

  private void verifyUpgrade(String expectedContent, boolean mayHaveMoved) {
    Path directory = cluster.getDirectory();
    try (var start =
        CommandRun.startCommand(
            Map.of(),
            "up",
            "--detach",
            "--dir",
            directory,
            "--set",
            "flush.interval.ms=200",
            "--set",
            "transactional.id.expiration.ms=36500d")) {
      // From feature level 2, a fixture has the controllers' addresses of its recording.
      while (mayHaveMoved && start.getProcess().isAlive()) {
        if (hasMovedControllers()) {
          runCommand(0, "quorum", "open-gate", "--confirm", "--dir", directory);
        }
      }
      start.assertExitCode(0);
    }
    try (var workload = new UpgradeWorkload(cluster.getBootstrap());
        var admin = cluster.createClusterAdmin()) {
      waitUntilAvailable();
      assertEquals(expectedContent, workload.describeContent());
      workload.verifyStoredStateApplies();
      int storedRecordCount = workload.countCommittedRecords();
      workload.writePhase("upgraded");
      assertTrue(workload.countCommittedRecords() > storedRecordCount);
      String mixedContent = workload.describeContent();
      TestCluster.waitUntil(
          "the release's WALs are uploaded",
          () ->
              admin.describeCluster().wals().size() == BROKER_COUNT
                  && admin.describeCluster().brokers().stream()
                          .mapToLong(BrokerStatus::unuploadedBytes)
                          .sum()
                      == 0);
      cluster.getCluster().stopCluster();
      cluster.getCluster().startCluster();
      waitUntilAvailable();
      assertEquals(mixedContent, workload.describeContent());
      runCommand(0, "history", "verify", "--read-data", "--dir", directory);
    }
  }

  private boolean hasMovedControllers() {
    try (var status =
        CommandRun.startCommand(Map.of(), "quorum", "status", "--dir", cluster.getDirectory())) {
      status.getProcess().onExit().join();
      return status.getOutput().contains("belongs to the controllers at");
    }
  }

  /** Listing groups and transactions is complete only once every coordinator has an owner. */
  private void waitUntilAvailable() {
    try (var admin = cluster.createClusterAdmin()) {
      TestCluster.waitUntil(
          "every partition is available",
          () -> {
            var status = admin.describeCluster();
            return status.unavailablePartitionCount() + status.movingPartitionCount() == 0;
          });
    }
  }

  private boolean hasReleaseUnuploadedBytes() {
    return startRelease("status", "--json", "--dir", cluster.getDirectory())
        .assertExitCode(0)
        .getOutput()
        .matches("(?s).*\"unuploadedBytes\" : [1-9].*");
  }

  private static void runRelease(Object... arguments) {
    startRelease(arguments).assertExitCode(0);
  }

  private static CommandRun startRelease(Object... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty(
                    "release.launcher", System.getProperty("rolling.release.launcher"))));
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    var builder = new ProcessBuilder(command);
    builder.environment().put("TIDELOG_KAFKA_ADMIN_PASSWORD", UpgradeWorkload.PASSWORD);
    return CommandRun.startCommand(builder);
  }
}
