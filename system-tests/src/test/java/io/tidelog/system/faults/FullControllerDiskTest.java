package io.tidelog.system.faults;

import static io.tidelog.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.metadata.protocol.TopicCommand.UpdateEntries;
import io.tidelog.system.Programs;
import io.tidelog.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each controller has a file system of its own, in a mount namespace. */
class FullControllerDiskTest {
  private static final int DISK_SIZE_BYTES = 96 << 20;

  /** 32 such entries exceed the space that Ratis preallocates. */
  private static final int ENTRY_SIZE_BYTES = 256 << 10;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void resumesInTheSameProcessOnceTheDiskHasSpace(int controllerCount) throws Exception {
    Programs.assumeUserNamespaces();
    Path mountPoint = Files.createDirectory(directory.resolve("disk"));
    Path script =
        Files.writeString(
            directory.resolve("mount-disk"),
            "mount -t tmpfs -o size=%d tmpfs '%s' && exec \"$@\""
                .formatted(DISK_SIZE_BYTES, mountPoint));
    Map<String, String> settings = new HashMap<>();
    settings.put("controller/launch.prefix", "unshare --user --map-root-user --mount sh " + script);
    settings.put("controller/data.directory", mountPoint.resolve("data").toString());
    try (var cluster = TestCluster.startCluster(1, controllerCount, settings);
        var admin = cluster.createClusterAdmin()) {
      List<LocalNode> controllers =
          IntStream.range(0, controllerCount)
              .mapToObj(nodeId -> cluster.getCluster().getNode(Role.CONTROLLER, nodeId))
              .toList();
      List<Long> processIds = controllers.stream().map(LocalNode::getPid).toList();
      List<Path> fillerFiles =
          processIds.stream()
              .map(pid -> Path.of("/proc/" + pid + "/root" + mountPoint, "filler"))
              .toList();
      for (String key : List.of("first", "second")) {
        admin.submitCommand(new UpdateEntries(Map.of(key, new byte[1]), List.of()));
        fillerFiles.forEach(
            file ->
                assertThrows(
                    IOException.class, () -> Files.write(file, new byte[DISK_SIZE_BYTES])));
        var largeUpdate = new UpdateEntries(Map.of("large", new byte[ENTRY_SIZE_BYTES]), List.of());
        for (int index = 0; index < 40; index++) {
          var _ = admin.getClient().submitCommand(largeUpdate);
        }
        waitUntil(
            "no controller is ready", () -> controllers.stream().noneMatch(LocalNode::isReady));
        assertEquals(processIds, controllers.stream().map(LocalNode::getPid).toList());

        for (Path file : fillerFiles) {
          Files.delete(file);
        }
        controllers.forEach(LocalNode::waitUntilReady);
        admin.submitCommand(new UpdateEntries(Map.of(), List.of("large")));
        assertTrue(admin.fetchView().entries().containsKey(key));
        assertEquals(processIds, controllers.stream().map(LocalNode::getPid).toList());
      }
      assertTrue(admin.fetchView().entries().containsKey("first"));
      assertTrue(controllers.getFirst().scrapeMetrics().getSum("tidelog_controller_term") > 2);
    }
  }

  @Test
  void waitsForSpaceIfItStartsOnAFullDisk() throws Exception {
    Programs.assumeUserNamespaces();
    Path mountPoint = Files.createDirectory(directory.resolve("disk"));
    Path script =
        Files.writeString(
            directory.resolve("mount-disk"),
            "mount -t tmpfs -o size=%d tmpfs '%s' && ! cat /dev/zero >'%2$s/filler' && exec \"$@\""
                .formatted(DISK_SIZE_BYTES, mountPoint));
    try (var cluster = TestCluster.startCluster(1, 3, Map.of())) {
      LocalNode controller = cluster.getCluster().getNode(Role.CONTROLLER, 0);
      controller.killProcess();
      cluster
          .getCluster()
          .setOverride(
              "controller-0/launch.prefix", "unshare --user --map-root-user --mount sh " + script);
      cluster
          .getCluster()
          .setOverride("controller-0/data.directory", mountPoint.resolve("data").toString());
      controller.startProcess();
      Long processId = controller.getPid();
      waitUntil(
          "the controller waits for space",
          () ->
              assertDoesNotThrow(() -> Files.readString(controller.getLogFile()))
                  .contains("Restarting this controller once"));

      Files.delete(Path.of("/proc/" + processId + "/root" + mountPoint, "filler"));

      controller.waitUntilReady();
      assertEquals(processId, controller.getPid());
    }
  }
}
