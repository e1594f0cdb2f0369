package io.tidelog.controller.raft;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Observes fsync calls through JFR, because a killed process loses no unsynced write. */
class StorageSyncTest {
  @TempDir Path directory;
  private TestQuorum quorum;

  @BeforeEach
  void startQuorum() {
    quorum = new TestQuorum(directory, 3);
    quorum.startMembers(0, 1, 2);
    quorum.commitKey("first", 0);
    quorum.awaitKey("first");
  }

  @AfterEach
  void stopQuorum() {
    quorum.close();
  }

  @Test
  void everyMemberSyncsTheNameOfANewSegment() throws IOException {
    Set<Path> paths = recordSyncedPaths(this::fillSegment);

    IntStream.range(0, 3).forEach(nodeId -> assertSynced(getLogDirectory(nodeId), paths));
  }

  @Test
  void candidateSyncsTheNameOfItsVoteFile() throws IOException {
    Set<Path> paths =
        recordSyncedPaths(
            () -> {
              quorum.stopMembers(quorum.awaitLeader());
              int _ = quorum.awaitLeader();
            });

    assertSynced(getLogDirectory(quorum.awaitLeader()), paths);
  }

  @Test
  void startingMemberSyncsWhatAnEarlierProcessWrote() throws IOException {
    fillSegment();
    quorum.close();
    Path closedSegment;
    try (Stream<Path> files = Files.list(getLogDirectory(0))) {
      closedSegment = files.filter(file -> hasName(file, "log_\\d+-\\d+")).findAny().orElseThrow();
    }

    Set<Path> paths = recordSyncedPaths(() -> quorum.startMembers(0));

    assertSynced(closedSegment, paths);
    assertSynced(quorum.getDirectory(0), paths);
  }

  @Test
  void followerSyncsAReceivedSnapshotBeforeRatisPublishesIt() throws IOException {
    fillSegment();
    IntStream.range(0, 30).forEach(index -> quorum.commitKey("small" + index, 0));
    int followerId = (quorum.awaitLeader() + 1) % 3;
    quorum.stopMembers(followerId);
    quorum.replaceDisk(followerId, null);

    Set<Path> paths =
        recordSyncedPaths(
            () -> {
              quorum.startMembers(followerId);
              quorum.awaitKey("small29");
            });

    Path temporaryDirectory = getLogDirectory(followerId).resolveSibling("tmp");
    assertTrue(
        paths.stream()
            .anyMatch(
                path -> path.startsWith(temporaryDirectory) && hasName(path, "snapshot\\.[\\d_]+")),
        paths::toString);
  }

  /** A segment has 8 MiB. */
  private void fillSegment() {
    IntStream.range(0, 10).forEach(index -> quorum.commitKey("large" + index, 1 << 20));
    quorum.awaitKey("large9");
  }

  private Path getLogDirectory(int nodeId) {
    return RatisInternals.getLogDirectory(quorum.getDirectory(nodeId));
  }

  private Set<Path> recordSyncedPaths(Runnable action) throws IOException {
    Path file = directory.resolve("recording.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      action.run();
      recording.stop();
      recording.dump(file);
    }
    return RecordingFile.readAllEvents(file).stream()
        .filter(event -> event.getEventType().getName().equals("jdk.FileForce"))
        .map(event -> event.getString("path"))
        .filter(Objects::nonNull)
        .map(Path::of)
        .collect(Collectors.toSet());
  }

  private static boolean hasName(Path path, String pattern) {
    return path.getFileName().toString().matches(pattern);
  }

  private static void assertSynced(Path expected, Set<Path> paths) {
    assertTrue(paths.contains(expected), () -> "Expected " + expected + " in " + paths);
  }
}
