package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.tidelog.log.api.AppendResult;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a partition writable while it moves between two WALs of one broker. Each batch goes to the
 * frozen tail and to the incoming one, and is acknowledged once both WALs have confirmed it. It
 * therefore survives either outcome of the handoff, and no producer waits for the controller.
 *
 * <p>The outcome decides the batches' leader epoch, so neither tail exposes them to readers or to
 * uploads before it. model/dual-write.pml checks these rules. Confined to the log's thread.
 */
final class DualWriter {
  private final LogContext context;
  private final WriterWal sourceWal;
  private final WalTail sourceTail;
  private final WriterWal targetWal;
  private final WalTail targetTail;

  private DualWriter(
      LogContext context,
      WriterWal sourceWal,
      WalTail sourceTail,
      WriterWal targetWal,
      WalTail targetTail) {
    this.context = context;
    this.sourceWal = sourceWal;
    this.sourceTail = sourceTail;
    this.targetWal = targetWal;
    this.targetTail = targetTail;
  }

  /** Returns null unless another of {@code wals} has received the state of {@code sourceTail}. */
  static @Nullable DualWriter tryCreate(
      LogContext context, WriterWal sourceWal, WalTail sourceTail, Collection<HeldWal> wals) {
    if (sourceTail.getPhase() != WalTail.Phase.FROZEN) {
      return null;
    }
    for (HeldWal held : wals) {
      if (held instanceof WriterWal targetWal) {
        for (WalTail targetTail : targetWal.getTails(sourceTail.key.partitionId())) {
          var writer = new DualWriter(context, sourceWal, sourceTail, targetWal, targetTail);
          if (writer.isUsable()) {
            return writer;
          }
        }
      }
    }
    return null;
  }

  /** Once this is false, it stays false. */
  boolean isUsable() {
    return sourceWal.isWritable()
        && targetWal.isWritable()
        && targetTail.getPhase() == WalTail.Phase.INCOMING
        && sourceTail.isFrozenFor(targetTail.key.leaderEpoch());
  }

  /** Implements {@link io.tidelog.log.api.LeaderPartition#appendBatch}. */
  void appendBatch(
      ByteBuf buffer, int index, int sizeBytes, boolean oldest, long digest, AppendResult result) {
    WalAppender source = sourceWal.getAppender();
    WalAppender target = targetWal.getAppender();
    if (source.checkBatch(sourceTail, buffer, index, sizeBytes, oldest, digest, result)) {
      if (!source.checkCapacity(sourceTail, buffer, index, sizeBytes, digest, result)
          || !target.checkCapacity(targetTail, buffer, index, sizeBytes, digest, result)) {
        return;
      }
      result.setOutcome(AppendResult.Status.APPENDED, sourceTail.state.getEndOffset(), 0);
      storeBatch(source, sourceTail, buffer, index, sizeBytes, digest);
      storeBatch(target, targetTail, buffer, index, sizeBytes, digest);
      context.countEvent(LogEvent.HANDOFF_DUAL_WRITE);
    }
    // The reply to a duplicate also depends on a batch that only one WAL may have confirmed.
    var _ = source.requestCommit();
    result.setOutcome(result.getStatus(), result.getBaseOffset(), target.requestJointCommit());
  }

  private void storeBatch(
      WalAppender appender, WalTail tail, ByteBuf buffer, int index, int sizeBytes, long digest) {
    appender.storeBatch(tail, buffer, index, sizeBytes, digest);
    long endOffset = tail.state.getEndOffset();
    appender.addConfirmationTask(() -> confirmOffsets(tail, endOffset));
  }

  /** The handoff may have been decided since the append. */
  private void confirmOffsets(WalTail tail, long endOffset) {
    OwnedPartition owned = context.rows.findPartition(tail.key.partitionId());
    if (tail.isLast() && owned != null && owned.getTail() == tail) {
      owned.confirmOffsets(endOffset);
    } else if (tail.isLast() || tail.getPhase() == WalTail.Phase.INCOMING) {
      tail.state.confirmOffsets(endOffset);
    }
  }
}
