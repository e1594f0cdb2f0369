package io.tidelog.controller.raft;

import static io.tidelog.controller.QuorumFixtures.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.controller.mirror.ConsensusLog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class RaftMemberTest {
  /** Long enough for several elections. */
  private static final long OBSERVATION_MS = 3000;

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

  /** Only members 0 and 1 have the key, and member 1 then loses it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void electsNoLeaderWithoutTheOnlyCopyOfACommittedEntry(boolean emptyDisk) throws Exception {
    quorum.stopMembers(1);
    Path oldDisk = emptyDisk ? null : quorum.copyDisk(1);
    quorum.startMembers(1);
    quorum.awaitKey("first");
    quorum.stopMembers(2);
    quorum.commitKey("committed", 0);
    quorum.stopMembers(0, 1);
    quorum.replaceDisk(1, oldDisk);

    quorum.startMembers(1, 2);
    Thread.sleep(OBSERVATION_MS);
    assertEquals(-1, quorum.findLeader());
    assertEquals(List.of(0), quorum.getMember(1).raft.getStatus().awaitedPeerIds());

    quorum.startMembers(0);
    quorum.awaitKey("committed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followerWithAReplacedDiskCatchesUpUnderAnIdleLeader(boolean emptyDisk) throws IOException {
    int followerId = (quorum.awaitLeader() + 1) % 3;
    quorum.stopMembers(followerId);
    Path oldDisk = emptyDisk ? null : quorum.copyDisk(followerId);
    quorum.startMembers(followerId);
    quorum.commitKey("second", 0);
    quorum.awaitKey("second");
    quorum.stopMembers(followerId);
    quorum.replaceDisk(followerId, oldDisk);
    quorum.startMembers(followerId);
    quorum.awaitKey("second");
  }

  @Test
  void electsALeaderBesideTheDiskOfAnotherCluster() throws IOException {
    quorum.commitKey("cluster-own", 0);
    quorum.awaitKey("cluster-own");
    quorum.stopMembers(0, 1, 2);
    try (var other = new TestQuorum(directory, 3)) {
      for (int startCount = 0; startCount < 4; startCount++) {
        other.startMembers(0, 1, 2);
        other.commitKey("cluster-other", 0);
        other.awaitKey("cluster-other");
        other.stopMembers(0, 1, 2);
      }
      quorum.replaceDisk(2, other.copyDisk(2));
    }

    quorum.startMembers(0, 1, 2);
    quorum.commitKey("second", 0);

    assertTrue(quorum.getMember(quorum.awaitLeader()).keys.contains("cluster-own"));
    waitUntil(() -> quorum.getMember(2).raft.getStatus().foreignPeerIds().equals(List.of(0, 1)));
    assertEquals(List.of(0, 1), quorum.getMember(2).raft.getStatus().awaitedPeerIds());
  }

  @Test
  void restartsInADirectoryWithTheSyntaxOfRatisProperties() throws IOException {
    Path parent = Files.createDirectory(directory.resolve("eu, west ${java.version}"));
    try (var other = new TestQuorum(parent, 1)) {
      other.startMembers(0);
      other.commitKey("stored", 0);
      other.stopMembers(0);
      other.startMembers(0);
      other.awaitKey("stored");
      assertTrue(Files.isDirectory(RatisInternals.getLogDirectory(other.getDirectory(0))));
    }
  }

  @Test
  void emptyFollowerReceivesASnapshotAndRestartsFromIt() {
    // Only whole segments of 8 MiB are purged.
    IntStream.range(0, 40)
        .forEach(index -> quorum.commitKey("key" + index, index < 10 ? 1 << 20 : 0));
    int followerId = (quorum.awaitLeader() + 1) % 3;
    quorum.stopMembers(followerId);
    quorum.replaceDisk(followerId, null);
    quorum.startMembers(followerId);
    quorum.awaitKey("key39");
    assertEquals(1, quorum.getMember(followerId).loadedSnapshotCount.get());

    quorum.close();
    quorum.startMembers(0, 1, 2);
    quorum.commitKey("last", 0);
    quorum.awaitKey("last");
    assertEquals(42, quorum.getMember(followerId).keys.size());
  }

  @Test
  void followerWithATornLastEntryStartsAndCatchesUp() throws IOException {
    quorum.commitKey("torn-entry", 1000);
    quorum.awaitKey("torn-entry");
    int followerId = (quorum.awaitLeader() + 1) % 3;
    // A copy of a running member has no snapshot from a clean stop, like a disk after power loss.
    Path disk = quorum.copyDisk(followerId);
    quorum.stopMembers(followerId);
    try (Stream<Path> files = Files.list(RatisInternals.getLogDirectory(disk))) {
      Path segment =
          files.filter(file -> file.toString().contains("log_inprogress")).findAny().orElseThrow();
      byte[] content = Files.readAllBytes(segment);
      int keyIndex = new String(content, StandardCharsets.ISO_8859_1).lastIndexOf("torn-entry");
      assertTrue(keyIndex > 0);
      Arrays.fill(content, keyIndex, content.length, (byte) 0);
      Files.write(segment, content);
    }
    quorum.replaceDisk(followerId, disk);
    quorum.startMembers(followerId);
    quorum.awaitKey("torn-entry");
  }

  @Test
  void overrideElectsALeaderWithoutADeadMemberAndKeepsTheSurvivingLog() {
    quorum.close();
    quorum.replaceDisk(1, null);
    quorum.startMembers(0, 1);
    for (int nodeId : List.of(0, 1)) {
      RaftMember member = quorum.getMember(nodeId).raft;
      waitUntil(
          () -> {
            member.overrideBarrier();
            return member.getStatus().awaitedPeerIds().isEmpty();
          });
    }

    quorum.commitKey("second", 0);
    quorum.awaitKey("first");
  }

  @Test
  void replacedLeaderDoesNotConfirmItsLeadership() {
    int leaderId = quorum.awaitLeader();
    TestQuorum.Member leader = quorum.getMember(leaderId);
    var resumed = new CompletableFuture<Void>();
    leader.group.execute(resumed::join);
    CompletableFuture<Void> confirmation = leader.raft.confirmLeadership();
    try {
      waitUntil(() -> quorum.findLeader() >= 0 && quorum.findLeader() != leaderId);
      quorum.commitKey("second", 0);
    } finally {
      resumed.complete(null);
    }
    assertThrows(CompletionException.class, confirmation::join);
    quorum.awaitKey("second");
  }

  @Test
  void commitsTheLargestEntry() {
    quorum.commitKey("large", ConsensusLog.MAX_ENTRY_SIZE_BYTES);
    quorum.awaitKey("large");
  }

  /** A full disk leaves these files empty. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void startsWithEmptyMetadataFiles(int memberCount) throws IOException {
    int[] nodeIds = IntStream.range(0, memberCount).toArray();
    try (var other =
        new TestQuorum(Files.createDirectory(directory.resolve("other")), memberCount)) {
      other.startMembers(nodeIds);
      for (String key : List.of("first", "second")) {
        other.commitKey(key, 0);
        other.awaitKey(key);
        Path disk = other.copyDisk(0);
        other.stopMembers(nodeIds);
        for (String name : List.of("raft-meta", "raft-meta.conf")) {
          Files.write(RatisInternals.getLogDirectory(disk).resolve(name), new byte[0]);
        }
        other.replaceDisk(0, disk);
        other.startMembers(nodeIds);
      }
      other.commitKey("third", 0);
      other.awaitKey("third");
      assertEquals(3, other.getMember(0).keys.size());
    }
  }

  @Test
  void aLoneMemberWhoseStoredTermIsBelowItsLogLeadsInAHigherTerm() throws IOException {
    try (var single = new TestQuorum(directory, 1)) {
      RaftDirectory.createFromSnapshot(single.getDirectory(0), 1000, 10, new byte[0]);
      Files.writeString(
          RatisInternals.getLogDirectory(single.getDirectory(0)).resolve("raft-meta"),
          "term=0\nvotedFor=\n");

      single.startMembers(0);
      single.commitKey("key", 0);

      assertTrue(single.getMember(0).raft.getLeaderTerm() > 1000);
    }
  }

  @Test
  void refusesTheDiskOfAQuorumOfAnotherSize() {
    quorum.stopMembers(0);
    try (var single = new TestQuorum(directory, 1)) {
      single.replaceDisk(0, quorum.getDirectory(0));
      var error = assertThrows(ConfigurationException.class, () -> single.startMembers(0));
      assertTrue(error.getMessage().contains("quorum of 3"), error.getMessage());
    }
  }
}
