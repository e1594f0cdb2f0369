package io.tidelog.controller.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.controller.QuorumFixtures;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * SnapshotInstallationTest covers {@link RatisInternals#isLoadingSnapshot}, and FailedElectionTest
 * covers {@link RatisInternals#abortFailedElection}. RaftLatencyTest covers the election timer.
 */
class RatisInternalsTest {
  /** The CRC32C of each class whose implementation the controller relies on. */
  private static final Map<String, String> AUDITED_CHECKSUMS =
      Map.of(
          "impl/FollowerState",
          "2c21d430",
          "impl/LeaderElection",
          "a6c5dc33",
          "impl/SnapshotInstallationHandler",
          "82d8e054",
          "impl/StateMachineUpdater",
          "35a88b99",
          "leader/LogAppenderBase",
          "7826cb79",
          "raftlog/segmented/LogSegment",
          "cfbcf3db",
          "raftlog/segmented/SegmentedRaftLogWorker",
          "7ae36ada",
          "storage/RaftStorageDirectoryImpl",
          "4fda9be7",
          "storage/RaftStorageMetadataFileImpl",
          "47cfbcad");

  private static final Pattern INTERNAL_IMPORT =
      Pattern.compile(
          "import org\\.apache\\.ratis\\.server\\.(impl|raftlog\\.segmented|leader\\.LogAppenderBase)");

  @Test
  void auditedClassesAreUnchanged() throws IOException {
    Map<String, String> checksums = new TreeMap<>();
    for (String name : AUDITED_CHECKSUMS.keySet()) {
      try (InputStream classFile = RaftServer.class.getResourceAsStream(name + ".class")) {
        var checksum = new CRC32C();
        checksum.update(classFile.readAllBytes());
        checksums.put(name, Long.toHexString(checksum.getValue()));
      }
    }

    assertEquals(
        new TreeMap<>(AUDITED_CHECKSUMS),
        checksums,
        "Review RatisInternals, RaftFollowerAppender and StorageSync against the changed classes, using journal/decisions/controller-consensus.md");
  }

  @Test
  void aMemberHasNoPauseMonitor(@TempDir Path directory) {
    try (var quorum = new TestQuorum(directory, 1)) {
      quorum.startMembers(0);

      QuorumFixtures.waitUntil(
          () ->
              Thread.getAllStackTraces().keySet().stream()
                  .noneMatch(thread -> thread.getName().startsWith("JvmPauseMonitor")));
    }
  }

  /** Ratis closes its log by itself if it cannot start a segment, as on a full disk. */
  @Test
  void closesAMemberWhoseLogWasClosedWithUnappliedEntries(@TempDir Path directory)
      throws Exception {
    var quorum = new TestQuorum(directory, 1);
    quorum.startMembers(0);
    quorum.commitKey("first", 1);
    TestQuorum.Member member = quorum.getMember(0);
    Field divisionField = RaftMember.class.getDeclaredField("division");
    divisionField.setAccessible(true);
    RaftLog log = ((RaftServer.Division) divisionField.get(member.raft)).getRaftLog();
    long appliedIndex = log.getLastCommittedIndex();
    member.applyPermit.acquire();
    var _ = member.raft.appendEntry(TestQuorum.createEntry("second", 1));
    var _ = member.raft.appendEntry(TestQuorum.createEntry("third", 1));
    QuorumFixtures.waitUntil(() -> log.getLastCommittedIndex() == appliedIndex + 2);
    log.close();

    var closing = CompletableFuture.runAsync(quorum::close);
    QuorumFixtures.waitUntil(RatisInternalsTest::isJoiningUpdater);
    member.applyPermit.release();

    QuorumFixtures.awaitResult(closing);
  }

  private static boolean isJoiningUpdater() {
    return Thread.getAllStackTraces().values().stream()
        .filter(frames -> Stream.of(frames).anyMatch(frame -> frame.getMethodName().equals("join")))
        .flatMap(Stream::of)
        .anyMatch(frame -> frame.getMethodName().equals("stopAndJoin"));
  }

  @Test
  void onlyTheAdaptersImportInternalClasses() throws IOException {
    Set<String> importingFiles = new TreeSet<>();
    try (Stream<Path> files = Files.walk(Path.of("src/main/java"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (INTERNAL_IMPORT.matcher(Files.readString(file)).find()) {
          importingFiles.add(file.getFileName().toString());
        }
      }
    }

    assertEquals(Set.of("RaftFollowerAppender.java", "RatisInternals.java"), importingFiles);
  }
}
