package io.tidelog.metadata.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.tidelog.metadata.model.Attempt;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HandoffTransitionsTest {
  private final StateFixture fixture = new StateFixture();
  private final long source = fixture.startBroker(0);
  private final long target = fixture.startBroker(1);
  private final long partitionId =
      PartitionIds.of(fixture.createTopic("telemetry", 1, 0).topicNumber(), 0);

  @Test
  void sealsOneTailPerLeaderEpochWhenPartitionMovesAwayAndBack() {
    fixture.movePartition(partitionId, target, 10);
    fixture.movePartition(partitionId, source, 25);

    assertEquals(
        List.of(
            new Tail(0, source, 0, 10),
            new Tail(1, target, 10, 25),
            new Tail(2, source, 25, Tail.OPEN_END)),
        getTails());
  }

  @Test
  void keepsNoEmptySealedTail() {
    fixture.movePartition(partitionId, target, 0);

    assertEquals(List.of(new Tail(1, target, 0, Tail.OPEN_END)), getTails());
  }

  @Test
  void removesSealedTailBelowLogStartOffset() {
    fixture.movePartition(partitionId, target, 10);
    fixture.applyCommand(new TopicCommand.AdvanceLogStartOffsets(Map.of(partitionId, 12L)));

    assertEquals(List.of(new Tail(1, target, 12, Tail.OPEN_END)), getTails());
  }

  @Test
  void ignoresRepeatedCommit() {
    fixture.beginHandoff(partitionId, target);
    Command commit = fixture.createCommit(partitionId, 10);

    assertEquals(1, fixture.applyCommand(commit));
    assertEquals(0, fixture.applyCommand(commit));
    assertEquals(2, getTails().size());
  }

  @Test
  void ignoresCommitOfAbortedAttemptAndSkipsItsLeaderEpoch() {
    fixture.beginHandoff(partitionId, target);
    Command lateCommit = fixture.createCommit(partitionId, 10);
    fixture.applyCommand(
        new BrokerCommand.AbortHandoffs(List.of(new BrokerCommand.Handoff(partitionId, 1, 0))));
    fixture.beginHandoff(partitionId, target);

    assertEquals(0, fixture.applyCommand(lateCommit));
    assertEquals(new Attempt(2, target), fixture.getPartition(partitionId).attempt());
  }

  @Test
  void ignoresCommitAfterTargetIsFenced() {
    fixture.beginHandoff(partitionId, target);
    Command commit = fixture.createCommit(partitionId, 10);
    fixture.fenceBroker(1);

    assertEquals(0, fixture.applyCommand(commit));
    assertEquals(source, fixture.getPartition(partitionId).walEpoch());
    assertEquals(0, fixture.beginHandoff(partitionId, target));
  }

  @Test
  void abortsAttemptWhenTargetRetiresItsWal() {
    fixture.beginHandoff(partitionId, target);
    fixture.applyCommand(new BrokerCommand.RetireWal(target, false));

    assertNull(fixture.getPartition(partitionId).attempt());
  }

  @Test
  void refusesCommitOfFencedSource() {
    fixture.beginHandoff(partitionId, target);
    Command commit = fixture.createCommit(partitionId, 10);
    fixture.fenceBroker(0);

    fixture.assertRefused(Status.STALE_EPOCH, commit);
    assertNull(fixture.getPartition(partitionId).attempt());
  }

  @Test
  void refusesEndOffsetBelowStartOfOpenTail() {
    fixture.movePartition(partitionId, target, 10);
    fixture.beginHandoff(partitionId, source);

    fixture.assertRefused(Status.INVALID, fixture.createCommit(partitionId, 9));
  }

  @Test
  void refusesCommitOfRecovererUntilEndIsCommitted() {
    fixture.attachStandby(source, 1);
    fixture.fenceBroker(0);
    long holderEpoch = fixture.assignRecoverer(source, 1);
    fixture.beginHandoff(partitionId, target);
    Command commit = fixture.createCommit(partitionId, 10);

    fixture.assertRefused(Status.INVALID, commit);
    fixture.applyCommand(new BrokerCommand.CommitWalEnd(source, holderEpoch, 4096));
    assertEquals(1, fixture.applyCommand(commit));
  }

  @Test
  void showsRecovererNoTailThatWasUploadedBeforeItsAssignment() {
    fixture.startBroker(2);
    fixture.attachStandby(source, 2);
    fixture.movePartition(partitionId, target, 10);
    ClusterView view = ClusterView.EMPTY.applyUpdate(fixture.state.getUpdate(2, 0));
    fixture.applyCommand(new TopicCommand.AdvanceLogStartOffsets(Map.of(partitionId, 10L)));
    fixture.fenceBroker(0);
    fixture.assignRecoverer(source, 2);
    view = view.applyUpdate(fixture.state.getUpdate(2, view.version()));

    assertEquals(List.of(), view.findPartition(partitionId).tails());
  }

  @Test
  void marksCommitAsUrgentOnlyForSourceAndTarget() {
    fixture.startBroker(2);
    fixture.beginHandoff(partitionId, target);
    long knownVersion = fixture.state.getVersion();
    fixture.applyCommand(fixture.createCommit(partitionId, 0));

    assertEquals(
        List.of(true, true, false, true),
        List.of(
            fixture.state.hasUrgentUpdate(0, knownVersion),
            fixture.state.hasUrgentUpdate(1, knownVersion),
            fixture.state.hasUrgentUpdate(2, knownVersion),
            fixture.state.hasUpdate(2, knownVersion)));
  }

  private List<Tail> getTails() {
    return fixture.getPartition(partitionId).tails();
  }
}
