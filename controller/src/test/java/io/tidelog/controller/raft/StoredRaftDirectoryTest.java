package io.tidelog.controller.raft;

import static io.tidelog.controller.QuorumFixtures.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.controller.QuorumFixtures;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Starts from data directories that earlier releases wrote: a snapshot, and log entries after it.
 */
class StoredRaftDirectoryTest {
  private static final Path FIXTURE_DIRECTORY = Path.of("src/test/fixtures");
  private static final List<String> KEYS =
      IntStream.range(0, 24).mapToObj(index -> "key" + index).toList();

  @TempDir Path directory;

  static List<Path> listFixtures() throws IOException {
    try (Stream<Path> files = Files.list(FIXTURE_DIRECTORY)) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void startsFromAStoredDirectory(Path fixture) throws IOException {
    try (var quorum = new TestQuorum(directory, 1);
        FileSystem archive = FileSystems.newFileSystem(fixture)) {
      QuorumFixtures.copyTree(archive.getPath("/data"), quorum.getDirectory(0));
      quorum.startMembers(0);
      waitUntil(() -> quorum.getMember(0).raft.getStatus().caughtUp());
      assertEquals(KEYS, List.copyOf(quorum.getMember(0).keys));
      assertEquals(1, quorum.getMember(0).loadedSnapshotCount.get());
    }
  }

  /** Also adds the fixture that the system property {@code fixture.name} names. */
  @Test
  void startsFromWhatTheCurrentCodeStores() throws IOException {
    Path file = directory.resolve("fixture.zip");
    try (var quorum = new TestQuorum(directory, 1);
        FileSystem archive = FileSystems.newFileSystem(file, Map.of("create", true))) {
      quorum.startMembers(0);
      KEYS.forEach(key -> quorum.commitKey(key, 0));
      // A clean stop would put every entry in a snapshot.
      QuorumFixtures.copyTree(quorum.getDirectory(0), archive.getPath("/data"));
    }
    startsFromAStoredDirectory(file);

    String fixtureName = System.getProperty("fixture.name");
    if (fixtureName != null) {
      Files.copy(file, FIXTURE_DIRECTORY.resolve(fixtureName + ".zip"));
    }
  }
}
