package io.tidelog.controller.raft;

import static io.tidelog.controller.QuorumFixtures.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedElectionTest {
  @TempDir Path directory;

  /** The former leader stays down, so a restarted member would wait at the recovery barrier. */
  @Test
  void electsALeaderOnceVotesCanBeStoredAgain() throws IOException {
    try (var quorum = new TestQuorum(directory, 3)) {
      quorum.startMembers(0, 1, 2);
      quorum.commitKey("before", 1);
      quorum.awaitKey("before");
      int leaderId = quorum.awaitLeader();
      List<RaftMember> followers = new ArrayList<>();
      List<Path> blockingDirectories = new ArrayList<>();
      for (int nodeId : IntStream.range(0, 3).filter(id -> id != leaderId).toArray()) {
        followers.add(quorum.getMember(nodeId).raft);
        // A directory with the name of Ratis's temporary file fails each write of the vote.
        Path logDirectory = RatisInternals.getLogDirectory(quorum.getDirectory(nodeId));
        blockingDirectories.add(Files.createDirectory(logDirectory.resolve("raft-meta.tmp")));
      }
      long initialTerm = followers.getFirst().getStatus().term();

      quorum.stopMembers(leaderId);
      // Each election adds one term, so one of the two members has then failed twice.
      waitUntil(() -> followers.getFirst().getStatus().term() >= initialTerm + 3);
      assertEquals(-1, quorum.findLeader());
      for (Path blockingDirectory : blockingDirectories) {
        Files.delete(blockingDirectory);
      }

      quorum.commitKey("after", 1);
      quorum.awaitKey("after");
      followers.forEach(member -> assertFalse(member.getFailure().isDone()));
    }
  }
}
