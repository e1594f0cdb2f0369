package io.tidelog.log;

import static io.tidelog.common.Invariants.checkState;
import static java.util.Objects.requireNonNull;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.log.state.PartitionState;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.Attempt;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The source's side of the handoffs from one WAL: moves, drains and takeovers alike.
///
///     queued     the view shows an attempt; the tail still takes appends
///     frozen     no appends; once the last is confirmed, the state goes to the target. If that
///                is a WAL of this broker, a [DualWriter] then continues the appends
///     abandoned  the target refused or timed out: resume, and abort the attempt
///     submitted  the commit is submitted: stay frozen until the view shows the outcome
///
/// Tails are frozen a few transfers at a time, so each pauses only for its own transfer.
final class HandoffSender {
  /** The source WAL. */
  interface Source {
    boolean isClosed();

    boolean isWritable();

    /** Runs {@code task} once every append so far is confirmed or undone. */
    void runAfterAppends(Runnable task);

    /** Returns false while a recoverer's end is uncommitted, which another one may not find. */
    default boolean isEndDecided() {
      return true;
    }
  }

  private record Move(WalTail tail, int attemptEpoch) {
    boolean isFrozen() {
      return tail.isFrozenFor(attemptEpoch);
    }

    BrokerCommand.Handoff toHandoff() {
      return new BrokerCommand.Handoff(
          tail.key.partitionId(),
          attemptEpoch,
          tail.state.getEndOffset(),
          tail.state.listOpenTransactions());
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(HandoffSender.class);
  private static final long MAX_TRANSFER_BYTES = 2 << 20;
  private static final int MAX_TRANSFER_TAIL_COUNT = 256;

  // A tail that takes no appends loses nothing by being frozen early or for long.
  private static final int WRITABLE_TRANSFER_COUNT = 8;
  private static final int UNWRITABLE_TRANSFER_COUNT = 16;
  private static final long WRITABLE_TIMEOUT_MS = 1_000;
  private static final long UNWRITABLE_TIMEOUT_MS = 3_000;

  private static final long MAX_UNWRITABLE_TIMEOUT_MS = 24_000;

  /** Extends the timeout of a transfer, or a large state could never move. */
  private static final long MIN_TRANSFER_BYTES_PER_MS = 16 << 10;

  private final LogContext context;
  private final Wal wal;
  private final Source source;
  private final HandoffCommitter committer;
  private final LinkedHashMap<Long, ArrayDeque<Move>> movesByTargetWalEpoch = new LinkedHashMap<>();
  private int transferCount;

  /** Twice the duration of the last call, so that transfers that are merely slow complete. */
  private long unwritableTimeoutMs = UNWRITABLE_TIMEOUT_MS;

  HandoffSender(LogContext context, Wal wal, Source source) {
    this.context = context;
    this.wal = wal;
    this.source = source;
    committer = new HandoffCommitter(context, wal, source);
  }

  /** Follows the view's attempt for an open tail. {@link #startTransfers} acts on new ones. */
  void applyAttempt(WalTail tail, @Nullable Attempt attempt) {
    if (tail.getPhase() == WalTail.Phase.FROZEN
        && (attempt == null || !tail.isFrozenFor(attempt.leaderEpoch()))) {
      context.countEvent(LogEvent.HANDOFF_ABORTED_WHILE_FROZEN);
      tail.resumeAppends();
    }
    if (attempt != null && tail.claimAttempt(attempt.leaderEpoch())) {
      ArrayDeque<Move> queue =
          movesByTargetWalEpoch.computeIfAbsent(attempt.targetWalEpoch(), _ -> new ArrayDeque<>());
      var move = new Move(tail, attempt.leaderEpoch());
      if (hasPriority(move)) {
        queue.addFirst(move);
      } else {
        queue.addLast(move);
      }
    }
  }

  /**
   * In a takeover the coordinators go first and in transfers of their own, since the target refuses
   * a whole transfer that exceeds its state ring.
   */
  private boolean hasPriority(Move move) {
    Topic topic = context.getView().findTopic(move.tail().key.partitionId());
    return !source.isWritable() && topic != null && topic.isInternal();
  }

  /** Starts transfers up to the limit, taking the targets in turn, and submits waiting commits. */
  void startTransfers() {
    committer.submitCommands();
    int maxTransferCount =
        source.isWritable() ? WRITABLE_TRANSFER_COUNT : UNWRITABLE_TRANSFER_COUNT;
    while (transferCount < maxTransferCount
        && !movesByTargetWalEpoch.isEmpty()
        && !source.isClosed()) {
      Map.Entry<Long, ArrayDeque<Move>> target = movesByTargetWalEpoch.pollFirstEntry();
      List<Move> moves = freezeTails(target.getValue());
      if (!target.getValue().isEmpty()) {
        movesByTargetWalEpoch.put(target.getKey(), target.getValue());
      }
      if (!moves.isEmpty()) {
        transferCount++;
        long freezeTimeNs = context.scheduler.getTimeNs();
        source.runAfterAppends(() -> sendStates(target.getKey(), moves, freezeTimeNs));
      }
    }
  }

  private List<Move> freezeTails(ArrayDeque<Move> queue) {
    List<Move> moves = new ArrayList<>();
    long sizeBytes = 0;
    while (!queue.isEmpty()
        && sizeBytes < MAX_TRANSFER_BYTES
        && moves.size() < MAX_TRANSFER_TAIL_COUNT
        && (moves.isEmpty() || hasPriority(moves.getFirst()) == hasPriority(queue.getFirst()))) {
      Move move = queue.removeFirst();
      Partition partition = context.getView().findPartition(move.tail().key.partitionId());
      Attempt attempt = partition == null ? null : partition.attempt();
      if (move.tail().getPhase() == WalTail.Phase.OPEN
          && attempt != null
          && attempt.leaderEpoch() == move.attemptEpoch()) {
        move.tail().freezeAppends();
        context.effects.addChangedTail(move.tail());
        sizeBytes += move.tail().state.getSizeBytes();
        moves.add(move);
      }
    }
    return moves;
  }

  private void sendStates(long targetWalEpoch, List<Move> moves, long freezeTimeNs) {
    List<PeerRequest.TransferredState> states = new ArrayList<>();
    boolean mayDeferBatches =
        ActiveFeatureLevel.getLevel(context.getView().entries()) >= FeatureLevel.DEFERRED_BATCHES;
    Map<Move, BrokerCommand.Handoff> handoffsByMove = new HashMap<>();
    for (Move move : getFrozenMoves(moves)) {
      handoffsByMove.put(move, move.toHandoff());
      PartitionState state = move.tail().state;
      checkState(
          state.getHighWatermark() == state.getEndOffset(),
          "%s is frozen with highWatermark=%d below endOffset=%d",
          move.tail().key,
          state.getHighWatermark(),
          state.getEndOffset());
      if (!mayDeferBatches) {
        state.recordDeferredBatches();
      }
      states.add(
          new PeerRequest.TransferredState(
              new TailKey(move.tail().key.partitionId(), move.attemptEpoch()),
              move.tail().encodeHandoffState()));
    }
    if (states.isEmpty()) {
      finishTransfer();
      return;
    }
    var request =
        new PeerRequest.TransferStates(targetWalEpoch, context.getView().version(), states);
    long startTimeNs = context.scheduler.getTimeNs();
    // A link that has delayed the last appends delays the transfer too, and needs it the most.
    long appendDelayMs = TimeUnit.NANOSECONDS.toMillis(startTimeNs - freezeTimeNs);
    long baseTimeoutMs =
        source.isWritable()
            ? WRITABLE_TIMEOUT_MS + Math.min(WRITABLE_TIMEOUT_MS, 2 * appendDelayMs)
            : unwritableTimeoutMs;
    long timeoutMs =
        baseTimeoutMs
            + states.stream().mapToLong(state -> state.state().length).sum()
                / MIN_TRANSFER_BYTES_PER_MS;
    context.scheduler.onCompletion(
        context.callHolder(request, timeoutMs),
        response -> {
          if (response instanceof PeerResponse.StatesStored) {
            adaptTimeout(startTimeNs);
            submitCommit(
                getFrozenMoves(moves).stream()
                    .map(move -> requireNonNull(handoffsByMove.get(move)))
                    .toList());
          } else {
            abandonMoves(targetWalEpoch, moves, response);
          }
        },
        error -> {
          adaptTimeout(startTimeNs);
          abandonMoves(targetWalEpoch, moves, error);
        });
  }

  private void adaptTimeout(long callStartTimeNs) {
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(context.scheduler.getTimeNs() - callStartTimeNs);
    unwritableTimeoutMs =
        Math.clamp(2 * elapsedMs, UNWRITABLE_TIMEOUT_MS, MAX_UNWRITABLE_TIMEOUT_MS);
  }

  private void submitCommit(List<BrokerCommand.Handoff> handoffs) {
    if (!handoffs.isEmpty()) {
      context.countEvent(LogEvent.HANDOFF_SUBMITTED);
      committer.commitHandoffs(handoffs);
    }
    finishTransfer();
  }

  // The other tails queued for this target are abandoned too, rather than each freezing in turn.
  private void abandonMoves(long targetWalEpoch, List<Move> transferred, Object reason) {
    List<Move> frozen = getFrozenMoves(transferred);
    for (Move move : frozen) {
      move.tail().resumeAppends();
      context.effects.addChangedTail(move.tail());
    }
    List<Move> abandoned = new ArrayList<>(frozen);
    abandoned.addAll(
        Objects.requireNonNullElse(movesByTargetWalEpoch.remove(targetWalEpoch), List.of()));
    LOG.info(
        "Abandoning handoffCount={} from walEpoch={} to walEpoch={}: {}",
        abandoned.size(),
        wal.walEpoch(),
        targetWalEpoch,
        reason.toString());
    context.countEvent(LogEvent.HANDOFF_ABANDONED);
    abandoned.stream()
        .map(
            move ->
                new BrokerCommand.Handoff(move.tail().key.partitionId(), move.attemptEpoch(), 0))
        .gather(Gatherers.windowFixed(MAX_TRANSFER_TAIL_COUNT))
        .forEach(
            handoffs ->
                context.submitUntilDecided(
                    new BrokerCommand.AbortHandoffs(handoffs), () -> !source.isClosed(), _ -> {}));
    finishTransfer();
  }

  private void finishTransfer() {
    transferCount--;
    startTransfers();
  }

  private List<Move> getFrozenMoves(List<Move> moves) {
    return source.isClosed() ? List.of() : moves.stream().filter(Move::isFrozen).toList();
  }
}
