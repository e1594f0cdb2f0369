package io.tidelog.controller.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.controller.QuorumFixtures;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class FiveMembersTest {
  /** Long enough for several elections. */
  private static final long OBSERVATION_MS = 3000;

  @TempDir Path directory;

  @Test
  void eachMemberRejoinsWithAnEmptyDiskWhileAnotherIsDown() {
    try (var quorum = startQuorum()) {
      quorum.stopMembers(4);

      for (int nodeId = 0; nodeId < 4; nodeId++) {
        quorum.stopMembers(nodeId);
        quorum.commitKey("key" + nodeId, 0);
        quorum.replaceDisk(nodeId, null);
        quorum.startMembers(nodeId);
        quorum.awaitKey("key" + nodeId);
      }

      assertEquals(Set.of("first", "key0", "key1", "key2", "key3"), quorum.getMember(0).keys);
    }
  }

  /** Members 0, 1 and 2 have the key. Only member 0 keeps it, and that member is down. */
  @Test
  void electsNoLeaderWithoutTheOnlyCopyOfACommittedEntry() throws InterruptedException {
    try (var quorum = startQuorum()) {
      quorum.stopMembers(3, 4);
      quorum.commitKey("committed", 0);
      quorum.stopMembers(0, 1, 2);
      quorum.replaceDisk(1, null);
      quorum.replaceDisk(2, null);

      quorum.startMembers(1, 2, 3, 4);
      Thread.sleep(OBSERVATION_MS);
      assertEquals(-1, quorum.findLeader());

      quorum.startMembers(0);
      quorum.awaitKey("committed");
    }
  }

  @Test
  void leaderWithOneFollowerDoesNotConfirmItsLeadership() {
    try (var quorum = startQuorum()) {
      Peers peers = Peers.fromSettings(quorum.getSettings(0), quorum.getMember(0).group.next());
      quorum.stopMembers(3, 4);
      QuorumFixtures.awaitResult(
          peers.askMajority(RaftProtocol.CONFIRM_TERM, Long.MAX_VALUE, true));

      quorum.stopMembers(2);

      assertThrows(
          CompletionException.class,
          peers.askMajority(RaftProtocol.CONFIRM_TERM, Long.MAX_VALUE, true)::join);
    }
  }

  @Test
  void candidateCountsNoVoteThatTheVotersProcessDoesNotHold() {
    try (var quorum = startQuorum()) {
      var confirmer =
          new VoteConfirmer(
              Peers.fromSettings(quorum.getSettings(0), quorum.getMember(0).group.next()));

      CompletableFuture<Void> firstVote = confirmer.confirmVote(1000, 1);
      CompletableFuture<Void> secondVote = confirmer.confirmVote(1000, 2);

      for (CompletableFuture<Void> vote : List.of(firstVote, secondVote)) {
        String message = assertThrows(CompletionException.class, vote::join).getMessage();
        assertTrue(message.contains("no longer holds"), message);
      }
    }
  }

  private TestQuorum startQuorum() {
    var quorum = new TestQuorum(directory, 5);
    quorum.startMembers(0, 1, 2, 3, 4);
    quorum.commitKey("first", 0);
    quorum.awaitKey("first");
    return quorum;
  }
}
