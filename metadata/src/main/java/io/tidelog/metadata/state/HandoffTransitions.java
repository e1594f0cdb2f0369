package io.tidelog.metadata.state;

import static io.tidelog.metadata.state.CommandRefusedException.requireCondition;
import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.Attempt;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.OpenTransaction;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand.CommitHandoffs;
import io.tidelog.metadata.protocol.BrokerCommand.Handoff;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.SupervisorCommand.Move;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Begins, commits and aborts attempts. An attempt exists only while its target is OPEN and its
 * source has the holder that it had when the attempt began, so a current attempt may commit.
 */
final class HandoffTransitions {
  private final Tables tables;
  private final FleetTable fleet;
  private final PartitionTable partitions;

  HandoffTransitions(Tables tables) {
    this.tables = tables;
    fleet = tables.fleet;
    partitions = tables.partitions;
  }

  /** Returns the number of attempts begun. */
  int beginHandoffs(List<Move> moves) {
    int begunCount = 0;
    for (Move move : moves) {
      Partition partition = partitions.findPartition(move.partitionId());
      Wal source = fleet.findWal(move.sourceWalEpoch());
      Wal target = fleet.findWal(move.targetWalEpoch());
      if (partition != null
          && partition.attempt() == null
          && partition.walEpoch() == move.sourceWalEpoch()
          && source != null
          && source.holderBrokerId() != Broker.NO_BROKER
          && target != null
          && target.phase() == Wal.Phase.OPEN
          && target.walEpoch() != source.walEpoch()
          && new CoordinatorCapacity(fleet, partitions).allowsMove(move)
          && (new Placement(tables).getFreeCount(target) > 0
              || target.equals(fleet.findSuccessor(source))
              || tables.topics.isInternalPartition(move.partitionId()))) {
        int leaderEpoch = partitions.getRow(move.partitionId()).lastLeaderEpoch() + 1;
        setAttempt(partition, new Attempt(leaderEpoch, target.walEpoch()));
        begunCount++;
      }
    }
    return begunCount;
  }

  /** Returns the number of attempts committed. */
  int commitHandoffs(CommitHandoffs command) {
    Wal source = fleet.requireHeldWal(command.sourceWalEpoch(), command.holderEpoch());
    requireCondition(
        !source.awaitsRecovery(),
        Status.INVALID,
        "walEpoch=%d is revoked and has no committed end",
        source.walEpoch());
    for (Handoff handoff : command.handoffs()) {
      Partition partition = findAttemptedPartition(handoff);
      if (partition != null) {
        long startOffset = partition.tails().getLast().startOffset();
        requireCondition(
            partition.walEpoch() == source.walEpoch()
                && handoff.endOffset() >= startOffset
                && handoff.endOffset() < Tail.OPEN_END,
            Status.INVALID,
            "partitionId=%d has walEpoch=%d and startOffset=%d, but the handoff has sourceWalEpoch=%d and endOffset=%d",
            handoff.partitionId(),
            partition.walEpoch(),
            startOffset,
            source.walEpoch(),
            handoff.endOffset());
      }
    }
    int committedCount = 0;
    for (Handoff handoff : command.handoffs()) {
      Partition partition = findAttemptedPartition(handoff);
      if (partition != null) {
        commitAttempt(partition, handoff.endOffset(), handoff.openTransactions());
        committedCount++;
      }
    }
    return committedCount;
  }

  void abortHandoffs(List<Handoff> handoffs) {
    for (Handoff handoff : handoffs) {
      Partition partition = findAttemptedPartition(handoff);
      if (partition != null) {
        setAttempt(partition, null);
      }
    }
  }

  void abortAttemptsTo(long walEpoch) {
    abortAttempts(partitions.getIncomingIds(walEpoch));
  }

  void abortAttemptsFrom(long walEpoch) {
    abortAttempts(partitions.getOwnedIds(walEpoch));
  }

  private void abortAttempts(Set<Long> partitionIds) {
    partitionIds.stream()
        .map(partitions::getPartition)
        .filter(partition -> partition.attempt() != null)
        .toList()
        .forEach(partition -> setAttempt(partition, null));
  }

  private @Nullable Partition findAttemptedPartition(Handoff handoff) {
    Partition partition = partitions.findPartition(handoff.partitionId());
    return partition != null
            && partition.attempt() != null
            && partition.attempt().leaderEpoch() == handoff.leaderEpoch()
        ? partition
        : null;
  }

  private void commitAttempt(Partition partition, long endOffset, List<OpenTransaction> open) {
    Attempt attempt = requireNonNull(partition.attempt());
    List<Tail> tails = new ArrayList<>(partition.tails());
    Tail openTail = tails.removeLast();
    if (openTail.startOffset() < endOffset) {
      tails.add(openTail.withEnd(endOffset, open));
    }
    tails.add(
        new Tail(
            attempt.leaderEpoch(),
            attempt.targetWalEpoch(),
            endOffset,
            Tail.OPEN_END,
            open,
            List.of()));
    partitions.putPartition(
        new Partition(
            partition.partitionId(),
            attempt.leaderEpoch(),
            attempt.targetWalEpoch(),
            null,
            partition.logStartOffset(),
            List.copyOf(tails),
            partition.lostRanges(),
            partition.hiddenOffsetCount()));
  }

  private void setAttempt(Partition partition, @Nullable Attempt attempt) {
    partitions.putPartition(
        new Partition(
            partition.partitionId(),
            partition.leaderEpoch(),
            partition.walEpoch(),
            attempt,
            partition.logStartOffset(),
            partition.tails(),
            partition.lostRanges(),
            partition.hiddenOffsetCount()));
  }
}
