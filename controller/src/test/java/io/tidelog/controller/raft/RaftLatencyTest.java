package io.tidelog.controller.raft;

import static io.tidelog.controller.QuorumFixtures.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test makes one delay endless, and shows that the group does not wait for it. */
class RaftLatencyTest {
  private static final int ENDLESS_TIMEOUT_MS = 3_600_000;

  @TempDir private Path directory;

  @Test
  void electsASuccessorOfAStoppedLeaderWithoutTheTimeout() {
    try (var quorum = new TestQuorum(directory, 3)) {
      quorum.startMembers(0);
      quorum.options = new RaftOptions(ENDLESS_TIMEOUT_MS, 16);
      quorum.startMembers(1, 2);
      quorum.commitKey("before", 1);
      quorum.awaitKey("before");
      assertEquals(0, quorum.awaitLeader());

      quorum.stopMembers(0);

      quorum.commitKey("after", 1);
      quorum.awaitKey("after");
    }
  }

  @Test
  void electsASuccessorOfALeaderWhoseRepeatedHeartbeatsStop() {
    try (var quorum = new TestQuorum(directory, 3)) {
      quorum.startMembers(0, 1, 2);
      quorum.commitKey("before", 1);
      quorum.awaitKey("before");
      int leaderId = quorum.awaitLeader();
      var resumption = new Semaphore(0);

      quorum.getMember(leaderId).group.execute(resumption::acquireUninterruptibly);
      try {
        waitUntil(() -> quorum.findLeader() >= 0 && quorum.findLeader() != leaderId);
        assertNotEquals(leaderId, quorum.awaitLeader());
      } finally {
        resumption.release();
      }
    }
  }

  @Test
  void appliesEntriesWhileASnapshotIsBeingWritten() {
    try (var quorum = new TestQuorum(directory, 1)) {
      quorum.startMembers(0);
      TestQuorum.Member member = quorum.getMember(0);
      int keyCount = 3 * TestQuorum.OPTIONS.snapshotIntervalEntries();

      member.encodePermit.acquireUninterruptibly();
      try {
        for (int index = 0; index < keyCount; index++) {
          quorum.commitKey("key-" + index, 1);
        }
        waitUntil(member.encodePermit::hasQueuedThreads);
      } finally {
        member.encodePermit.release();
      }

      quorum.stopMembers(0);
      quorum.startMembers(0);
      quorum.awaitKey("key-" + (keyCount - 1));
      assertEquals(1, quorum.getMember(0).loadedSnapshotCount.get());
      assertEquals(keyCount, quorum.getMember(0).keys.size());
    }
  }
}
